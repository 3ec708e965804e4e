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
   * the shell sees that it replaces another. Any other has at least the lowest.
   */
  static void begin(PlannerState planner, boolean isNew) {
    record(
        planner,
        isNew && !planner.output().choosesFirstLevel()
            ? FeatureLevels.SUPPORTED.highest()
            : FeatureLevels.SUPPORTED.lowest());
  }

  private static boolean record(PlannerState planner, int level) {
    boolean rises = level > planner.catalog().level();
    if (rises) {
      planner.record(new CatalogRecord.LevelRaised(level));
    }
    return rises;
  }

  /**
   * The level ends its log entry. Beside a record of the new level, a member on the old release
   * could not read it, and would stop without naming the cause ({@code UpgradeEntryTest}).
   */
  static UpgradeStatus raise(PlannerState planner, int level) {
    if (record(planner, level)) {
      planner.output().endBatch();
    }
    return UpgradeStatus.of(
        planner.catalog().level(),
        planner.catalog().nodes().stream()
            .map(node -> UpgradeStatus.Member.absent(node.info().id()))
            .toList());
  }
}
