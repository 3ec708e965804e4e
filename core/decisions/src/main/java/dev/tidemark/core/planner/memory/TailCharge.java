package dev.tidemark.core.planner.memory;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.catalog.Tail;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;

/**
 * What one collection's tail costs a node that holds some of its shards. A new entry is charged by
 * a generous estimate. Once a node has built it, it is charged what that took.
 */
public final class TailCharge {
  /** A measurement is worth a record if it corrects the charge by one part in so many. */
  private static final int WORTH_RECORDING = 8;

  private final ReplicaSet collection;

  /** The estimates of {@link #counted}, by shard. They follow each new tail by its difference. */
  private long[] measured = {};

  private long[] unmeasured = {};
  private Tail counted = Tail.EMPTY;

  TailCharge(ReplicaSet collection) {
    this.collection = collection;
  }

  public long of(ShardSet shards) {
    Tail tail = collection.state().tail();
    if (tail.entries().isEmpty()) {
      counted = tail;
      return 0;
    }
    follow(tail);
    return (long) (tail.measuredRatio() * sum(measured, shards)) + sum(unmeasured, shards);
  }

  /** About the same from a state alone, if its shards are alike. It is for advisers. */
  static long of(CollectionState state, ShardSet shards) {
    Tail tail = state.tail();
    long estimated =
        tail.all().after(tail.measuredThrough()).stream().mapToLong(TailEntry::charge).sum();
    long all = (long) (tail.measuredRatio() * (tail.all().charge() - estimated)) + estimated;
    return all * shards.size() / state.spec().shards();
  }

  /** The part of the charge that is only an estimate. */
  long unmeasured(ShardSet shards) {
    return of(shards) == 0 ? 0 : sum(unmeasured, shards);
  }

  /**
   * Takes in what a node has built on a slice of current, and says whether the charge has changed.
   */
  public boolean measure(TailProgress.Built built) {
    Tail tail = collection.state().tail();
    ShardSet shards = built.rows().slice().shards();
    long charge = of(shards);
    if (charge == 0
        || built.reach() < tail.measuredThrough()
        || !built.rows().slice().isOf(collection.state().current())) {
      return false;
    }
    long more = 0;
    for (TailEntry entry : tail.all().between(tail.measuredThrough(), built.reach())) {
      more += entry.chargeOf(shards);
    }
    long before = sum(measured, shards);
    long error = built.bytes() - (long) (tail.measuredRatio() * before) - more;
    if (before + more == 0 || Math.abs(error) * WORTH_RECORDING < charge) {
      return false;
    }
    collection.record(
        new CatalogRecord.TailMeasured(
            collection.name(), built.reach(), (double) built.bytes() / (before + more)));
    return true;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing two tails would read all their entries.
  private void follow(Tail tail) {
    if (tail == counted) {
      return;
    }
    int known = counted.entries().size();
    if (known == 0
        || tail.entries().size() < known
        || tail.entries().get(known - 1) != counted.entries().getLast()) {
      known = 0;
      measured = new long[collection.state().spec().shards()];
      unmeasured = new long[measured.length];
    } else {
      for (TailEntry entry :
          counted.all().between(counted.measuredThrough(), tail.measuredThrough())) {
        add(entry, unmeasured, -1);
        add(entry, measured, 1);
      }
    }
    for (TailEntry entry : tail.entries().subList(known, tail.entries().size())) {
      add(entry, entry.change() <= tail.measuredThrough() ? measured : unmeasured, 1);
    }
    counted = tail;
  }

  private static void add(TailEntry entry, long[] byShard, int sign) {
    for (ShardLines lines : entry.lines()) {
      byShard[lines.shard()] += sign * entry.chargeOf(lines);
    }
  }

  private static long sum(long[] byShard, ShardSet shards) {
    long sum = 0;
    for (int shard = 0; shard < byShard.length; shard++) {
      sum += shards.contains(shard) ? byShard[shard] : 0;
    }
    return sum;
  }
}
