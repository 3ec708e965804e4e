package dev.tidemark.engine;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.Version;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes, opens and searches objects. All processes of a cluster use the same one. It is safe to
 * share between threads. To build segments, use a {@link SegmentBuilder}.
 *
 * <p>An object that is not what it is said to be gives an {@link InvalidObjectException}.
 */
public interface Engine {
  /** The system property that names the engine of {@link #configured}. */
  String PROPERTY = "tidemark.engine";

  /** The engine that {@link #PROPERTY} names, or else the built-in one. */
  static Engine configured() {
    return named(System.getProperty(PROPERTY, "lucene"));
  }

  /** Finds an engine on the class path with {@link ServiceLoader}. */
  static Engine named(String name) {
    for (Engine engine : ServiceLoader.load(Engine.class)) {
      if (engine.name().equals(name)) {
        return engine;
      }
    }
    throw new IllegalArgumentException("no engine named " + name + " is on the class path");
  }

  String name();

  /**
   * Refuses a collection of another engine. To this one its objects would look damaged, and would
   * be replaced.
   */
  default void requireFor(CollectionSpec spec) {
    spec.requireBuiltIn();
    if (spec.engine() != null && !spec.engine().equals(name())) {
      throw new TidemarkException(
          ErrorCode.UNAVAILABLE,
          "collection %s needs the engine %s, and this process has %s; start it with -D%s=%s"
              .formatted(spec.name(), spec.engine(), name(), PROPERTY, spec.engine()));
    }
  }

  /**
   * A rows object. The same rows always give the same bytes.
   *
   * @param rows in {@link SealedRow#ORDER}, with no id twice
   */
  byte[] writeRows(CollectionSpec spec, List<SealedRow> rows);

  /** The same bytes, which may be in {@code scratch} and not on the heap. */
  default ByteBuffer writeRows(CollectionSpec spec, List<SealedRow> rows, Scratch scratch) {
    return ByteBuffer.wrap(writeRows(spec, rows));
  }

  /** The same engine for compactions, which may choose a format that suits merged rows. */
  default Engine forRewrites() {
    return this;
  }

  /**
   * Whether it builds in the {@link Scratch} that it is given. If not, a worker's segments stay
   * under a thirty-second of its heap.
   */
  default boolean buildsOnDisk() {
    return false;
  }

  /** Checks that a rows object from outside is one that {@link #writeRows} could have given. */
  default void checkRows(CollectionSpec spec, ByteBuffer object, List<SealedRow> rows) {
    InvalidObjectException.require(
        ByteBuffer.wrap(writeRows(spec, rows)).equals(object),
        "a rows object is not laid out as its rows require");
  }

  /**
   * Whether it stores each row's {@link SealedRow#mark} and {@link SealedRow#steps}, and gives
   * {@link LiveRows} a {@link Patcher}. If not, patches and revisions are refused.
   */
  default boolean takesEdits() {
    return false;
  }

  /**
   * Whether its slices give a {@link Slice#newBuffer}. If not, a node builds small segments of the
   * small writes that wait for a flush.
   */
  default boolean hasWriteBuffer() {
    return false;
  }

  /** Reads a rows object in place. */
  RowTable readRows(CollectionSpec spec, ByteBuffer object);

  /** The same for a job that may want only ids, or only some fields. */
  default RowTable readRows(CollectionSpec spec, ObjectParts object) {
    return readRows(spec, object.read(0, object.length()));
  }

  /**
   * An index object, given its field of each row of one rows object, or null where missing.
   *
   * @param urgent whether a writer is waiting, so that a quick build matters more than quick
   *     searches
   */
  byte[] writeIndex(IndexLabel label, List<@Nullable Object> values, boolean urgent);

  /**
   * Does as much of an urgent {@link #writeIndex} as it can while the rows object is still being
   * written. The result takes the whole label, and finishes the index.
   *
   * @param early the label, without the length and checksum of the rows
   */
  default Function<IndexLabel, byte[]> beginIndex(IndexLabel early, List<@Nullable Object> values) {
    return label -> writeIndex(label, values, true);
  }

