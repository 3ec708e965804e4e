package dev.tidemark.api;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.TidemarkException;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/** Reads and checks one collection's rows. It is safe to share between threads. */
public final class RowParser {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  static final String DELETE = "_delete";
  static final String PATCH = "_patch";
  static final String REVISION = "_revision";
  static final String IF = "_if";
  static final String UPSERT = "_upsert";

  /** The keys of a line that are not fields. */
  private static final List<String> KEYS = List.of("id", DELETE, PATCH, REVISION, IF, UPSERT);

  private static final ObjectReader CONDITION =
      Json.MAPPER.readerFor(Filter[].class).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final CollectionSpec spec;
  private final List<Field> fields;

  private final Map<String, Integer> places;

  /** The names of the fields, and after them the {@link #KEYS}. */
  private final String[] lineNames;

  private final boolean isForNewLines;

  public RowParser(CollectionSpec spec) {
    this(spec, false);
  }

  /** One that also refuses what earlier releases saved, and so must read no saved line. */
  public static RowParser forNewLines(CollectionSpec spec) {
    return new RowParser(spec, true);
  }

  private RowParser(CollectionSpec spec, boolean isForNewLines) {
    this.isForNewLines = isForNewLines;
    this.spec = spec;
    fields = spec.fields();
    places = new HashMap<>(2 * fields.size());
    lineNames = new String[fields.size() + KEYS.size()];
    for (int place = 0; place < fields.size(); place++) {
      lineNames[place] = fields.get(place).name();
      places.put(lineNames[place], place);
    }
    for (int key = 0; key < KEYS.size(); key++) {
      lineNames[fields.size() + key] = KEYS.get(key);
    }
  }

  /**
   * Reads a body of JSON Lines, passing over blank lines. The result is never empty. It has the
   * lines in order, and an id may occur again.
   *
   * @throws TidemarkException naming the first bad line
   */
  public List<Row> parseLines(byte[] body) {
    var rows = new ArrayList<Row>();
    parseLines(body, (row, _, _) -> rows.add(row));
    return List.copyOf(rows);
  }

  /** Takes a line's row, and where the line is in its body. */
  public interface LineSink {
    void accept(Row row, int start, int end);
  }

  /** The same, a line at a time. */
  public void parseLines(byte[] body, LineSink sink) {
    int rows = 0;
    int mark = BYTE_ORDER_MARK.length;
    int start =
        body.length >= mark && Arrays.equals(body, 0, mark, BYTE_ORDER_MARK, 0, mark) ? mark : 0;
    for (int line = 1; start < body.length; line++) {
      int end = endOfLine(body, start);
      if (!isBlank(body, start, end)) {
        try {
          sink.accept(parseLine(body, start, end - start), start, end);
          rows++;
        } catch (TidemarkException e) {
          throw new TidemarkException(e.code(), "line " + line + ": " + e.getMessage(), e);
        }
      }
      if (rows > Limits.MAX_BATCH_ROWS) {
        throw new TidemarkException(
            ErrorCode.TOO_LARGE, "a batch holds at most " + Limits.MAX_BATCH_ROWS + " rows");
      }
      start = end + 1;
    }
    if (rows == 0) {
      throw Checks.bad("the body has no rows: send one JSON object a line");
    }
  }

  /** The rows again of lines that were checked when they were saved, each with its line end. */
  public void storedLines(byte[] lines, LineSink sink) {
    for (int start = 0, end; start < lines.length; start = end + 1) {
      end = endOfLine(lines, start);
      sink.accept(storedLine(lines, start, end - start), start, end);
    }
  }

  /** The next line feed, or else the end. */
  public static int endOfLine(byte[] body, int start) {
    return EightBytes.findEither('\n', '\n', body, start, body.length);
  }

  private static boolean isBlank(byte[] body, int start, int end) {
    int at = start;
    while (at < end && (body[at] == ' ' || body[at] == '\t' || body[at] == '\r')) {
      at++;
    }
    return at == end;
  }

