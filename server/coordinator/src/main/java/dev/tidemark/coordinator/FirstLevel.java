package dev.tidemark.coordinator;

import dev.tidemark.model.FeatureLevels;
import java.util.OptionalInt;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Gives empty coordinators their feature level. They may have lost their disks during an upgrade.
 * At the highest level they would refuse the old release's nodes, and the restore would finalize
 * the upgrade. So they take the level of the lost cluster's processes, and the highest only if none
 * calls them by the time that one of their own does ({@code FirstLevelTest}).
 *
 * <p>A new later cell takes the first cell's level instead, since all cells' nodes call it.
 */
final class FirstLevel {
  private final CatalogReplica replica;
  private final Supplier<OptionalInt> ofStrangers;
  private final IntConsumer raise;
  private volatile boolean isChosen;
  private volatile boolean followsFirstCell;

  FirstLevel(CatalogReplica replica, Supplier<OptionalInt> ofStrangers, IntConsumer raise) {
    this.replica = replica;
    this.ofStrangers = ofStrangers;
    this.raise = raise;
  }

  /** For the leader, before its planner hears from a node or a worker. */
  void beforeOwnProcess(boolean isLaterCell) {
    if (isLaterCell) {
      heardStranger();
    } else if (isOpen()) {
      raiseTo(ofStrangers.get().orElse(FeatureLevels.SUPPORTED.highest()));
    }
  }

  /**
   * For a later cell's leader. A first cell that is as new may choose its level just before it
   * sends a collection here, so a cell that has begun to follow it goes on doing so.
   */
  void heardFirstCell(int level) {
    if (followsFirstCell || !replica.hasHadCollections()) {
      followsFirstCell = true;
      raiseTo(level);
    }
  }

  /** For the leader. A process never unlearns a level, so none may be lower once it rejoins. */
  void heardStranger() {
    if (isOpen()) {
      ofStrangers.get().ifPresent(this::raiseTo);
    }
  }

  /** Whether the cluster has had neither a node nor a collection. */
  boolean isOpen() {
    if (!isChosen && !replica.isBlank()) {
      isChosen = true;
    }
    return !isChosen;
  }

  private void raiseTo(int level) {
    if (level > replica.level()) {
      raise.accept(level);
    }
  }
}
