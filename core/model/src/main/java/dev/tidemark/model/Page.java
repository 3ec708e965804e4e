package dev.tidemark.model;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Some entries of a write log, one after another in one array. Nothing that it has ever changes, so
 * any thread may read the entries that it knows of while another adds more.
 *
 * <p>A leader applies each write twice, to the planner's catalog and to the committed one, and
 * would have every line twice on its heap. So a log that finds its next entry already in place
 * shares it, and pages are interned by their first entry ({@code WriteLogTest}).
 */
final class Page {
  /** The most that one holds, unless it has a single entry. */
  static final int BYTES = 32 << 10;

  private static final Map<Page, WeakReference<Page>> INTERNED = new WeakHashMap<>();

  // A longer array replaces each of these before an entry goes beyond it.
  private volatile byte[] bytes;
  private volatile int[] ends;

  /** How many entries any log has added. Guarded by this. */
  private int taken;

  private final int hash;

  private Page(byte[] bytes, int[] ends, int taken) {
    this.bytes = bytes;
    this.ends = ends;
    this.taken = taken;
    hash = slice(0, 1).hashCode();
  }

  /** One that begins with this entry. It may have {@code spareBytes} ready for more. */
  static Page beginningWith(ByteBuffer entry, long spareBytes) {
    int length = entry.remaining();
    var bytes = new byte[Math.max(length, (int) Math.min(BYTES, length + spareBytes))];
    entry.get(entry.position(), bytes, 0, length);
    var page = new Page(bytes, new int[] {length}, 1);
    synchronized (INTERNED) {
      WeakReference<Page> known = INTERNED.get(page);
      Page same = known == null ? null : known.get();
      if (same != null) {
        return same;
      }
      INTERNED.put(page, new WeakReference<>(page));
      return page;
    }
  }

  /** A page that has this one's first {@code count} entries, and then {@code entry}. */
  synchronized Page with(int count, ByteBuffer entry) {
    if (count < taken) {
      return slice(count, count + 1).equals(entry)
          ? this
          : new Page(Arrays.copyOf(bytes, end(count)), Arrays.copyOf(ends, count), count)
              .with(count, entry);
    }
    int start = end(count);
    int end = start + entry.remaining();
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, Math.min(BYTES, end + end / 4)));
    }
    if (count == ends.length) {
      ends = Arrays.copyOf(ends, 2 * count);
    }
    entry.get(entry.position(), bytes, start, entry.remaining());
    ends[taken++] = end;
    return this;
  }

  /** Gives back its spare room, if that is worth a copy. */
  synchronized void shrink() {
    if (end(taken) < bytes.length - bytes.length / 16) {
      bytes = Arrays.copyOf(bytes, end(taken));
    }
  }

  /** The length of its first {@code count} entries. */
  int end(int count) {
    return count == 0 ? 0 : ends[count - 1];
  }

  /** The bytes of the entries from one index up to another. */
  ByteBuffer slice(int from, int to) {
    int start = end(from);
    return ByteBuffer.wrap(bytes, start, end(to) - start);
  }

  TailEntry entry(int index) {
    return EntryBytes.decode(slice(index, index + 1));
  }

  long change(int index) {
    return ByteBuffer.wrap(bytes).getLong(end(index));
  }

  /** How many of its first {@code count} entries have a number up to {@code change}. */
  int countThrough(int count, long change) {
    // Nearly every question is about the newest few, so it strides back from the end.
    int high = count;
    int low = high;
    for (int stride = 1; low > 0 && change(low - 1) > change; stride *= 2) {
      high = low - 1;
      low = Math.max(0, low - stride);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (change(middle) <= change) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Whether both begin with the same entry. */
  @Override
  public boolean equals(Object other) {
    return other instanceof Page that && slice(0, 1).equals(that.slice(0, 1));
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
