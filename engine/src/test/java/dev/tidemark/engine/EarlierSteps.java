package dev.tidemark.engine;

import java.util.List;

/** Packs a row's steps as earlier releases stored them. */
final class EarlierSteps {
  private EarlierSteps() {}

  /** As 0.3.0 did, which did not measure a patched row. */
  static SealedRow unmeasured(SealedRow row) {
    return repacked(row, Step.Bound.NONE);
  }

  /** As 0.4.0 did. */
  static SealedRow measuredAsPrinted(SealedRow row) {
    return repacked(row, Step.Bound.PRINTED);
  }

  private static SealedRow repacked(SealedRow row, Step.Bound ofPatches) {
    List<Step> steps =
        Step.unpack(row.steps(), row.seal()).stream()
            .map(
                step ->
                    new Step(
                        step.seal(),
                        step.mark(),
                        step.deletes(),
                        step.bound() == Step.Bound.NONE ? Step.Bound.NONE : ofPatches,
                        false,
                        step.line()))
            .toList();
    byte[] packed = Step.pack(row.shard(), row.id(), steps).steps();
    return new SealedRow(row.shard(), row.id(), row.seal(), null, row.mark(), packed);
  }
}
