package dev.tidemark.engine.build;

import dev.tidemark.api.RowParser;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Measures a segment's {@link Content#patchBytes}, by building a sample of its lines as rows.
 *
 * <p>A line's own length does not say: its text is not indexed yet, and a number of a vector may be
 * one digit. A batch that filled in a new field was thus given no room, was saved, and could never
 * be loaded ({@code PatchRoomTest}).
 */
public final class PatchSizes {
  /** The sample is taken at so many places, which are as many bytes apart. */
  private static final int PLACES = 32;

  private static final int BYTES_PER_PLACE = 2 << 10;

  /** Lines of less than this in all are not built, so that a small patch stays quick. */
  private static final int FEW_BYTES = 4 << 10;

  /** They count so many times instead. */
  private static final int MOST_GROWTH = 8;

  private PatchSizes() {}

  static boolean givesValues(SealedRow row) {
    return row.steps().length > 0 && !RowCounts.onlyDeletes(row);
  }

  /** {@code build} gives the length of a segment of some rows. */
  public static long of(
      List<SealedRow> rows, CollectionSpec spec, ToLongFunction<List<SealedRow>> build) {
    List<SealedRow> lines = rows.stream().filter(PatchSizes::givesValues).toList();
    long bytes = lines.stream().mapToLong(row -> row.steps().length).sum();
    if (bytes < FEW_BYTES) {
      return MOST_GROWTH * bytes;
    }
    var parser = new RowParser(spec);
    var sample = new ArrayList<SealedRow>();
    long apart = bytes / PLACES;
    long sampled = 0;
    long at = 0;
    for (SealedRow row : lines) {
      long end = at + row.steps().length;
      if (at % apart < BYTES_PER_PLACE || at / apart < end / apart) {
        List<WriteStep> steps =
            WriteStep.unpack(row.steps(), row.seal()).stream().filter(it -> !it.deletes()).toList();
        for (WriteStep step : steps.subList(Math.max(0, steps.size() - PLACES), steps.size())) {
          sample.add(
              new SealedRow(
                  0,
                  HexFormat.of().toHexDigits(sample.size()).getBytes(StandardCharsets.UTF_8),
                  SealedRow.UNNUMBERED,
                  parser.storedLine(step.line()).values(),
                  RowMark.PLAIN,
                  SealedRow.NOTHING));
          sampled += step.line().length;
        }
      }
      at = end;
    }
    return (long) Math.ceil((double) bytes * build.applyAsLong(sample) / sampled);
  }
}
