package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.WriteLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tail entries that a node has of one collection, charged to its budget. They are in one run,
 * unless the node's shards have just changed: slices then read the old run until the new has caught
 * up. An old base that is still pinned has a run of its own too.
 */
final class HeldEntries {
  /** All that some shards have above {@code after}, up to {@code received}. */
  private static final class Run {
    final ShardSet shards;
    WriteLog entries = WriteLog.empty();
    long after;
    long received;

    /** How far it has found room, and so may be read. */
    long held;

    long charged;

    Run(ShardSet shards, long after) {
      this.shards = shards;
      this.after = after;
      received = after;
      held = after;
    }

    /** Ends at {@code end}, and returns a run of what it had above {@code restAfter}. */
    Run split(long end, long restAfter) {
      var rest = new Run(shards, restAfter);
      rest.entries = entries.trim(restAfter);
      rest.received = received;
      rest.held = Math.max(held, restAfter);
      entries = entries.freeze(end);
      received = end;
      held = Math.min(held, end);
      rest.charged = Math.max(0, charged - entries.heapBytes());
      charged -= rest.charged;
      return rest;
    }

    boolean serves(PinnedSnapshot<?> base) {
      return shards.containsAll(base.id().shards()) && after <= base.version.tail().flushed();
    }
  }

  private final ResidentLedger ledger;

  /** The last is the one that grows. */
  private final List<Run> runs = new ArrayList<>(0);

  /** What the entries take that every base but the superseded ones has in its segments. */
  private long pinned;

  HeldEntries(ResidentLedger ledger) {
    this.ledger = ledger;
  }

  void add(ShardSet shards, TailNews.Entries news) {
    if (runs.isEmpty()
        || !runs.getLast().shards.equals(shards)
        || runs.getLast().received != news.after()) {
      runs.add(new Run(shards, news.after()));
    }
    Run run = runs.getLast();
    run.entries = run.entries.appendAll(news.entries());
    run.received = news.through();
  }

  void discardAfter(long length) {
    runs.forEach(
        run -> {
          if (run.received > length) {
            run.entries = run.entries.freeze(length);
            run.received = Math.max(run.after, length);
            run.held = Math.min(run.held, run.received);
          }
        });
  }

  /** Lets go of all that none of these slices can be asked for. */
  void keepFor(Collection<? extends PinnedSnapshot<?>> bases) {
    for (int at = runs.size() - 1; at >= 0; at--) {
      Run run = runs.get(at);
      boolean last = at == runs.size() - 1;
      long needed = Long.MAX_VALUE;
      for (PinnedSnapshot<?> base : bases) {
        if (last || runFor(base) == run) {
          needed = Math.min(needed, base.version.tail().flushed());
        }
      }
      if (!last && needed >= run.received) {
        ledger.releaseLines(runs.remove(at).charged);
      } else if (needed > run.after && !bases.isEmpty()) {
        run.after = Math.min(needed, run.received);
        run.held = Math.max(run.held, run.after);
        run.entries = run.entries.trim(run.after);
      }
    }
    if (bases.size() > 1 && !runs.isEmpty()) {
      dropBetween(bases);
    }
    long flushed = Long.MAX_VALUE;
    for (PinnedSnapshot<?> base : bases) {
      if (base.purpose != Purpose.SUPERSEDED) {
        flushed = Math.min(flushed, base.version.tail().flushed());
      }
    }
    long bytes = 0;
    for (Run run : bases.isEmpty() ? List.<Run>of() : runs) {
      bytes +=
          run.received <= flushed
              ? run.entries.heapBytes()
              : heapBytes(run.entries.read(0, flushed));
    }
    setPinned(bytes);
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
      Run run = runs.getLast();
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
    runs.forEach(run -> ledger.releaseLines(run.charged));
    runs.clear();
    setPinned(0);
  }

  /** Brings the charges up to date, as far as there is room. */
  void charge() {
    for (Run run : runs) {
      long more = run.entries.heapBytes() - run.charged;
      if (more < 0) {
        ledger.releaseLines(-more);
      }
      if (more <= 0 || ledger.tryHoldLines(more)) {
        run.charged += more;
        run.held = run.received;
      }
    }
  }

  /** Whether some found no room when they were last charged. */
  boolean awaitRoom() {
    return runs.stream().anyMatch(run -> run.held < run.received);
  }

  /** The longest tail that it has for a slice. */
  long heldFor(PinnedSnapshot<?> base) {
    Run run = runFor(base);
    return Math.max(base.version.tail().flushed(), run == null ? 0 : run.held);
  }

  /**
   * Entries that it {@link #heldFor holds for} a slice. They may have lines of other shards too.
   */
  List<TailEntry> between(PinnedSnapshot<?> base, long after, long through) {
    Run run = runFor(base);
    return run == null ? List.of() : run.entries.read(after, through);
  }

  /** What such entries take. They are nearly all of a run, so it adds up the others. */
  long heapBytes(PinnedSnapshot<?> base, long after, long through) {
    Run run = runFor(base);
    return run == null
        ? 0
        : run.entries.heapBytes()
            - heapBytes(run.entries.read(0, after))
            - heapBytes(run.entries.readAfter(through));
  }

  private static long heapBytes(List<TailEntry> entries) {
    long bytes = 0;
    for (TailEntry entry : entries) {
      bytes += entry.heapBytes();
    }
    return bytes;
  }

  private @Nullable Run runFor(PinnedSnapshot<?> base) {
    Run best = null;
    for (Run run : runs) {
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
      long readable,
      List<TailProgress.Built> built) {
    Run run = runs.isEmpty() || !runs.getLast().shards.equals(shards) ? null : runs.getLast();
    return new TailProgress(
        collection, feed, run == null ? 0 : run.after, run == null ? 0 : run.held, readable, built);
  }
}
