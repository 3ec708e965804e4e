package dev.tidemark.engine.flat;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.PatchedSegment;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.engine.buffer.BufferedRows;
import dev.tidemark.engine.buffer.StateList;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Some neighbours among a buffer's arrivals, with the readers of a segment. Its rows are numbered
 * as a segment's are, but one id may have several, of which at most one is live. Their values stay
 * in their lines, and each column or index is made when a search first reads it.
 */
final class BufferRun extends ChangedSegment {
  /** A row on its way into a run. */
  @SuppressWarnings("ArrayRecordComponent")
  record Member(int shard, byte[] id, int arrival) implements Comparable<Member> {
    @Override
    public int compareTo(Member other) {
      return shard != other.shard ? shard - other.shard : Arrays.compareUnsigned(id, other.id);
    }
  }

  final RunOrder order;

  /** The length of its lines. */
  final long lineBytes;

  private final CollectionSpec spec;
  private final OpenSegment segment;

  /** Owns the pieces of all runs. */
  private final BufferReaders.Owner pieces;

  /** {@code members} are in order, and are the arrivals from {@code first} on. */
  BufferRun(BufferRuns all, int first, List<Member> members, long lineBytes) {
    super(all.rows, all.readers, all.rows.changesOfArrivals(), firstChange(all.rows, first));
    this.lineBytes = lineBytes;
    spec = all.spec;
    pieces = all.pieces;
    order = new RunOrder(first, first + members.size(), row -> members.get(row).arrival);
    segment = open(members);
  }

  private static int firstChange(BufferedRows rows, int arrival) {
    StateList changes = rows.changesOfArrivals();
    return changes.countThrough(rows.arrivals().get(arrival).change() - 1);
  }

  private OpenSegment open(List<Member> members) {
    var starts = new int[spec.shards() + 1];
    ShardSet shards = ShardSet.EMPTY;
    var ids = new ArrayList<byte[]>(members.size());
    for (Member member : members) {
      shards = starts[member.shard + 1]++ == 0 ? shards.union(ShardSet.of(member.shard)) : shards;
      ids.add(member.id);
    }
    for (int shard = 1; shard < starts.length; shard++) {
      starts[shard] += starts[shard - 1];
    }
    SpillOutput out = Scratch.HEAP.newOutput();
    Strings.write(out, ids);
    out.writeLong(0); // The last string is read as whole words too.
    ByteBuffer bytes = out.finish();
    // Searches know a segment by its piece, which names no more here than the ids.
    long id = PatchedSegment.newId();
    var described =
        new BuiltSegment(shards, ids.size(), 0, 0, false, List.of(), 0, null, bytes, List.of());
    var named =
        new Segment(
            id, 0, Segment.Origin.COMPACT, described.at(PatchedSegment.fileOf(spec, id), 0));
    return new OpenSegment(spec, Piece.whole(named), new RowsObject(spec, starts, bytes, this));
  }

  /** Adds its rows in order. */
  void addMembers(List<Member> to) {
    RowsObject rows = segment.rows;
    for (int row = 0, shard = 0; row < order.size(); row++) {
      while (rows.start(shard + 1) <= row) {
        shard++;
      }
      to.add(new Member(shard, rows.id(row), order.arrivalOf(row)));
    }
  }

  @Override
  OpenSegment segment() {
    return segment;
  }

  @Override
  BitSet deadAtFirst() {
    return new BitSet(0);
  }

  @Override
  int rowOf(int home) {
    return order.rowOf(home);
  }

  @Override
  RowFields fieldsOf(int row, long length) {
    return buffer.fieldsOfArrival(order.arrivalOf(row), length);
  }

  /** The rows that arrived after a length are dead at it. */
  @Override
  AtLength at(long length) {
    int count = changesThrough(length);
    BitSet dead = deadAfter(count);
    int arrived = buffer.arrivals().countThrough(length);
    dead = arrived < order.to ? copy(dead) : dead;
    for (; arrived < order.to; arrived++) {
      dead.set(order.rowOf(arrived));
    }
    return new AtLength(count, segment.under(new Changes(length, count)), dead);
  }

  Column column(int place) {
    return new RunColumn(
            buffer, readers, new BufferReaders.Key(pieces, BufferReaders.Kind.COLUMN, place))
        .of(order);
  }

  /** By the definition's settings. */
  RunVectors.Indexed vectors(int place) {
    Field field = spec.fields().get(place);
    var key = new BufferReaders.Key(pieces, BufferReaders.Kind.VECTORS, place);
    return new RunVectors(buffer, readers, key, field, settingsOf(place)).of(order);
  }

  @Override
  TermIndex termsOf(int place) {
    var key = new BufferReaders.Key(pieces, BufferReaders.Kind.TERMS, place);
    return new RunTerms(buffer, readers, key, analysisOf(place)).of(order);
  }
}
