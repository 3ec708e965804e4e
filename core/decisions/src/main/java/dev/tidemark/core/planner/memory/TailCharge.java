package dev.tidemark.core.planner.memory;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.catalog.Tail;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;

/**
 * What one collection's tail costs a node that holds some of its shards. A new entry is charged the
 * most that it could take, since it may be in service before any node has built it. Once a node has
 * built it, it is charged what that took.
 */
public final class TailCharge {
  /** A measurement is worth a record if it corrects the charge by one part in so many. */
  private static final int WORTH_RECORDING = 8;

  /** Chinese text whose words all differ takes fifteen times its length. */
  static final int MOST_PER_BYTE = 20;

  /** A row has a place in each column, with a value or without. */
  private static final int MOST_PER_FIELD = 8;

  /** What the least object is charged, with its header. */
  private static final int OBJECT_BYTES = 1 << 10;

  private final ReplicaSet collection;

  /**
   * For {@link #counted}, by shard: the estimates of the measured entries, and the most that the
   * others could take. They follow each new tail by its difference.
   */
  private long[] measured = {};

  private long[] unmeasured = {};
  private Tail counted = Tail.EMPTY;
  private int fields;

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
    long doubtful = sum(unmeasured, shards);
    return (long) (tail.measuredRatio() * sum(measured, shards))
        + (doubtful == 0 ? 0 : doubtful + segmentBytes());
  }

  /** The most that one more entry adds for some shards. */
  long added(TailEntry entry, ShardSet shards) {
    long most = 0;
    for (ShardLines lines : entry.lines()) {
      most += shards.contains(lines.shard()) ? most(entry, lines, spec().fields().size()) : 0;
    }
    return most == 0 || isInDoubt(shards) ? most : most + segmentBytes();
  }

  private static long most(TailEntry entry, ShardLines lines, int fields) {
    return entry.chargeOf(lines)
        + (long) (MOST_PER_BYTE - TailEntry.CHARGE_PER_BYTE) * lines.bytes().length
        + (long) MOST_PER_FIELD * fields * (lines.rows() - lines.deletes());
  }

  private long segmentBytes() {
    return OBJECT_BYTES * (1L + spec().indexes().size());
  }

  private CollectionSpec spec() {
    return collection.state().newestSpec();
  }

  /** About the same from a state alone, if its shards are alike. It is for advisers. */
  static long of(CollectionState state, ShardSet shards) {
    Tail tail = state.tail();
    long estimated =
        tail.all().after(tail.measuredThrough()).stream().mapToLong(TailEntry::charge).sum();
    long all = (long) (tail.measuredRatio() * (tail.all().charge() - estimated)) + estimated;
    return all * shards.size() / state.spec().shards();
  }

  private boolean isInDoubt(ShardSet shards) {
    return of(shards) > 0 && sum(unmeasured, shards) > 0;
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
    long charged = 0;
    for (TailEntry entry : tail.all().between(tail.measuredThrough(), built.reach())) {
      for (ShardLines lines : entry.lines()) {
        if (shards.contains(lines.shard())) {
          more += entry.chargeOf(lines);
          charged += most(entry, lines, fields);
        }
      }
    }
    long before = sum(measured, shards);
    long error = built.bytes() - (long) (tail.measuredRatio() * before) - charged;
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
        || fields != spec().fields().size()
        || tail.entries().size() < known
        || tail.entries().get(known - 1) != counted.entries().getLast()) {
      known = 0;
      fields = spec().fields().size();
      measured = new long[collection.state().spec().shards()];
      unmeasured = new long[measured.length];
    } else {
      for (TailEntry entry :
          counted.all().between(counted.measuredThrough(), tail.measuredThrough())) {
        addUnmeasured(entry, -1);
        addMeasured(entry);
      }
    }
    for (TailEntry entry : tail.entries().subList(known, tail.entries().size())) {
      if (entry.change() <= tail.measuredThrough()) {
        addMeasured(entry);
      } else {
        addUnmeasured(entry, 1);
      }
    }
    counted = tail;
  }

  private void addMeasured(TailEntry entry) {
    for (ShardLines lines : entry.lines()) {
      measured[lines.shard()] += entry.chargeOf(lines);
    }
  }

  private void addUnmeasured(TailEntry entry, int sign) {
    for (ShardLines lines : entry.lines()) {
      unmeasured[lines.shard()] += sign * most(entry, lines, fields);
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