  /** Reads one line. A null value is the same as leaving the field out, except in a patch. */
  public Row parseLine(byte[] bytes, int offset, int length) {
    if (length > Limits.MAX_ROW_BYTES) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE, "a line takes at most " + Limits.MAX_ROW_BYTES + " bytes");
    }
    Row row = line(RowJson.TOKENS, bytes, offset, length);
    check(row.edit().condition());
    return row;
  }

  /** Refuses a new condition that is past the limits, does not suit the fields or says nothing. */
  public void check(List<Filter> condition) {
    Filter.checkSize(condition);
    if (isForNewLines && !condition.isEmpty()) {
      WriteFilters.requireCondition(condition, spec);
    } else {
      condition.forEach(filter -> filter.check(spec));
    }
  }

  public CollectionSpec spec() {
    return spec;
  }

  /** A row again, from the {@link Row#line} that a segment kept, of any length and depth. */
  public Row storedLine(byte[] line) {
    return storedLine(line, 0, line.length);
  }

  /** The same for a line among others. */
  public Row storedLine(byte[] bytes, int offset, int length) {
    Row plain = plainLine(new PlainLine(bytes, offset, length));
    return plain != null ? plain : line(RowJson.SAVED_TOKENS, bytes, offset, length);
  }

  /** The id of the saved line that begins at {@code start}. */
  public String storedId(byte[] lines, int start) {
    return plainValue(lines, start, fields.size()) instanceof String id
        ? id
        : storedLineAt(lines, start).id();
  }

  /**
   * As {@link RowValues#at} for such a line, which is no delete. It reads only as far as it must.
   */
  public @Nullable Object storedValue(byte[] lines, int start, int place) {
    Object plain =
        fields.get(place).type() == FieldType.VECTOR ? null : plainValue(lines, start, place);
    return plain != null
        ? Values.inRow(fields.get(place), plain)
        : storedLineAt(lines, start).values().at(place);
  }

  /** All of such a line. */
  public Row storedLineAt(byte[] lines, int start) {
    return storedLine(lines, start, endOfLine(lines, start) - start);
  }

  /** That of one of the {@link #lineNames}. Null if there is none, or it needs the full parser. */
  private @Nullable Object plainValue(byte[] lines, int start, int wanted) {
    var in = new PlainLine(lines, start, lines.length - start);
    for (boolean more = in.take('{'); more; more = in.take(',')) {
      int place = in.key(lineNames);
      if (place == wanted) {
        return in.value();
      } else if (place < 0 || !in.skipValue()) {
        break;
      }
    }
    return null;
  }

  /** Null if the line needs the full parser. */
  private @Nullable Row plainLine(PlainLine in) {
    var values = new RowValues(fields, places);
    @Nullable Object[] keys = new Object[KEYS.size()];
    for (boolean more = in.take('{'); more; more = in.take(',')) {
      int place = in.key(lineNames);
      boolean isField = place < fields.size();
      boolean unusual = place < 0 || (isField && fields.get(place).type() == FieldType.VECTOR);
      Object value = unusual ? null : in.value();
      if (value == null) {
        return null;
      } else if (isField) {
        values.add(place, value);
      } else {
        keys[place - fields.size()] = value;
      }
    }
    return in.take('}') ? rowOf(keys, values, List.of()) : null;
  }

  private Row line(JsonFactory tokens, byte[] bytes, int offset, int length) {
    CharBuffer text = Json.decode(bytes, offset, length);
    try (JsonParser in =
        tokens.createParser(
            ObjectReadContext.empty(), text.array(), text.arrayOffset(), text.limit())) {
      return line(in);
    } catch (JacksonException e) {
      throw Checks.bad(JsonErrors.describe(e));
    }
  }

  /** Checks a row that is not JSON yet. */
  public Row row(String id, Map<String, ?> values) {
    var typed = new RowValues(fields, places);
    values.forEach((name, value) -> typed.add(placeOf(places, name), value));
    return new Row(Checks.id("\"id\"", id), false, typed, Edit.NONE);
  }

  /** A row's values again, from the {@link Row#json} that a segment kept. */
  public RowValues stored(byte[] json) {
    var values = new RowValues(fields, places);
    try (JsonParser in = RowJson.TOKENS.createParser(ObjectReadContext.empty(), json)) {
      var seen = new BitSet(fields.size());
      for (String name = firstName(in); name != null; name = in.nextName()) {
        int place = placeOf(places, name);
        requireFirst(seen, place, name);
        values.add(place, nextValue(in, fields.get(place)));
      }
    } catch (JacksonException e) {
      throw Checks.bad(JsonErrors.describe(e));
    }
    return values;
  }

  private Row line(JsonParser in) {
    var values = new RowValues(fields, places);
    @Nullable Object[] keys = new Object[KEYS.size()];
    var seen = new BitSet(lineNames.length);
    for (String name = firstName(in); name != null; name = in.nextName()) {
      int key = KEYS.indexOf(name);
      int place = key < 0 ? placeOf(places, name) : fields.size() + key;
      requireFirst(seen, place, name);
      if (place < fields.size()) {
        values.add(place, nextValue(in, fields.get(place)));
      } else {
        JsonToken token = in.nextToken();
        if (isForNewLines && token == JsonToken.VALUE_NULL && name.equals(REVISION)) {
          throw Checks.bad(
              "\"_revision\" is null. Leave it out if the line is to apply whatever the row's revision");
        }
        keys[place - fields.size()] = name.equals(IF) ? conditionAt(in) : value(in, token);
      }
    }
    if (in.nextToken() != null) {
      throw Checks.bad("expected one JSON object on each line, and nothing after it");
    }
    return rowOf(keys, values, nulls(seen, values));
  }

  private @Nullable Object conditionAt(JsonParser in) {
    return CONDITION.readValue(isForNewLines ? new NoNullConditions(in) : in);
  }

  /** {@code keys} has the value of each of {@link #KEYS}. */
  private static Row rowOf(@Nullable Object[] keys, RowValues values, List<String> nulls) {
    if (!(Checks.required("\"id\"", keys[0]) instanceof String id)) {
      throw Checks.bad("\"id\" must be a string");
    }
    Checks.id("\"id\"", id);
    boolean delete = flag(DELETE, keys[1]);
    boolean patch = flag(PATCH, keys[2]);
    if (delete && patch) {
      throw Checks.bad("a line cannot be both a \"_delete\" and a \"_patch\"");
    }
    boolean upsert = flag(UPSERT, keys[5]);
    if (upsert && !patch) {
      throw Checks.bad("\"_upsert\" needs \"_patch\": true");
    }
    Edit edit =
        patch || keys[3] != null || keys[4] != null
            ? new Edit(
                patch, upsert, patch ? nulls : List.of(), revision(keys[3]), condition(keys[4]))
            : Edit.NONE;
    return new Row(id, delete, delete ? RowValues.NONE : values, edit);
  }

  /** The fields that a line names and gives no value. */
  private List<String> nulls(BitSet seen, RowValues values) {
    var names = new ArrayList<String>(0);
    for (int place = 0; place < fields.size(); place++) {
      if (seen.get(place) && values.at(place) == null) {
        names.add(fields.get(place).name());
      }
    }
    return names;
  }

  private static long revision(@Nullable Object value) {
    if (value == null) {
      return Edit.NO_REVISION;
    }
    long revision = (Long) Values.of(Field.of(REVISION, FieldType.LONG), value);
    Checks.between("\"" + REVISION + "\"", revision, 0, Long.MAX_VALUE);
    return revision;
  }

  private static List<Filter> condition(@Nullable Object value) {
    if (!(value instanceof Filter[] filters)) {
      return List.of();
    }
    if (filters.length == 0) {
      throw Checks.bad("\"" + IF + "\" needs at least one filter");
    }
    return Checks.list(IF, Arrays.asList(filters), Limits.MAX_FILTERS);
  }

  private static boolean flag(String key, @Nullable Object value) {
    if (Objects.requireNonNullElse(value, false) instanceof Boolean flag) {
      return flag;
    }
    throw Checks.bad("\"" + key + "\" must be true or false");
  }

  private static int placeOf(Map<String, Integer> places, String name) {
    Integer place = places.get(name);
    if (place == null) {
      throw Checks.bad("the collection has no field " + Checks.quote(name));
    }
    return place;
  }

  private static void requireFirst(BitSet seen, int key, String name) {
    if (seen.get(key)) {
      throw Checks.bad("the key " + Checks.quote(name) + " occurs twice");
    }
    seen.set(key);
  }

  private static @Nullable String firstName(JsonParser in) {
    if (in.nextToken() != JsonToken.START_OBJECT) {
      throw Checks.bad("expected one JSON object on each line");
    }
    return in.nextName();
  }

  private static @Nullable Object nextValue(JsonParser in, Field field) {
    JsonToken token = in.nextToken();
    return token == JsonToken.START_ARRAY && field.type() == FieldType.VECTOR
        ? floats(in, field.dimensions())
        : value(in, token);
  }

  /** No field holds an object, so an empty one stands for any. */
  private static @Nullable Object value(JsonParser in, JsonToken token) {
    return switch (token) {
      case VALUE_STRING -> in.getString();
      case VALUE_NUMBER_INT -> in.getNumberValue();
      case VALUE_NUMBER_FLOAT -> in.getDoubleValue();
      case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
      case VALUE_NULL -> null;
      case START_ARRAY -> {
        var items = new ArrayList<@Nullable Object>();
        while (in.nextToken() != JsonToken.END_ARRAY) {
          // No field holds an array in an array, so an empty one stands for any.
          items.add(
              in.isExpectedStartArrayToken()
                  ? skipped(in, List.of())
                  : value(in, in.currentToken()));
        }
        yield items;
      }
      default -> skipped(in, Map.of());
    };
  }

  private static Object skipped(JsonParser in, Object standIn) {
    in.skipChildren();
    return standIn;
  }

  /** The rest of an array, with NaN for what is not a number. */
  private static float[] floats(JsonParser in, int expected) {
    var floats = new float[expected];
    int count = 0;
    for (JsonToken token = in.nextToken(); token != JsonToken.END_ARRAY; token = in.nextToken()) {
      if (count == floats.length) {
        floats = Arrays.copyOf(floats, 2 * count);
      }
      floats[count++] =
          switch (token) {
            case VALUE_NUMBER_FLOAT -> (float) in.getDoubleValue();
            case VALUE_NUMBER_INT -> in.getNumberValue().floatValue();
            default -> Float.NaN;
          };
      in.skipChildren();
    }
    return count == floats.length ? floats : Arrays.copyOf(floats, count);
  }
}
