package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The tail entries that a node has of one collection, charged to its budget. They are in one run,
 * unless the node's shards have just changed: slices then read the old run until the new has caught
 * up. An old base that is still pinned has a run of its own too.
 *
 * <p>An entry takes its whole {@link TailEntry#charge} while any base may have it in a buffer, and
 * otherwise only its lines. It is charged once, though the next base buffers it beside current: a
 * flush that needed room for that would wait for the room which only it can free.
 */
final class HeldEntries {
  private final ResidentLedger ledger;

  /** The last is the one that grows. */
  private final List<EntryRun> runs = new ArrayList<>(0);

  private long charged;

  /** The entries above this change have room in a buffer. */
  private long bufferedAfter;

  /** The part of {@link #charged} for entries that only superseded bases have yet to flush. */
  private long pinned;

  private boolean awaitsRoom;

  HeldEntries(ResidentLedger ledger) {
    this.ledger = ledger;
  }

  void add(ShardSet shards, TailNews.Entries news) {
    if (runs.isEmpty()
        || !runs.getLast().shards.equals(shards)
        || runs.getLast().received != news.after()) {
      runs.add(new EntryRun(shards, news.after()));
    }
    runs.getLast().add(news.entries(), news.through());
  }

  void discardAfter(long length) {
    runs.forEach(run -> run.discardAfter(length));
  }

  /** Lets go of all that none of these slices can be asked for, and charges the rest. */
  void keepFor(Collection<? extends PinnedSnapshot<?>> bases) {
    for (int at = runs.size() - 1; at >= 0; at--) {
      EntryRun run = runs.get(at);
      boolean last = at == runs.size() - 1;
      long needed = Long.MAX_VALUE;
      for (PinnedSnapshot<?> base : bases) {
        if (last || runFor(base) == run) {
          needed = Math.min(needed, base.version.tail().flushed());
        }
      }
      if (!last && needed >= run.received) {
        runs.remove(at);
      } else if (!bases.isEmpty()) {
        run.trimThrough(needed);
      }
    }
    if (bases.size() > 1 && !runs.isEmpty()) {
      dropBetween(bases);
    }
    long flushed = Long.MAX_VALUE;
    long buffered = Long.MAX_VALUE;
    for (PinnedSnapshot<?> base : bases) {
      boolean superseded = base.purpose == Purpose.SUPERSEDED;
      if (!superseded) {
        flushed = Math.min(flushed, base.version.tail().flushed());
      }
      if (!superseded || base.buffer().isInUse()) {
        buffered = Math.min(buffered, base.version.tail().through());
      }
    }
    charge(buffered);
    long bytes = 0;
    for (EntryRun run : bases.isEmpty() ? List.<EntryRun>of() : runs) {
      bytes += run.chargeThrough(Math.min(flushed, run.held), bufferedAfter);
    }
    setPinned(bytes);
  }

  /** Takes the room for all that has come. If there is none, it only gives back what is spare. */
  private void charge(long wantedAfter) {
    awaitsRoom = !tryResize(run -> run.chargeThrough(run.received, wantedAfter));
    if (awaitsRoom) {
      bufferedAfter = Math.max(bufferedAfter, wantedAfter);
      tryResize(run -> run.chargeThrough(run.held, bufferedAfter));
    } else {
      bufferedAfter = wantedAfter;
      runs.forEach(run -> run.held = run.received);
    }
  }

  private boolean tryResize(ToLongFunction<EntryRun> charge) {
    long more = -charged;
    for (EntryRun run : runs) {
      more += charge.applyAsLong(run);
    }
    if (more < 0) {
      ledger.releaseLines(-more);
    } else if (more > 0 && !ledger.tryHoldLines(more)) {
      return false;
    }
    charged += more;
    return true;
  }

  private void setPinned(long bytes) {
    ledger.countPinnedLines(bytes - pinned);
    pinned = bytes;
  }

  /**
   * Lets go of what came after an old base's last length, and a later base has flushed. While a
   * dead node pinned one base, the other copy kept every later write and filled up ({@code
   * LocalTailTest}).
   */
  private void dropBetween(Collection<? extends PinnedSnapshot<?>> bases) {
    while (true) {
      EntryRun run = runs.getLast();
      long read = readThrough(run.after, bases);
      long next = Long.MAX_VALUE;
      for (PinnedSnapshot<?> base : bases) {
        long flushed = base.version.tail().flushed();
        next = flushed > read ? Math.min(next, flushed) : next;
      }
      if (next > run.received) {
        return;
      }
      runs.add(run.split(read, next));
    }
  }

  /** How far some base or other can be asked for each entry above {@code after}. */
  private static long readThrough(long after, Collection<? extends PinnedSnapshot<?>> bases) {
    long read = after;
    for (PinnedSnapshot<?> base : bases) {
      read = base.version.tail().flushed() <= read ? Math.max(read, base.lastLength) : read;
    }
    return read == after || read == Long.MAX_VALUE ? read : readThrough(read, bases);
  }

  void clear() {
    runs.clear();
    charge(bufferedAfter);
    setPinned(0);
  }

  /** Whether some found no room when they were last charged. */
  boolean awaitRoom() {
    return awaitsRoom;
  }

  /** Whether the entries that it holds for a slice are charged for a buffer too. */
  boolean hasRoomToBuffer(PinnedSnapshot<?> base) {
    return bufferedAfter <= base.version.tail().through();
  }

  /** The longest tail that it has for a slice. */
  long heldFor(PinnedSnapshot<?> base) {
    EntryRun run = runFor(base);
    return Math.max(base.version.tail().flushed(), run == null ? 0 : run.held);
  }

  /**
   * Entries that it {@link #heldFor holds for} a slice. They may have lines of other shards too.
   */
  List<TailEntry> between(PinnedSnapshot<?> base, long after, long through) {
    EntryRun run = runFor(base);
    return run == null ? List.of() : run.between(after, through);
  }

  private @Nullable EntryRun runFor(PinnedSnapshot<?> base) {
    EntryRun best = null;
    for (EntryRun run : runs) {
      best = run.serves(base) && (best == null || run.held >= best.held) ? run : best;
    }
    return best;
  }

  /** The last change that it has been told of, or 0. */
  long received() {
    return runs.isEmpty() ? 0 : runs.getLast().received;
  }

  TailProgress progress(
      String collection,
      long feed,
      ShardSet shards,
      long sent,
      long readable,
      List<TailProgress.Built> built) {
    EntryRun run = runs.isEmpty() || !runs.getLast().shards.equals(shards) ? null : runs.getLast();
    long held = run == null ? 0 : run.held;
    boolean lags = held < sent || readable < held;
    return new TailProgress(
        collection, feed, run == null ? 0 : run.after, held, readable, lags, built);
  }
}
