package dev.tidemark.engine.buffer;

import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.PatchedSegment;
import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.RowTable;
import dev.tidemark.engine.history.IdWalk;
import dev.tidemark.engine.history.RowHistory;
import java.util.BitSet;
import java.util.List;

/** The slice beneath a buffer. It numbers the rows of all its segments, one after another. */
public final class BufferBase {
  /** What {@link #find} gives for an id that has no live row. */
  static final int ABSENT = -1;

  /**
   * One of the segments that the slice searches.
   *
   * @param patched the same rows with what the slice's patches have made of them
   * @param takesTextLayers whether a row stays in it when a text is patched
   */
  public record Segment(PieceRows stored, RowTable patched, BitSet dead, boolean takesTextLayers) {}

  private final List<Segment> segments;

  /** Only these have every row's revision. */
  private final List<PieceRows> written;

  /** The number of each segment's first row, and then how many there are. */
  private final int[] firstRows;

  public BufferBase(List<Segment> segments) {
    this.segments = List.copyOf(segments);
    written =
        segments.stream()
            .map(Segment::stored)
            .filter(it -> !PatchedSegment.is(it.piece()))
            .toList();
    firstRows = new int[segments.size() + 1];
    for (int at = 0; at < segments.size(); at++) {
      firstRows[at + 1] = Math.addExact(firstRows[at], segments.get(at).patched.size());
    }
  }

  int size() {
    return segments.size();
  }

  /** The number of a segment's first row. */
  public int firstRowOf(int segment) {
    return firstRows[segment];
  }

  int segmentOf(int number) {
    int segment = 0;
    while (firstRows[segment + 1] <= number) {
      segment++;
    }
    return segment;
  }

  boolean takesTextLayers(int number) {
    return segments.get(segmentOf(number)).takesTextLayers;
  }

  long newestSeal() {
    return segments.stream().mapToLong(it -> it.stored.newestSeal()).max().orElse(0);
  }

  /** The number of an id's live row, or {@link #ABSENT}. */
  int find(int shard, byte[] id) {
    for (int at = 0; at < segments.size(); at++) {
      Segment segment = segments.get(at);
      int row =
          segment.stored.piece().shards().contains(shard) ? segment.patched.find(shard, id) : -1;
      if (row >= 0 && !segment.dead.get(row)) {
        return firstRows[at] + row;
      }
    }
    return ABSENT;
  }

  /** The settled mark that an id's writes have come to. */
  RowMark markOf(int shard, byte[] id, RowParser parser) {
    return new RowHistory(IdWalk.entriesOf(shard, id, written), parser).settled(0);
  }

  /** The values of a live row. */
  RowFields fieldsOf(int number, RowParser parser) {
    int segment = segmentOf(number);
    return segments.get(segment).patched.fields(number - firstRows[segment], parser);
  }
}
