package dev.tidemark.core.planner.memory;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.core.protocol.TailSizes;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.WriteLog.Totals;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * What one collection's tail costs a node that holds some of its shards. A new entry is charged the
 * most that it could take, since it may be in service before any node has built it. Once a node has
 * built it, it is charged what that took. That says nothing of other shards, and of fewer shards
 * only that they take no more.
 */
public final class TailCharge {
  /**
   * A measurement is worth a record if it raises the charge, or lowers it by one part in so many.
   * It is rounded up by half of that.
   */
  private static final int WORTH_RECORDING = 8;

  /** A row has a place in each column, with a value or without. */
  private static final int MOST_PER_FIELD = 8;

  /** What the least object is charged, with its header. */
  static final int OBJECT_BYTES = 1 << 10;

  private final ReplicaSet collection;

  /** The lines of the shards that one measure speaks for. */
  private final class Measured {
    private Tail.Measure measure;

    /**
     * The estimates of the entries that were built, and the most that the later ones could take.
     */
    private long built;

    private long unbuilt;

    Measured(ShardSet shards) {
      measure = new Tail.Measure(shards, 0, 0);
      unbuilt = sum(most, shards);
    }

    void follow(Tail.Measure newer) {
      Totals more = totals(measure.through(), newer.through(), shards());
      built += more.charge();
      unbuilt -= most(more);
      measure = newer;
    }

    ShardSet shards() {
      return measure.shards();
    }

    long charge() {
      return (long) (measure.ratio() * built) + withSegment(unbuilt);
    }
  }

  /** The sums for {@link #counted}, which follow each new tail by its difference. */
  private final Map<ShardSet, Measured> measured = new HashMap<>();

  /** By shard, the most that all its entries could take. */
  private long[] most = {};

  private Tail counted = Tail.EMPTY;
  private int fields;

  TailCharge(ReplicaSet collection) {
    this.collection = collection;
  }

  public long of(ShardSet shards) {
    Tail tail = collection.state().tail();
    if (tail.isEmpty()) {
      counted = tail;
      return 0;
    }
    follow(tail);
    Measured same = measured.get(shards);
    return same != null ? same.charge() : ofParts(shards);
  }

  private long ofParts(ShardSet shards) {
    long charge = 0;
    ShardSet left = shards;
    for (Tail.Measure each : counted.measured()) {
      if (left.containsAll(each.shards())) {
        charge += of(each.shards());
        left = left.minus(each.shards());
      }
    }
    long rest = withSegment(sum(most, left));
    for (Measured each : measured.values()) {
      rest = each.shards().containsAll(left) ? Math.min(rest, each.charge()) : rest;
    }
    return charge + rest;
  }

  /**
   * What a node needs beside the objects of a change, to build again a part of the tail that it
   * cuts.
   */
  long rebuilt(Waiting change, ReplicaState replica) {
    if (!change.flushesTail()) {
      return 0;
    }
    long part = TailSizes.MOST_PER_BYTE * TailSizes.partBytes(replica.node().budgetBytes());
    return Math.min(part, of(replica.activeShards()));
  }

  /** The length of its lines. */
  long lineBytes(ShardSet shards) {
    return of(shards) == 0 ? 0 : totals(0, counted.log().last(), shards).lineBytes();
  }

  /** The most that one more entry adds for some shards. */
  long added(TailEntry entry, ShardSet shards) {
    long more = most(Totals.NONE.plus(entry, shards));
    return more == 0 || isInDoubt(shards) ? more : withSegment(more);
  }

  private Totals totals(long after, long through, ShardSet shards) {
    if (shards.equals(collection.allShards())) {
      return counted.log().totalsBetween(after, through);
    }
    Totals sum = Totals.NONE;
    for (TailEntry entry : counted.log().read(after, through)) {
      sum = sum.plus(entry, shards);
    }
    return sum;
  }

  /** The most that an entry's rows could take of a whole copy. */
  public static long most(TailEntry entry, CollectionSpec spec) {
    return most(Totals.NONE.plus(entry, spec.allShards()), spec);
  }

  private long most(Totals lines) {
    return most(lines, spec());
  }

  private static long most(Totals lines, CollectionSpec spec) {
    return lines.charge()
        + (TailSizes.MOST_PER_BYTE - TailEntry.CHARGE_PER_BYTE) * lines.lineBytes()
        + MOST_PER_FIELD * lines.valueRows() * spec.fields().size();
  }

  private long withSegment(long rows) {
    return rows == 0 ? 0 : rows + OBJECT_BYTES * (1L + spec().indexes().size());
  }

  private CollectionSpec spec() {
    return collection.state().newestSpec();
  }

  /** About the same from a state alone, if its shards are alike. It is for advisers. */
  static long of(CollectionState state, ShardSet shards) {
    Tail tail = state.tail();
    Tail.Measure measure =
        tail.measured().stream()
            .filter(each -> each.shards().intersects(shards))
            .findFirst()
            .orElse(new Tail.Measure(shards, 0, 0));
    long estimated =
        tail.log().readAfter(measure.through()).stream().mapToLong(TailEntry::charge).sum();
    long all = (long) (measure.ratio() * (tail.log().charge() - estimated)) + estimated;
    return all * shards.size() / state.spec().shards();
  }

  private boolean isInDoubt(ShardSet shards) {
    if (of(shards) == 0) {
      return false;
    }
    Measured same = measured.get(shards);
    return same == null ? measured.isEmpty() : same.unbuilt > 0;
  }

  /**
   * Takes in what a node has built on a slice of current, and says whether the charge has changed.
   */
  public boolean measure(TailProgress.Built built) {
    ShardSet shards = built.rows().slice().shards();
    long charge = of(shards);
    if (charge == 0 || !built.rows().slice().isOf(collection.state().current())) {
      return false;
    }
    Measured last = Objects.requireNonNullElseGet(measured.get(shards), () -> new Measured(shards));
    Totals more = totals(last.measure.through(), built.reach(), shards);
    long estimated = last.built + more.charge();
    long unbuilt = last.unbuilt - most(more);
    long error = built.bytes() + withSegment(unbuilt) - charge;
    if (estimated == 0
        || built.reach() < last.measure.through()
        || (error <= 0 && -error * WORTH_RECORDING < charge)) {
      return false;
    }
    var measure =
        new Tail.Measure(
            shards, built.reach(), (1 + 0.5 / WORTH_RECORDING) * built.bytes() / estimated);
    collection.record(new CatalogRecord.TailMeasured(collection.name(), measure));
    return true;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing two tails would read all their entries.
  private void follow(Tail tail) {
    if (tail == counted && fields == spec().fields().size()) {
      return;
    }
    long known = counted.log().last();
    if (fields != spec().fields().size() || !tail.log().continues(counted.log())) {
      known = 0;
      fields = spec().fields().size();
      most = new long[collection.state().spec().shards()];
      measured.clear();
    }
    for (TailEntry entry : tail.log().readAfter(known)) {
      for (ShardLines lines : entry.lines()) {
        long more = most(Totals.NONE.plus(entry, lines));
        most[lines.shard()] += more;
        for (Measured each : measured.values()) {
          each.unbuilt += each.shards().contains(lines.shard()) ? more : 0;
        }
      }
    }
    counted = tail;
    for (Tail.Measure each : tail.measured()) {
      measured.computeIfAbsent(each.shards(), Measured::new).follow(each);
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
