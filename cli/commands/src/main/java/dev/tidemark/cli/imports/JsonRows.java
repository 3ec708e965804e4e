package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Json;
import dev.tidemark.api.JsonErrors;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.exc.JacksonIOException;

/**
 * JSON objects: one a line, spread over many lines, or in one array or {@link KeyedObject}, which
 * an object may wrap.
 */
final class JsonRows implements RowReader {
  private final ReadOptions options;
  private final Consumer<String> doubts;
  private final JsonParser in;
  private final Wrapper wrapper;
  private final boolean mustShowEnd;

  /** The key of the array that holds the rows, if they are wrapped. */
  private final @Nullable String wrapped;

  private final @Nullable RowPlace place;
  private final @Nullable KeyedObject keyed;

  JsonRows(BufferedReader text, ReadOptions options, boolean mustShowEnd, Consumer<String> doubts)
      throws IOException {
    this.mustShowEnd = mustShowEnd;
    this.options = options;
    this.doubts = doubts;
    var wrapper = new Wrapper(options);
    this.wrapper = wrapper;
    lookAtFirstObject(text, first -> lookInto(first, List.of(), false, wrapper));
    boolean isRow = wrapper.hasId(List.of()) && options.rows == null;
    if (isRow) {
      wrapper.requireNoProductsInRow();
    }
    keyed = isRow ? null : KeyedObject.in(text, options, wrapper);
    wrapped = isRow || keyed != null ? null : wrapper.rows();
    if (keyed != null) {
      doubts.accept(keyed.describe());
    }
    place = wrapped == null ? null : new RowPlace(wrapped, options);
    in = Json.MAPPER.createParser(text);
  }

  /** The first object is a row itself if it has the id. An array at the top holds rows anyway. */
  static void lookAtFirstObject(BufferedReader text, Consumer<JsonParser> look) throws IOException {
    Wrapper.peek(text, start -> lookAt(start, look));
  }

  private static void lookAt(Reader start, Consumer<JsonParser> look) throws IOException {
    try (JsonParser in = Json.MAPPER.createParser(start)) {
      if (in.nextToken() == JsonToken.START_OBJECT) {
        look.accept(in);
      }
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (JacksonException _) {
      // The look has ended. If the text is at fault, reading it will say where.
    }
  }

  private static void lookInto(JsonParser in, List<String> path, boolean inArray, Wrapper wrapper) {
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      List<String> inner = Stream.concat(path.stream(), Stream.of(name)).toList();
      if (wrapper.isId(inArray ? name : String.join(".", inner))) {
        wrapper.sawIdIn(inArray ? path : List.of());
      }
      JsonToken value = in.nextToken();
      if (inArray) {
        in.skipChildren();
      } else if (value == JsonToken.START_OBJECT) {
        lookInto(in, inner, false, wrapper);
      } else if (value == JsonToken.START_ARRAY) {
        while (in.nextToken() != JsonToken.END_ARRAY) {
          if (in.currentToken() == JsonToken.START_OBJECT) {
            wrapper.sawOne(inner);
            lookInto(in, inner, true, wrapper);
          } else {
            in.skipChildren();
          }
        }
      }
    }
  }

  /** The start of the next row, or what stands in its place. */
  private @Nullable JsonToken nextStart() {
    JsonToken token = in.nextToken();
    while (token == JsonToken.END_ARRAY || isOutermostArray(token)) {
      token = in.nextToken();
    }
    return token;
  }

  private @Nullable JsonToken nextStartIn(String array) {
    for (JsonToken token = in.nextToken(); token != null; token = in.nextToken()) {
      if (token.isScalarValue() || token == JsonToken.START_ARRAY) {
        TokenStreamContext own = in.streamReadContext();
        TokenStreamContext holder = token.isScalarValue() ? own : own.getParent();
        if (holder.inArray()) {
          Objects.requireNonNull(place).passedValueIn(pathOf(holder), line());
        }
      }
      if (isIdOfAnother(token) && in.streamReadContext().getParent().inArray()) {
        Objects.requireNonNull(place)
            .passedIdIn(pathOf(in.streamReadContext().getParent()), line());
      }
      TokenStreamContext outer =
          token == JsonToken.START_OBJECT ? in.streamReadContext().getParent() : null;
      if (outer != null && outer.inRoot() && outer.getCurrentIndex() > 0 && options.rows == null) {
        // Many objects without an id are rows that lack --id, and their arrays are their variants.
        throw new ImportException(
            "the objects have no key %s. Name the one that identifies a row with --id, or pass --rows %s"
                .formatted(Checks.quote(options.id), array));
      } else if (outer != null && outer.inArray()) {
        String name = outer.getParent().currentName();
        if (name != null && Objects.requireNonNull(place).holdsRows(pathOf(outer), line())) {
          return token;
        } else if (name != null && options.rows == null) {
          doubts.accept(
              "The rows are those of \"%s\", so \"%s\" is left out.".formatted(array, name));
        }
      }
    }
    return null;
  }

