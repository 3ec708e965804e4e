package dev.tidemark.engine.flat;

import dev.tidemark.engine.ShardHash;
import dev.tidemark.engine.buffer.BufferedRows;
import dev.tidemark.engine.buffer.RowState;
import dev.tidemark.engine.flat.BufferRun.Member;
import dev.tidemark.model.CollectionSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Cuts a buffer's arrivals into {@link BufferRun runs}. Every search pays for each run, and every
 * row for each time that it is merged, so their sizes are far apart. All lengths share them, and no
 * answer depends on the cuts.
 */
final class BufferRuns {
  /** A run is merged into the one before it, unless that has this many times its rows. */
  private static final int RATIO = 8;

  /** It is merged anyway if that has fewer than this. */
  private static final int FEWEST_ROWS = 16;

  /** A run of several steps has no more lines than this, which bounds the time of a merge. */
  private static final long MOST_BYTES = 8 << 20;

  /** A {@link Member}, with its id and its places in the lists. */
  private static final int MEMBER_BYTES = 96;

  final CollectionSpec spec;
  final BufferedRows rows;
  final BufferReaders readers;
  final BufferReaders.Owner pieces = new BufferReaders.Owner();
  private final AtomicReference<List<BufferRun>> runs = new AtomicReference<>(List.of());

  BufferRuns(CollectionSpec spec, BufferedRows rows, BufferReaders readers) {
    this.spec = spec;
    this.rows = rows;
    this.readers = readers;
  }

  /** Those that have an arrival up to a length. The last may have later ones too. */
  List<BufferRun> through(long length) {
    int count = rows.arrivals().countThrough(length);
    List<BufferRun> all = runs.get();
    for (; endOf(all) < count; all = runs.get()) {
      extend(all);
    }
    int needed = all.size();
    while (needed > 0 && all.get(needed - 1).order.from >= count) {
      needed--;
    }
    return all.subList(0, needed);
  }

  private static int endOf(List<BufferRun> runs) {
    return runs.isEmpty() ? 0 : runs.getLast().order.to;
  }

  /** It takes in arrivals beyond the search's own length, which the next would ask for. */
  private void extend(List<BufferRun> known) {
    BufferWork.beginStep();
    int count = rows.arrivals().countThrough(rows.length());
    var fresh = new ArrayList<Member>();
    long bytes = 0;
    for (int at = endOf(known); at < count && bytes < BufferWork.STEP_BYTES; at++) {
      RowState arrival = rows.arrivals().get(at);
      bytes += arrival.lineLength();
      BufferWork.needs(2 * bytes);
      byte[] id = rows.idOf(arrival);
      fresh.add(new Member(ShardHash.shard(id, spec.shards()), id, at));
    }
    int stay = known.size();
    int size = fresh.size();
    for (; stay > 0 && takesIn(known.get(stay - 1), size, bytes); stay--) {
      size += known.get(stay - 1).order.size();
      bytes += known.get(stay - 1).lineBytes;
    }
    BufferWork.needs((long) MEMBER_BYTES * size);
    List<BufferRun> merged = known.subList(stay, known.size());
    var members = new ArrayList<Member>(size);
    merged.forEach(run -> run.addMembers(members));
    members.addAll(fresh);
    members.sort(null);
    var all = new ArrayList<>(known.subList(0, stay));
    all.add(new BufferRun(this, endOf(all), members, bytes));
    if (runs.compareAndSet(known, List.copyOf(all))) {
      merged.forEach(BufferRun::retire);
    }
  }

  private static boolean takesIn(BufferRun run, int rows, long bytes) {
    return run.order.size() < Math.max(FEWEST_ROWS, RATIO * rows)
        && run.order.size() + rows <= RunOrder.MOST_ROWS
        && run.lineBytes + bytes <= MOST_BYTES;
  }
}
