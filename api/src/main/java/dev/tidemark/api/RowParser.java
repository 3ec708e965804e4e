package dev.tidemark.api;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.TidemarkException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads and checks one collection's rows. It is safe to share between threads. */
public final class RowParser {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final Map<String, Field> fields = new HashMap<>();

  public RowParser(CollectionSpec spec) {
    spec.fields().forEach(field -> fields.put(field.name(), field));
  }

  /**
   * Reads a body of JSON Lines, passing over blank lines. The last line for an id wins, so no id
   * occurs twice in the result, which is never empty.
   *
   * @throws TidemarkException naming the first bad line
   */
  public List<Row> parseLines(byte[] body) {
    var rows = new LinkedHashMap<String, Row>();
    int mark = BYTE_ORDER_MARK.length;
    int start =
        body.length >= mark && Arrays.equals(body, 0, mark, BYTE_ORDER_MARK, 0, mark) ? mark : 0;
    for (int line = 1; start < body.length; line++) {
      int end = start;
      boolean blank = true;
      for (; end < body.length && body[end] != '\n'; end++) {
        blank &= body[end] == ' ' || body[end] == '\t' || body[end] == '\r';
      }
      if (!blank) {
        try {
          Row row = parseLine(body, start, end - start);
          rows.put(row.id(), row);
        } catch (TidemarkException e) {
          throw new TidemarkException(e.code(), "line " + line + ": " + e.getMessage(), e);
        }
      }
      if (rows.size() > Limits.MAX_BATCH_ROWS) {
        throw new TidemarkException(
            ErrorCode.TOO_LARGE, "a batch holds at most " + Limits.MAX_BATCH_ROWS + " rows");
      }
      start = end + 1;
    }
    if (rows.isEmpty()) {
      throw Checks.bad("the body has no rows: send one JSON object a line");
    }
    return List.copyOf(rows.values());
  }

  /** Reads one line. A null value is the same as leaving the field out. */
  public Row parseLine(byte[] bytes, int offset, int length) {
    if (length > Limits.MAX_ROW_BYTES) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE, "a row takes at most " + Limits.MAX_ROW_BYTES + " bytes");
    }
    Map<String, Object> values = object(bytes, offset, length);
    if (!(Checks.required("\"id\"", values.remove("id")) instanceof String id)) {
      throw Checks.bad("\"id\" must be a string");
    }
    if (!(Objects.requireNonNullElse(values.remove("_delete"), false) instanceof Boolean delete)) {
      throw Checks.bad("\"_delete\" must be true or false");
    }
    Row row = row(id, values);
    return delete ? Row.deleteOf(id) : row;
  }

  /** Checks a row that is not JSON yet. */
  public Row row(String id, Map<String, ?> values) {
    Map<String, Object> typed = typed(values);
    return new Row(Checks.id("\"id\"", id), false, typed, new RawJson(Json.write(typed)));
  }

  /** A row again, from the {@link Row#json} that a segment kept. */
  public Row stored(String id, byte[] json) {
    return new Row(id, false, typed(object(json, 0, json.length)), new RawJson(json));
  }

  private Map<String, Object> typed(Map<String, ?> values) {
    Map<String, Object> typed = LinkedHashMap.newLinkedHashMap(values.size());
    values.forEach(
        (name, value) -> {
          Field field = fields.get(name);
          if (field == null) {
            throw Checks.bad("the collection has no field " + Checks.quote(name));
          }
          if (value != null) {
            typed.put(field.name(), Values.of(field, value));
          }
        });
    return typed;
  }

  private static Map<String, Object> object(byte[] bytes, int offset, int length) {
    try (JsonParser in = Json.parser(bytes, offset, length)) {
      if (in.nextToken() != JsonToken.START_OBJECT) {
        throw Checks.bad("expected one JSON object on each line");
      }
      var values = new LinkedHashMap<String, Object>();
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        values.put(
            name,
            in.nextToken() == JsonToken.VALUE_STRING
                ? in.getString()
                : in.readValueAs(Object.class));
      }
      if (in.nextToken() != null) {
        throw Checks.bad("expected one JSON object on each line, and nothing after it");
      }
      return values;
    } catch (JacksonException e) {
      throw Checks.bad(JsonErrors.describe(e));
    }
  }
}
