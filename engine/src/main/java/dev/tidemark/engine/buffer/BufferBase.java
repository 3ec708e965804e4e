package dev.tidemark.engine.buffer;

import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.PatchedSegment;
import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.RowTable;
import dev.tidemark.engine.history.IdWalk;
import dev.tidemark.engine.history.RowHistory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The slice beneath a buffer, as the writer needs it when it first meets an id. */
public final class BufferBase {
  /**
   * One of the segments that the slice searches.
   *
   * @param patched the same rows with what the slice's patches have made of them
   */
  public record Segment(PieceRows stored, RowTable patched, BitSet dead) {}

  /** An id, and what its writes in the base have come to. */
  record Found(BufferedId id, RowHistory history) {}

  private final List<Segment> segments;
  private final List<PieceRows> stored;
  private final Map<Long, Integer> placeOfPiece = new HashMap<>();

  public BufferBase(List<Segment> segments) {
    this.segments = segments;
    stored = segments.stream().map(Segment::stored).toList();
    stored.forEach(rows -> placeOfPiece.put(rows.piece().id(), placeOfPiece.size()));
  }

  int size() {
    return segments.size();
  }

  long newestSeal() {
    return stored.stream().mapToLong(PieceRows::newestSeal).max().orElse(0);
  }

  /** The history comes from stored writes alone, since only they have every row's revision. */
  Found find(int shard, byte[] id, RowParser parser) {
    int segment = BufferedId.NONE;
    int row = BufferedId.NONE;
    var writes = new ArrayList<IdWalk.Entry>(2);
    for (IdWalk.Entry entry : IdWalk.entriesOf(shard, id, stored)) {
      int place = Objects.requireNonNull(placeOfPiece.get(entry.rows().piece().id()));
      if (!segments.get(place).dead.get(entry.row())) {
        segment = place;
        row = entry.row();
      }
      if (!PatchedSegment.is(entry.rows().piece())) {
        writes.add(entry);
      }
    }
    return new Found(new BufferedId(id, shard, segment, row), new RowHistory(writes, parser));
  }

  /** The values of an id's live row, which it must have. */
  RowFields fieldsOf(BufferedId id, RowParser parser) {
    return segments.get(id.segment).patched.fields(id.row, parser);
  }
}