  /** Whether the parser, between rows that the user has not named, is at an id. */
  private boolean isIdOfAnother(JsonToken token) {
    return token == JsonToken.PROPERTY_NAME
        && options.rows == null
        && wrapper.isId(in.currentName());
  }

  private long line() {
    return in.currentTokenLocation().getLineNr();
  }

  /** A series of objects or arrays is still valid if it is cut between two of them. */
  private void requireEndMark() {
    TokenStreamContext top = in.streamReadContext().getParent();
    boolean isBare = top.inRoot();
    while (!top.inRoot()) {
      top = top.getParent();
    }
    if (isBare || top.getCurrentIndex() > 0) {
      throw Input.noEndMark();
    }
  }

  private static List<String> pathOf(TokenStreamContext array) {
    var path = new ArrayList<String>();
    for (TokenStreamContext at = array; !at.inRoot(); at = at.getParent()) {
      if (at.inObject()) {
        path.addFirst(at.currentName());
      }
    }
    return path;
  }

  private @Nullable JsonToken nextValueOf(KeyedObject object) {
    for (JsonToken token = in.nextToken(); token != null; token = in.nextToken()) {
      TokenStreamContext context = in.streamReadContext();
      if (token == JsonToken.PROPERTY_NAME && object.is(context)) {
        return in.nextToken();
      } else if (isIdOfAnother(token)
          && (context.getParent().inArray() || context.getNestingDepth() > 2)) {
        // The look at the document's start may not have come this far.
        throw Wrapper.rivals(line(), object.name(), pathOf(context).getFirst());
      } else if (token == JsonToken.START_OBJECT
          && context.getParent().inRoot()
          && context.getParent().getCurrentIndex() > 0
          && options.rows == null) {
        throw new ImportException(
            "the objects have no key %s. Name the one that identifies a row with --id"
                .formatted(Checks.quote(options.id)));
      }
    }
    return null;
  }

  @Override
  public @Nullable RawRow next() throws IOException {
    long line = 0;
    try {
      JsonToken token =
          keyed != null ? nextValueOf(keyed) : wrapped != null ? nextStartIn(wrapped) : nextStart();
      if (token == null) {
        return null;
      }
      line = line();
      if (token != JsonToken.START_OBJECT) {
        throw new ImportException(line, "expected a JSON object");
      }
      if (mustShowEnd) {
        requireEndMark();
      }
      var row = new RowBuilder();
      if (keyed != null && keyed.keysAreIds()) {
        row.add(options.id, in.currentName());
      }
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        row.add(name, nextValue());
      }
      return row.build(line, true);
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (JacksonException e) {
      long at = in.currentLocation().getLineNr();
      String row = line == 0 || line == at ? "" : ", in the row that starts on line " + line;
      throw new ImportException(at, JsonErrors.describe(e) + row, e);
    }
  }

  /** Setting up data binding costs more than a plain value does. */
  private @Nullable Object nextValue() {
    return switch (in.nextToken()) {
      case VALUE_STRING -> withNulls(in.getString());
      case VALUE_NUMBER_INT -> in.getNumberValue();
      case VALUE_NUMBER_FLOAT -> in.getDoubleValue();
      case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
      case null, default -> withNulls(in.readValueAs(Object.class));
    };
  }

  /** The value, with null for each text in it that means no value. */
  private @Nullable Object withNulls(@Nullable Object value) {
    if (options.nulls.isEmpty()) {
      return value;
    }
    return switch (value) {
      case String text when options.nulls.contains(text) -> null;
      case List<?> array -> array.stream().map(this::withNulls).toList();
      case Map<?, ?> object -> {
        var copy = new LinkedHashMap<Object, @Nullable Object>();
        object.forEach((key, inner) -> copy.put(key, withNulls(inner)));
        yield copy;
      }
      case null, default -> value;
    };
  }

  private boolean isOutermostArray(@Nullable JsonToken token) {
    return token == JsonToken.START_ARRAY && in.streamReadContext().getNestingDepth() == 1;
  }
}
