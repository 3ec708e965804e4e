package dev.tidemark.cli.imports;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A row as its file has it.
 *
 * @param line where it starts
 * @param values by column: a {@link Cell}, a JSON string, number or boolean, a list of those, or
 *     null where there is none
 * @param arrays those whose objects have given their values to the columns, outer ones first
 * @param nullsAreWritten whether a null was spelled out, as in JSON, and is not just an empty cell
 */
record RawRow(
    long line,
    Map<String, @Nullable Object> values,
    List<ObjectArray> arrays,
    boolean nullsAreWritten) {
  RawRow(long line, Map<String, @Nullable Object> values) {
    this(line, values, List.of(), false);
  }
}
