package dev.tidemark.cli.imports;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Counts the rows that replace an earlier row of the same input, at eight bytes for each row. */
final class RepeatedIds {
  private static final int MAX_ROWS = 1 << 24;

  private long[] hashes = new long[1 << 10];
  private int rows;
  private boolean cutShort;

  void add(String id) {
    if (rows == MAX_ROWS) {
      cutShort = true;
      return;
    }
    if (rows == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * rows);
    }
    hashes[rows++] = hash(id);
  }

  static long hash(String id) {
    var crc = new CRC32C();
    crc.update(id.getBytes(UTF_8));
    return (long) id.hashCode() << 32 | crc.getValue();
  }

  /** Whether every id of {@code others} is one of these. Past its limit it cannot tell. */
  boolean mayHaveAll(RepeatedIds others) {
    Arrays.sort(hashes, 0, rows);
    return cutShort
        || Arrays.stream(others.hashes, 0, others.rows)
            .allMatch(hash -> Arrays.binarySearch(hashes, 0, rows, hash) >= 0);
  }

  Optional<String> doubt() {
    Arrays.sort(hashes, 0, rows);
    int repeats = 0;
    for (int i = 1; i < rows; i++) {
      repeats += hashes[i] == hashes[i - 1] ? 1 : 0;
    }
    return repeats == 0
        ? Optional.empty()
        : Optional.of(
            String.format(
                Locale.ROOT,
                "%,d of the%s %,d rows replace%s an earlier one with the same id.",
                repeats,
                cutShort ? " first" : "",
                rows,
                repeats == 1 ? "s" : ""));
  }
}
