package dev.tidemark.coordinator;

import dev.tidemark.model.FeatureLevels;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives empty coordinators their feature level. They may have lost their disks during an upgrade.
 * At the highest level they would refuse the old release's nodes, and the restore would finalize
 * the upgrade. So they take the level of the lost cluster's processes. If none calls them by the
 * time that one of their own does, they take that of its archive, and the highest only if there is
 * none either ({@code FirstLevelTest}).
 *
 * <p>A store that is slow or down holds their processes up only for a moment. They then stay at the
 * lowest level until it answers, or until a create gives any lost cluster up.
 *
 * <p>A new later cell takes the first cell's level instead, since all cells' nodes call it.
 */
final class FirstLevel {
  /**
   * A look in the store for the level of a lost cluster's archive.
   *
   * @param patience completes once nodes and workers should wait for it no longer
   */
  record Look(CompletableFuture<OptionalInt> level, CompletableFuture<?> patience) {
    static Look ended(OptionalInt level) {
      CompletableFuture<OptionalInt> known = CompletableFuture.completedFuture(level);
      return new Look(known, known);
    }
  }

  private final CatalogReplica replica;
  private final Supplier<OptionalInt> ofStrangers;
  private final Supplier<Look> ofStore;
  private final IntConsumer raise;
  private volatile @Nullable Look look;
  private volatile boolean awaitsLook;
  private volatile boolean isChosen;
  private volatile boolean followsFirstCell;

  FirstLevel(
      CatalogReplica replica,
      Supplier<OptionalInt> ofStrangers,
      Supplier<Look> ofStore,
      IntConsumer raise) {
    this.replica = replica;
    this.ofStrangers = ofStrangers;
    this.ofStore = ofStore;
    this.raise = raise;
  }

  /** For the leader. Says whether its planner may hear from a node or a worker yet. */
  boolean beforeOwnProcess(boolean isLaterCell) {
    OptionalInt heard = ofStrangers.get();
    if (isLaterCell || heard.isPresent()) {
      heardStranger();
      awaitsLook = false;
    } else if (isOpen()) {
      Look stored = look;
      if (stored == null) {
        stored = ofStore.get();
        look = stored;
        awaitsLook = true;
      }
      if (!stored.level().isDone()) {
        return stored.patience().isDone();
      }
      take(stored.level().join());
    }
    return true;
  }

  /** For the leader. A cluster that begins anew has no use for the level of a lost one. */
  void beforeCreate() {
    if (awaitsLook && isOpen()) {
      take(OptionalInt.empty());
    }
  }

  private void take(OptionalInt stored) {
    int highest = FeatureLevels.SUPPORTED.highest();
    raiseTo(Math.clamp(stored.orElse(highest), FeatureLevels.SUPPORTED.lowest(), highest));
    awaitsLook = false;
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

  /**
   * Whether the cluster has had no collection, and no node but during a look. An earlier leader's
   * look cannot have ended if the cluster has yet to reach its store.
   */
  boolean isOpen() {
    if (!isChosen && (awaitsLook ? replica.hasHadCollections() : !replica.isBlank())) {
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
