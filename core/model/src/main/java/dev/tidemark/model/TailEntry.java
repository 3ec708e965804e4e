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
 * @param patchCharge about what the row takes that one of its patches gives
 */
public record TailEntry(
    long change, long age, long stretch, long patchCharge, List<ShardLines> lines) {
  /** A copy keeps the lines, and builds their rows and indexes beside them. */
  public static final int CHARGE_PER_BYTE = 4;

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

  /** About what a copy usually takes for some of its lines. */
  public long chargeOf(ShardLines some) {
    return HEADER_BYTES
        + (long) CHARGE_PER_BYTE * some.bytes().length
        + some.excess()
        + patchCharge * some.patches();
  }

  /** The same for the lines of some shards. */
  public long chargeOf(ShardSet shards) {
    long charge = 0;
    for (ShardLines each : lines) {
      charge += shards.contains(each.shard()) ? chargeOf(each) : 0;
    }
    return charge;
  }

  /** The same for all its lines. */
  public long charge() {
    long charge = 0;
    for (ShardLines each : lines) {
      charge += chargeOf(each);
    }
    return charge;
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
