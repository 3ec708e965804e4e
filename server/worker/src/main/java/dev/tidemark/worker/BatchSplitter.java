package dev.tidemark.worker;

import dev.tidemark.api.Limits;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.parallel.WriteCores;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.TidemarkException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Cuts a large batch into parts, so that several cores parse it. */
final class BatchSplitter {
  private static final int MAX_PARTS = 8;
  private static final int PART_BYTES = 192 << 10;

  /** About the JSON of a short row, which stands for the work of one. */
  private static final int ROW_BYTES = 160;

  private BatchSplitter() {}

  /** Parses JSON Lines. An id may occur again, and then its last row counts. */
  static List<Row> parse(CollectionSpec spec, byte[] body) {
    return WriteCores.ofWrite(
        body.length / ROW_BYTES, () -> parse(RowParser.forNewLines(spec), body));
  }

  private static List<Row> parse(RowParser parser, byte[] body) {
    int parts = Math.min(MAX_PARTS, body.length / PART_BYTES);
    if (parts > 1 && WriteCores.areParallel(body.length / ROW_BYTES)) {
      try {
        List<Row> rows =
            IntStream.range(0, parts)
                .parallel()
                .mapToObj(
                    part ->
                        Arrays.copyOfRange(
                            body, cut(body, part, parts), cut(body, part + 1, parts)))
                .map(parser::parseLines)
                .flatMap(List::stream)
                .toList();
        if (rows.size() <= Limits.MAX_BATCH_ROWS) {
          return rows;
        }
      } catch (TidemarkException _) {
        // Only the whole body can say which line is the first bad one, or that it has no rows.
      }
    }
    return parser.parseLines(body);
  }

  /** Where a part starts: the first line break at or after its even share of the bytes. */
  private static int cut(byte[] body, int part, int parts) {
    int at = (int) ((long) body.length * part / parts);
    while (at > 0 && at < body.length && body[at] != '\n') {
      at++;
    }
    return at;
  }
}
