package dev.tidemark.core.keeper;

import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * All the tail entries that some shards have above {@link #after}, up to {@link #received}. It
 * keeps them as they came, so the buffers share their bytes.
 */
final class EntryRun {
  /** Over the entries up to one. Only their differences mean anything. */
  private record Sums(long charges, long lineBytes) {}

  final ShardSet shards;
  long after;
  long received;

  /** How far it has found room, and so may be read. */
  long held;

  private final List<TailEntry> entries = new ArrayList<>();

  /** Before the first entry, and after each. */
  private final List<Sums> sums = new ArrayList<>(List.of(new Sums(0, 0)));

  EntryRun(ShardSet shards, long after) {
    this.shards = shards;
    this.after = after;
    received = after;
    held = after;
  }

  void add(List<TailEntry> later, long through) {
    for (TailEntry entry : later) {
      Sums before = sums.getLast();
      entries.add(entry);
      sums.add(new Sums(before.charges + entry.charge(), before.lineBytes + entry.heapBytes()));
    }
    received = through;
  }

  boolean serves(PinnedSnapshot<?> base) {
    return shards.containsAll(base.id().shards()) && after <= base.version.tail().flushed();
  }

  /** A copy, which any thread may read. */
  List<TailEntry> between(long above, long through) {
    return List.copyOf(
        entries.subList(countThrough(above), countThrough(Math.max(above, through))));
  }

  /** What its entries up to a change take, if those above {@code bufferedAfter} are buffered. */
  long chargeThrough(long change, long bufferedAfter) {
    Sums all = sums.get(countThrough(change));
    Sums unbuffered = sums.get(countThrough(Math.min(change, bufferedAfter)));
    return (unbuffered.lineBytes - sums.getFirst().lineBytes) + (all.charges - unbuffered.charges);
  }

  void discardAfter(long length) {
    if (received > length) {
      entries.subList(countThrough(length), entries.size()).clear();
      sums.subList(entries.size() + 1, sums.size()).clear();
      received = Math.max(after, length);
      held = Math.min(held, received);
    }
  }

  void trimThrough(long change) {
    if (Math.min(change, received) > after) {
      int gone = countThrough(change);
      entries.subList(0, gone).clear();
      sums.subList(0, gone).clear();
      after = Math.min(change, received);
      held = Math.max(held, after);
    }
  }

  /** Ends at {@code end}, and returns a run of what it had above {@code restAfter}. */
  EntryRun split(long end, long restAfter) {
    var rest = new EntryRun(shards, restAfter);
    rest.add(between(restAfter, received), received);
    rest.held = Math.max(held, restAfter);
    discardAfter(end);
    return rest;
  }

  private int countThrough(long change) {
    if (change <= after) {
      return 0;
    }
    return change >= received ? entries.size() : TailEntry.countThrough(entries, change);
  }
}
