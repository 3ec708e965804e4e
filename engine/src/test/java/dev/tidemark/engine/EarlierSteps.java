package dev.tidemark.engine;

import dev.tidemark.engine.history.WriteStep;
import java.util.List;

/** Packs a row's steps as earlier releases stored them. */
final class EarlierSteps {
  private EarlierSteps() {}

  /** As 0.3.0 did, which did not measure a patched row. */
  static SealedRow unmeasured(SealedRow row) {
    return repacked(row, WriteStep.Bound.NONE);
  }

  /** As 0.4.0 did. */
  static SealedRow measuredAsPrinted(SealedRow row) {
    return repacked(row, WriteStep.Bound.PRINTED);
  }

  private static SealedRow repacked(SealedRow row, WriteStep.Bound ofPatches) {
    List<WriteStep> steps =
        WriteStep.unpack(row.steps(), row.seal()).stream()
            .map(
                step ->
                    new WriteStep(
                        step.seal(),
                        step.mark(),
                        step.deletes(),
                        step.bound() == WriteStep.Bound.NONE ? WriteStep.Bound.NONE : ofPatches,
                        false,
                        false,
                        step.line()))
            .toList();
    byte[] packed = WriteStep.pack(row.shard(), row.id(), steps).steps();
    return new SealedRow(row.shard(), row.id(), row.seal(), null, row.mark(), packed);
  }
}
