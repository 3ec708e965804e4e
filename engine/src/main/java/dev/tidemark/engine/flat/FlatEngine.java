package dev.tidemark.engine.flat;

import static dev.tidemark.engine.InvalidObjectException.require;
import static dev.tidemark.engine.InvalidObjectException.requireIntact;

import dev.tidemark.engine.Engine;
import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.InvalidObjectException.OtherDefinition;
import dev.tidemark.engine.ObjectParts;
import dev.tidemark.engine.ObjectSource;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.PatchStore;
import dev.tidemark.engine.RowTable;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.Searchable;
import dev.tidemark.engine.Slice;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.LayerPieces;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The built-in engine. It was released under the name {@code lucene}, and keeps it. */
public final class FlatEngine implements Engine {
  private final SearchCache cache;

  /** Whether it may write {@link RowsHeader#FORMAT_7}. */
  private final boolean listsMarks;

  public FlatEngine() {
    this(new SearchCache(), false);
  }

  FlatEngine(SearchCache cache, boolean listsMarks) {
    this.cache = cache;
    this.listsMarks = listsMarks;
  }

  @Override
  public Engine forRewrites() {
    return new FlatEngine(cache, true);
  }

  @Override
  public String name() {
    return "lucene";
  }

  @Override
  public byte[] writeRows(CollectionSpec spec, List<SealedRow> rows) {
    return SpillOutput.arrayOf(writeRows(spec, rows, Scratch.HEAP));
  }

  @Override
  public ByteBuffer writeRows(CollectionSpec spec, List<SealedRow> rows, Scratch scratch) {
    return RowsWriter.write(spec, rows, listsMarks, scratch);
  }

  /** A pipeline may also write format 2, which is the simpler to write. */
  @Override
  public void checkRows(CollectionSpec spec, ByteBuffer object, List<SealedRow> rows) {
    RowsHeader header = RowsHeader.read(object);
    if (header.fields() != spec.fields().size()) {
      throw new OtherDefinition("a rows object was built for fewer fields");
    }
    Function<Boolean, ByteBuffer> wanted =
        roomy ->
            switch (header.format()) {
              case RowsHeader.FORMAT_2 -> RowsWriter.writeFormat2(spec, rows);
              case RowsHeader.FORMAT -> RowsWriter.write(spec, rows, null, roomy, Scratch.HEAP);
              case RowsHeader.FORMAT_7 -> RowsWriter.writeFormat7(spec, rows, Scratch.HEAP);
              default ->
                  RowsWriter.write(spec, rows, StoredMarks.repeatedIn(rows), roomy, Scratch.HEAP);
            };
    require(
        Stream.of(true, false).map(wanted).anyMatch(object::equals),
        "a rows object is not laid out as its rows require");
  }

  @Override
  public boolean buildsOnDisk() {
    return true;
  }

  @Override
  public boolean takesEdits() {
    return true;
  }

  @Override
  public boolean hasWriteBuffer() {
    return true;
  }

  @Override
  public RowTable readRows(CollectionSpec spec, ByteBuffer object) {
    return new RowsObject(spec, object);
  }

  @Override
  public RowTable readRows(CollectionSpec spec, ObjectParts object) {
    return RowsObject.inParts(spec, object);
  }

  @Override
  public byte[] writeIndex(IndexLabel label, List<@Nullable Object> values, boolean urgent) {
    return IndexObject.write(label, values, urgent, IndexObject.formatFor(label, urgent));
  }

  @Override
  public Function<IndexLabel, byte[]> beginIndex(IndexLabel early, List<@Nullable Object> values) {
    return IndexObject.begin(
            early,
            values,
            EarlierIndexes.NONE,
            true,
            IndexObject.formatFor(early, true),
            Scratch.HEAP)
        .andThen(SpillOutput::arrayOf);
  }

  @Override
  public Function<IndexLabel, ByteBuffer> mergeIndex(
      IndexLabel early,
      List<@Nullable Object> values,
      boolean urgent,
      EarlierIndexes earlier,
      Scratch scratch) {
    return IndexObject.begin(
        early, values, earlier, urgent, IndexObject.formatFor(early, urgent), scratch);
  }

  /** Rows of format 2 have no floats for a vector index to read, so theirs brings its own. */
  @Override
  public ByteBuffer rewriteIndex(
      IndexLabel label, RowTable rows, List<@Nullable Object> values, Scratch scratch) {
    boolean ownFloats =
        label.field().type() == FieldType.VECTOR && ((RowsObject) rows).stored() == null;
    int format = ownFloats ? IndexObject.FORMAT_2 : IndexObject.formatFor(label, false);
    return IndexObject.begin(label, values, EarlierIndexes.NONE, false, format, scratch)
        .apply(label);
  }

  @Override
  public byte[] writeSummary(CollectionSpec spec, List<Content> segments, ObjectSource source)
      throws IOException {
    return TermCountsWriter.write(spec, segments, source);
  }

  @Override
  public float @Nullable [] bytesByRow(IndexLabel label, ByteBuffer index, double share) {
    return label.field().type() == FieldType.TEXT
        ? ((TextIndex) IndexObject.read(index)).bytesByRow(share)
        : null;
  }

  @Override
  public void checkIndex(IndexLabel label, ByteBuffer object, List<@Nullable Object> values) {
    IndexObject index = IndexObject.read(object);
    index.checkLabel(label);
    if (index instanceof VectorIndex vectors) {
      vectors.check(values);
    } else if (!ByteBuffer.wrap(
            IndexObject.write(label, values, false, IndexObject.formatOf(object)))
        .equals(object)) {
      throw new InvalidObjectException("a text index does not suit its rows");
    }
  }

  @Override
  public OpenObject open(ByteBuffer bytes, StoredObject object) {
    return FlatObject.of(object, requireIntact(object, bytes));
  }

  @Override
  public Slice slice(
      CollectionSpec spec,
      ShardSet shards,
      List<Piece> pieces,
      Function<StoredObject, OpenObject> objects,
      @Nullable Slice previous) {
    return slice(spec, shards, pieces, objects, previous, PatchStore.onHeap(this));
  }

  @Override
  public Slice slice(
      CollectionSpec spec,
      ShardSet shards,
      List<Piece> pieces,
      Function<StoredObject, OpenObject> objects,
      @Nullable Slice previous,
      PatchStore patched) {
    return new FlatSlice(
        new FlatPatcher(this, spec, shards, patched),
        cache,
        shards,
        pieces,
        objects,
        (FlatSlice) previous);
  }

  @Override
  public boolean searchesInParts() {
    return true;
  }

  @Override
  public Searchable part(
      CollectionSpec spec,
      ShardSet shards,
      List<Piece> pieces,
      Function<StoredObject, OpenObject> objects,
      LongFunction<BitSet> dead) {
    List<OpenSegment> segments =
        pieces.stream()
            .filter(piece -> !piece.isSummary() && !LayerPieces.is(piece))
            .map(piece -> OpenSegment.of(spec, piece, objects, null))
            .toList();
    var vocabulary =
        new Vocabulary(
            SearchedSegments.summaryOf(pieces, objects),
            LazySharedTerms.none(),
            spec.synonyms(),
            cache);
    return new SearchedSegments(
        shards, vocabulary, SharedFacets.NONE, FlatLayers.over(segments, pieces, objects), dead);
  }
}
