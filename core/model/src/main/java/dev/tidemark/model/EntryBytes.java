package dev.tidemark.model;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A {@link TailEntry} as it lies in a {@link Page}: its change in eight bytes, and all else in
 * variable-length numbers. Page files hold these bytes, so this layout is part of the snapshots'
 * format.
 */
final class EntryBytes {
  private static final int MOST_ENTRY_BYTES = Long.BYTES + 3 * 10 + 5;
  private static final int MOST_LINES_BYTES = 6 * 5 + 10 + 1;

  private EntryBytes() {}

  static ByteBuffer encode(TailEntry entry) {
    int most = MOST_ENTRY_BYTES;
    for (ShardLines lines : entry.lines()) {
      most += MOST_LINES_BYTES + lines.bytes().length;
    }
    ByteBuffer out = ByteBuffer.allocate(most).putLong(entry.change());
    putLong(out, entry.age());
    putLong(out, entry.change() - entry.stretch());
    putLong(out, entry.patchCharge());
    putInt(out, entry.lines().size());
    for (ShardLines lines : entry.lines()) {
      putInt(out, lines.bytes().length);
      out.put(lines.bytes());
      putInt(out, lines.shard());
      putInt(out, lines.rows());
      putInt(out, lines.deletes());
      putInt(out, lines.edits());
      putInt(out, lines.patches());
      putLong(out, lines.charge());
      out.put((byte) (lines.unlimitedRows() ? 1 : 0));
    }
    return out.flip();
  }

  /** Takes one entry off {@code in}. */
  static TailEntry decode(ByteBuffer in) {
    long change = in.getLong();
    return new TailEntry(change, getLong(in), change - getLong(in), getLong(in), decodeAll(in));
  }

  private static List<ShardLines> decodeAll(ByteBuffer in) {
    int count = getInt(in);
    if (count == 1) {
      return List.of(decodeLines(in));
    }
    var all = new ShardLines[count];
    for (int at = 0; at < count; at++) {
      all[at] = decodeLines(in);
    }
    return List.of(all);
  }

  private static ShardLines decodeLines(ByteBuffer in) {
    var bytes = new byte[getInt(in)];
    in.get(bytes);
    return new ShardLines(
        getInt(in),
        bytes,
        getInt(in),
        getInt(in),
        getInt(in),
        getInt(in),
        getLong(in),
        in.get() != 0);
  }

  private static void putInt(ByteBuffer out, int value) {
    putLong(out, Integer.toUnsignedLong(value));
  }

  private static void putLong(ByteBuffer out, long value) {
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }

  private static int getInt(ByteBuffer in) {
    return (int) getLong(in);
  }

  private static long getLong(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
