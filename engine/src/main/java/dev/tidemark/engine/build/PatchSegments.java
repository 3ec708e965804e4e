package dev.tidemark.engine.build;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.history.LayerSizes;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.engine.merge.PatchPruning;
import dev.tidemark.engine.merge.RowMerge;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps column patches in segments of their own, so that they can be merged without moving any row.
 * See {@link Content.Patches}.
 */
public final class PatchSegments {
  /** Cuts a stream of rows into segments of each kind. */
  public record Cutter(SegmentCutter rows, SegmentCutter patches, RowParser parser)
      implements RowMerge.Sink {
    @Override
    public void accept(SealedRow row, long bytes) throws IOException {
      boolean onlyPatches =
          row.steps().length > 0
              && startOfPatches(WriteStep.unpack(row.steps(), row.seal()), parser) == 0;
      (onlyPatches ? patches : rows).accept(row, bytes);
    }

    /** As {@link SegmentCutter#finish}. */
    public void finish() throws IOException {
      rows.finish();
      patches.finish();
    }
  }

  private PatchSegments() {}

  private static boolean isColumnPatch(WriteStep step, RowParser parser) {
    return !step.deletes() && LayerSizes.isColumnPatch(parser.storedLine(step.line()));
  }

  /**
   * Parts new rows into the others and the patches. An id that was written whole and then patched
   * by later changes is in both, so that its row is stored as a row.
   */
  public static List<List<SealedRow>> apart(CollectionSpec spec, List<SealedRow> all) {
    var parser = new RowParser(spec);
    var rows = new ArrayList<SealedRow>(all.size());
    var patches = new ArrayList<SealedRow>();
    for (SealedRow row : all) {
      List<WriteStep> steps =
          row.steps().length == 0 ? List.of() : WriteStep.unpack(row.steps(), row.seal());
      int cut = startOfPatches(steps, parser);
      if (cut == steps.size()) {
        rows.add(row);
      } else if (cut == 0) {
        patches.add(row);
      } else {
        rows.add(rowOf(row, steps.subList(0, cut), parser));
        patches.add(WriteStep.pack(row.shard(), row.id(), steps.subList(cut, steps.size())));
      }
    }
    return List.of(rows, patches);
  }

  /** Only their order in one row orders the steps of one change, so those stay together. */
  private static int startOfPatches(List<WriteStep> steps, RowParser parser) {
    int cut = steps.size();
    while (cut > 0 && isColumnPatch(steps.get(cut - 1), parser)) {
      cut--;
    }
    while (cut > 0 && cut < steps.size() && steps.get(cut).seal() == steps.get(cut - 1).seal()) {
      cut++;
    }
    return cut;
  }

  private static SealedRow rowOf(SealedRow of, List<WriteStep> steps, RowParser parser) {
    WriteStep first = steps.getFirst();
    Row line = parser.storedLine(first.line());
    return steps.size() > 1 || line.edit().readsRow()
        ? WriteStep.pack(of.shard(), of.id(), steps)
        : new SealedRow(
            of.shard(),
            of.id(),
            first.seal(),
            line.delete() ? null : line.values(),
            first.mark(),
            SealedRow.NOTHING);
  }

  /** What the catalog is told of a segment of these rows, or null if it is no patch segment. */
  public static Content.@Nullable Patches describe(List<SealedRow> rows, CollectionSpec spec) {
    if (rows.isEmpty() || rows.stream().anyMatch(row -> row.steps().length == 0)) {
      return null;
    }
    var parser = new RowParser(spec);
    long layerBytes = 0;
    boolean pruned = true;
    boolean revised = false;
    for (SealedRow row : rows) {
      for (WriteStep step : WriteStep.unpack(row.steps(), row.seal())) {
        Row line = parser.storedLine(step.line());
        if (!LayerSizes.isColumnPatch(line)) {
          return null;
        }
        layerBytes += LayerSizes.of(line);
        pruned &= PatchPruning.hasPassed(step);
        revised |= step.mark().kind() == RowMark.Kind.REVISED;
      }
    }
    return new Content.Patches(layerBytes, pruned, revised);
  }
}
