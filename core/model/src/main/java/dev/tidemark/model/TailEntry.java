package dev.tidemark.model;

import java.util.ArrayList;
import java.util.List;

/**
 * One small write in its collection's <em>tail</em>: the writes that are in the log as rows, and in
 * no segment yet.
 *
 * @param change its number, which is also the seal number of its rows
 * @param age the {@link BuildRules#age} at which it was saved
 * @param stretch the same in two entries only if no seal came between them. A row's earlier write
 *     may be forgotten for a later one only within a stretch, since an edit in that seal needs it.
 * @param patchCharge 0, except in what 0.6.0 saved. It is read only by the checksums that name that
 *     release's {@link TailCut}s.
 */
public record TailEntry(
    long change, long age, long stretch, long patchCharge, List<ShardLines> lines) {
  /** What a copy holds for an entry beside its {@link ShardLines}. */
  private static final int ENTRY_BYTES = 120;

  /** The heap of the objects around one shard's lines. */
  private static final int HEADER_BYTES = 128;

  /** What it takes in a heap as it is. */
  public long heapBytes() {
    long bytes = 0;
    for (ShardLines each : lines) {
      bytes += HEADER_BYTES + each.bytes().length;
    }
    return bytes;
  }

  /** What a copy of some shards holds for it. */
  public long chargeOf(ShardSet shards) {
    long charge = 0;
    for (ShardLines each : lines) {
      charge += shards.contains(each.shard()) ? each.charge() : 0;
    }
    return charge == 0 ? 0 : ENTRY_BYTES + charge;
  }

  /** The same for a whole copy. */
  public long charge() {
    long charge = ENTRY_BYTES;
    for (ShardLines each : lines) {
      charge += each.charge();
    }
    return charge;
  }

  /** The sum of some shards' {@link ShardLines#patches}. */
  public int patchesOf(ShardSet shards) {
    int patches = 0;
    for (ShardLines each : lines) {
      patches += shards.contains(each.shard()) ? each.patches() : 0;
    }
    return patches;
  }

  public int rows() {
    int rows = 0;
    for (ShardLines each : lines) {
      rows += each.rows();
    }
    return rows;
  }

  public boolean hasEdits() {
    for (ShardLines each : lines) {
      if (each.edits() > 0) {
        return true;
      }
    }
    return false;
  }

  /** What {@code shards} read of some entries. Those with no lines for them are left out. */
  public static List<TailEntry> cutTo(ShardSet shards, List<TailEntry> entries) {
    var result = new ArrayList<TailEntry>(entries.size());
    for (TailEntry entry : entries) {
      int read = 0;
      for (ShardLines each : entry.lines) {
        read += shards.contains(each.shard()) ? 1 : 0;
      }
      if (read == entry.lines.size()) {
        result.add(entry);
      } else if (read > 0) {
        List<ShardLines> some =
            entry.lines.stream().filter(each -> shards.contains(each.shard())).toList();
        result.add(new TailEntry(entry.change, entry.age, entry.stretch, entry.patchCharge, some));
      }
    }
    return result;
  }

  /** The same lines as another change. */
  public TailEntry numbered(long other) {
    return new TailEntry(other, age, stretch, patchCharge, lines);
  }

  /** As many of the first entries as fit so many bytes of heap, and at least one. */
  public static List<TailEntry> firstOf(List<TailEntry> entries, long bytes) {
    int count = 1;
    for (long left = bytes - entries.getFirst().heapBytes();
        count < entries.size() && left >= entries.get(count).heapBytes(); ) {
      left -= entries.get(count++).heapBytes();
    }
    return entries.subList(0, count);
  }

  /** How many of some entries, which are in order, have a number up to {@code change}. */
  public static int countThrough(List<TailEntry> entries, long change) {
    int low = 0;
    int high = entries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries.get(middle).change() <= change) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
