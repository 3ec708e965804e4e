package dev.tidemark.core.planner.memory;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.WriteLog;
import java.util.HashMap;
import java.util.Map;

/**
 * What one collection's tail costs a node that holds some of its shards: the sum of the charges
 * that its entries came with, and the buffer around them. Nothing is measured or corrected.
 */
public final class TailCharge {
  /** A buffer without lines, and its part for each segment beneath it ({@code TailChargesTest}). */
  public static final int BUFFER_BYTES = 16 << 10;

  public static final int BUFFER_BYTES_PER_SEGMENT = 128;

  /** A few lines that are built as a segment take up to this many times their charge. */
  public static final int BUILT_PER_CHARGE = 2;

  /** And up to this for each object. */
  public static final int BUILT_OBJECT_BYTES = 3 << 10;

  /** What the least object is charged, with its header. */
  static final int OBJECT_BYTES = 1 << 10;

  /** The entries up to a change, as some shards read them. */
  private record Front(ShardSet shards, long through) {}

  /** The sums over a front, as far as it has been read. */
  private static final class Sums {
    long readThrough;
    long charge;
    long patches;
    int mostPatches;
  }

  private final ReplicaSet collection;

  /** Of {@link #counted}. Each reads an entry once, and only if the log's own sums will not do. */
  private final Map<Front, Sums> sums = new HashMap<>();

  private WriteLog counted = WriteLog.empty();

  TailCharge(ReplicaSet collection) {
    this.collection = collection;
  }

  public long of(ShardSet shards) {
    return through(Long.MAX_VALUE, shards);
  }

  /**
   * What a flush of the entries up to a change frees. Those that a seal has overtaken are built.
   */
  long through(long flushed, ShardSet shards) {
    long overtaken = Math.min(flushed, collection.state().current().tail().through());
    return withBuffer(linesThrough(flushed, shards)) + built(0, overtaken, shards);
  }

  /** What is left while such a flush is in next. The buffer is still there. */
  long after(long flushed, ShardSet shards) {
    long freed = through(flushed, shards);
    return freed == 0 ? of(shards) : of(shards) - freed + bufferBytes(collection.state());
  }

  /** What one more entry adds. */
  long added(TailEntry entry, ShardSet shards) {
    long more = entry.chargeOf(shards);
    return more > 0 && linesThrough(Long.MAX_VALUE, shards) == 0 ? withBuffer(more) : more;
  }

  /** About the same as {@link #of} from a state alone, if its shards are alike. For advisers. */
  static long of(CollectionState state, ShardSet shards) {
    long all = state.tail().log().charge();
    return withBuffer(state, Math.ceilDiv(all * shards.size(), state.spec().shards()));
  }

  /** The most that a run of entries takes as segments, without the rows that its patches give. */
  long built(long after, long through, ShardSet shards) {
    return built(linesBetween(after, through, shards));
  }

  long addedToBuilt(TailEntry entry, ShardSet shards) {
    long lines = linesThrough(Long.MAX_VALUE, shards);
    return built(lines + entry.chargeOf(shards)) - built(lines);
  }

  private long built(long lines) {
    long objects = 1L + collection.state().newestSpec().indexes().size();
    return lines == 0 ? 0 : BUILT_PER_CHARGE * lines + BUILT_OBJECT_BYTES * objects;
  }

  /** How many whole rows the patches in a run of entries may give. */
  long patchesBetween(long after, long through, ShardSet shards) {
    return log().patches() > 0 && after < through
        ? sumsOf(shards, through).patches - sumsOf(shards, after).patches
        : 0;
  }

  /** The most such patches of one entry. */
  int mostPatches(ShardSet shards) {
    return log().patches() > 0 ? sumsOf(shards, Long.MAX_VALUE).mostPatches : 0;
  }

  private long linesBetween(long after, long through, ShardSet shards) {
    return after >= through ? 0 : linesThrough(through, shards) - linesThrough(after, shards);
  }

  private long linesThrough(long change, ShardSet shards) {
    WriteLog log = log();
    if (log.isEmpty() || change < log.first() || shards.isEmpty()) {
      return 0;
    }
    return change >= log.last() && shards.equals(collection.allShards())
        ? log.charge()
        : sumsOf(shards, change).charge;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing two logs would read all their entries.
  private Sums sumsOf(ShardSet shards, long through) {
    WriteLog log = log();
    if (log != counted) {
      // Shards that have moved, and seals that are gone, would otherwise be kept until a flush.
      if (!log.continues(counted) || sums.size() > 8 * (1 + collection.replicas().size())) {
        sums.clear();
      }
      counted = log;
    }
    Sums sum = sums.computeIfAbsent(new Front(shards, through), _ -> new Sums());
    if (log.patches() == 0
        && shards.equals(collection.allShards())
        && sum.readThrough < log.lastThrough(through)) {
      sum.readThrough = log.lastThrough(through);
      sum.charge = log.chargeThrough(through);
    }
    for (TailEntry entry : log.read(sum.readThrough, through)) {
      int patches = entry.patchesOf(shards);
      sum.readThrough = entry.change();
      sum.charge += entry.chargeOf(shards);
      sum.patches += patches;
      sum.mostPatches = Math.max(sum.mostPatches, patches);
    }
    return sum;
  }

  /** Lets go of a log that has since been trimmed, whose lines it would keep on the heap. */
  private WriteLog log() {
    WriteLog log = collection.state().tail().log();
    if (!counted.isEmpty() && counted.first() != log.first()) {
      counted = WriteLog.empty();
      sums.clear();
    }
    return log;
  }

  private long withBuffer(long lines) {
    return withBuffer(collection.state(), lines);
  }

  private static long withBuffer(CollectionState state, long lines) {
    return lines == 0 ? 0 : lines + bufferBytes(state);
  }

  /** That also covers the objects of its flush, unless those are many. */
  private static long bufferBytes(CollectionState state) {
    return Math.max(BUFFER_BYTES, OBJECT_BYTES * (1L + state.spec().indexes().size()))
        + (long) BUFFER_BYTES_PER_SEGMENT * state.current().pieces().size();
  }
}
