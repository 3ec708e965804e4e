package dev.tidemark.model;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Some entries of a tail, packed as a piece of {@link Segment.Origin#LINES}. That is how they get
 * into a checkpoint, a draft or a job at once, with no worker's help. Only workers read one.
 *
 * <p>Its one object is in the log, so this layout is part of the log's format.
 */
public final class TailCut {
  private static final int ENTRY_BYTES = 4 * Long.BYTES + Integer.BYTES;
  private static final int LINES_BYTES = 6 * Integer.BYTES;

  /** Added to the shard of lines with {@link ShardLines#unlimitedRows}, from format 7 on. */
  private static final int UNLIMITED_ROWS = 1 << 30;

  private TailCut() {}

  /** There must be at least one entry. */
  public static Piece of(long collectionId, long segmentId, List<TailEntry> entries) {
    List<ShardLines> all = entries.stream().flatMap(entry -> entry.lines().stream()).toList();
    var out =
        ByteBuffer.allocate(
            entries.size() * ENTRY_BYTES
                + all.stream().mapToInt(lines -> LINES_BYTES + lines.bytes().length).sum());
    entries.forEach(entry -> write(entry, out));
    long last = entries.getLast().change();
    var name =
        new FileName(collectionId, 0, "tail%xto%x".formatted(entries.getFirst().change(), last));
    var content =
        new Content(
            all.stream()
                .mapToInt(ShardLines::shard)
                .distinct()
                .mapToObj(ShardSet::of)
                .reduce(ShardSet.EMPTY, ShardSet::union),
            all.stream().mapToInt(ShardLines::rows).sum(),
            all.stream().mapToInt(ShardLines::deletes).sum(),
            new StoredObject(
                name.toString(), 0, out.capacity(), StoredObject.checksum(out.flip()), out.array()),
            List.of(),
            all.stream().mapToInt(ShardLines::edits).sum(),
            true,
            List.of(),
            null);
    return Piece.whole(new Segment(segmentId, last, Segment.Origin.LINES, content));
  }

  /** The entries in a piece of this kind. */
  public static List<TailEntry> entries(Segment cut) {
    return entries(ByteBuffer.wrap(Objects.requireNonNull(cut.content().rows().logged())));
  }

  private static void write(TailEntry entry, ByteBuffer out) {
    out.putLong(entry.change()).putLong(entry.age()).putLong(entry.stretch());
    out.putLong(entry.patchCharge()).putInt(entry.lines().size());
    for (ShardLines lines : entry.lines()) {
      out.putInt(lines.bytes().length).put(lines.bytes());
      out.putInt(lines.shard() | (lines.unlimitedRows() ? UNLIMITED_ROWS : 0));
      out.putInt(lines.rows())
          .putInt(lines.deletes())
          .putInt(lines.edits())
          .putInt(lines.patches());
    }
  }

  /** The entries in the object of such a piece. */
  public static List<TailEntry> entries(ByteBuffer object) {
    ByteBuffer in = object.duplicate();
    var entries = new ArrayList<TailEntry>();
    while (in.hasRemaining()) {
      entries.add(
          new TailEntry(in.getLong(), in.getLong(), in.getLong(), in.getLong(), readLines(in)));
    }
    return entries;
  }

  private static List<ShardLines> readLines(ByteBuffer in) {
    var lines = new ShardLines[in.getInt()];
    for (int at = 0; at < lines.length; at++) {
      var bytes = new byte[in.getInt()];
      in.get(bytes);
      int shard = in.getInt();
      lines[at] =
          new ShardLines(
              shard & ~UNLIMITED_ROWS,
              bytes,
              in.getInt(),
              in.getInt(),
              in.getInt(),
              in.getInt(),
              0,
              (shard & UNLIMITED_ROWS) != 0);
    }
    return List.of(lines);
  }
}
