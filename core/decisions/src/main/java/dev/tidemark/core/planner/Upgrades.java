package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.status.UpgradeStatus;

/** Raises the cluster's feature level, which never falls. */
final class Upgrades {
  private Upgrades() {}

  /**
   * A new cluster has no earlier release to go back to, and so begins at the highest level, unless
   * the shell sees that it replaces another. One that has skipped a release, by a full stop, moves
   * up to the lowest that this one can write.
   */
  static void begin(PlannerState planner, boolean isNew) {
    raise(
        planner,
        isNew && !planner.output().choosesFirstLevel()
            ? FeatureLevels.SUPPORTED.highest()
            : FeatureLevels.SUPPORTED.lowest());
  }

  static UpgradeStatus raise(PlannerState planner, int level) {
    if (level > planner.catalog().level()) {
      planner.record(new CatalogRecord.LevelRaised(level));
    }
    return UpgradeStatus.of(
        planner.catalog().level(),
        planner.catalog().nodes().stream()
            .map(node -> UpgradeStatus.Member.absent(node.info().id()))
            .toList());
  }
}