  /** As {@link #writeIndex}, for a rows object that an earlier release may have written. */
  default ByteBuffer rewriteIndex(
      IndexLabel label, RowTable rows, List<@Nullable Object> values, Scratch scratch) {
    return ByteBuffer.wrap(writeIndex(label, values, false));
  }

  /**
   * The object of a {@link Content#isSummary summary} of these segments. Only a collection that
   * {@link CollectionSpec#wantsSummary wants one} is given one, or has one among its pieces.
   */
  default byte[] writeSummary(CollectionSpec spec, List<Content> segments, ObjectSource source)
      throws IOException {
    throw new UnsupportedOperationException("the engine " + name() + " makes no summaries");
  }

  /** Fetches the indexes of one field that a compaction's inputs have with the wanted settings. */
  interface EarlierIndexes {
    EarlierIndexes NONE = _ -> Map.of();

    /** Leaves out each table whose segment has no such index, or whose index cannot be read. */
    Map<RowTable, ByteBuffer> of(List<RowTable> tables);
  }

  /**
   * As {@link #beginIndex}, for rows that come from other segments. It may take what it can from
   * their indexes, and gives the same bytes as {@link #writeIndex}.
   */
  default Function<IndexLabel, ByteBuffer> mergeIndex(
      IndexLabel early,
      List<@Nullable Object> values,
      boolean urgent,
      EarlierIndexes earlier,
      Scratch scratch) {
    return label -> ByteBuffer.wrap(writeIndex(label, values, urgent));
  }

  /**
   * What each row would add to an index of {@code share} of an index's rows, or null if that goes
   * by the size of its value. A patch is given room by it.
   */
  default float @Nullable [] bytesByRow(IndexLabel label, ByteBuffer index, double share) {
    return null;
  }

  /** Checks that an index object from outside is one that {@link #writeIndex} could have given. */
  void checkIndex(IndexLabel label, ByteBuffer object, List<@Nullable Object> values);

  /**
   * Opens an object in a buffer, on the heap or outside it, and checks its length and checksum. The
   * caller keeps the bytes as they are until it has closed the result. They are part of the
   * object's charge, so read them in place.
   */
  OpenObject open(ByteBuffer bytes, StoredObject object) throws IOException;

  /**
   * Joins open objects into the views of {@code shards}. The slice owns none of them: the caller
   * keeps them open for as long as it is searched, and there is nothing to close.
   *
   * @param pieces cut down to {@code shards}, as by {@link Version#piecesOf}
   * @param objects gives each object of the pieces, as {@link #open} returned it
   * @param previous any other slice of this collection that shares pieces with this one, so that
   *     only the difference is worked out. Its objects may be closed already.
   */
  Slice slice(
      CollectionSpec spec,
      ShardSet shards,
      List<Piece> pieces,
      Function<StoredObject, OpenObject> objects,
      @Nullable Slice previous);

  /** The same, for an engine that {@link #takesEdits}: {@code patched} holds the rows it builds. */
  default Slice slice(
      CollectionSpec spec,
      ShardSet shards,
      List<Piece> pieces,
      Function<StoredObject, OpenObject> objects,
      @Nullable Slice previous,
      PatchStore patched) {
    return slice(spec, shards, pieces, objects, previous);
  }

  /**
   * Whether {@link #part} takes any of a slice's pieces. If not, it is given them all, so a page of
   * a pinned cursor needs room for its whole version.
   */
  default boolean searchesInParts() {
    return false;
  }

  /**
   * Joins some pieces of an earlier slice again, whose patched segments may be among them.
   *
   * @param dead gives what that slice's {@link LiveRows#dead} gave
   */
  default Searchable part(
      CollectionSpec spec,
      ShardSet shards,
      List<Piece> pieces,
      Function<StoredObject, OpenObject> objects,
      LongFunction<BitSet> dead) {
    return slice(
        spec,
        shards,
        pieces.stream().filter(piece -> !PatchedSegment.is(piece)).toList(),
        objects,
        null);
  }
}
