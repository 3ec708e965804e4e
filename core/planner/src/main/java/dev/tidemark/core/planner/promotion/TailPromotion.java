package dev.tidemark.core.planner.promotion;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.model.Copy;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Moves one collection from one length of its tail to the next, beside {@link Promotion} and
 * without a pass. The only transitions are:
 *
 * <ul>
 *   <li>no next length, to the longest that is committed and passes no waiting seal;
 *   <li>next to served, once every shard's leader has reported that it can read that length;
 *   <li>next to no next, when a seal or an edition has taken the place of some of its entries.
 * </ul>
 */
public final class TailPromotion {
  private final ReplicaSet collection;
  private final Promotion bases;
  private final ShardLeaders leaders;

  /** The log has every entry up to this change. */
  private long committed;

  /** There is no next length while this is the served one. */
  private long next;

  private long promotedAt;

  public TailPromotion(ReplicaSet collection, Promotion bases) {
    this.collection = collection;
    this.bases = bases;
    leaders = new ShardLeaders(collection);
    committed = collection.state().counters().change();
    next = collection.state().tail().length();
  }

  public void committed(long change) {
    committed = change;
  }

  /** The length that the copies are to be able to read. */
  public long next() {
    return next;
  }

  public long promotedAt() {
    return promotedAt;
  }

  /** To be called when entries may have left the tail before they were served. */
  public void abandonIfReplaced() {
    Tail tail = collection.state().tail();
    next = Math.max(next, tail.length()); // A sleeper's lengths are served without a next.
    if (next > tail.length() && (!tail.log().has(next) || firstWaitingSeal() <= next)) {
      next = tail.length();
      collection.replicas().forEach(ReplicaState::restartFeed);
    }
  }

  /**
   * Says whether the next length is now in service.
   *
   * @param served is told how long each of its new entries has waited
   */
  public boolean promote(LongConsumer served) {
    abandonIfReplaced();
    if (next <= collection.state().tail().length()) {
      return false;
    }
    List<Copy> copies =
        collection.withoutStopping(
            collection.active(
                (replica, copy) -> replica.feed().canRead(next) && replica.isInSync(copy)));
    if (!collection.isCoveredBy(copies)) {
      return false;
    }
    collection.record(
        new CatalogRecord.TailPromoted(collection.name(), next, leaders.handedTo(copies)));
    collection.takeServedEntries(served);
    promotedAt = collection.now();
    if (!collection.backlog().seals().isEmpty()) {
      collection.wake(); // A seal enters next only after the entries before it.
    }
    return true;
  }

  /**
   * Whether a longer tail could be made next. A write may name a field that current still lacks.
   */
  public boolean canChoose() {
    return next <= collection.state().tail().length()
        && longest() > next
        && !bases.awaitsDefinition();
  }

  public void choose() {
    next = longest();
  }

  private long longest() {
    return collection.state().tail().log().lastThrough(Math.min(committed, firstWaitingSeal()));
  }

  private long firstWaitingSeal() {
    for (Waiting change : collection.state().waiting()) {
      if (change instanceof Waiting.Seal) {
        return change.number();
      }
    }
    return Long.MAX_VALUE;
  }
}
