package dev.tidemark.engine.flat;

import static dev.tidemark.engine.InvalidObjectException.require;

import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.model.IndexSettings;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.KnnVectorsFormat;
import org.apache.lucene.codecs.hnsw.FlatVectorScorerUtil;
import org.apache.lucene.codecs.hnsw.HnswGraphProvider;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.codecs.lucene99.Lucene99HnswVectorsFormat;
import org.apache.lucene.codecs.perfield.PerFieldKnnVectorsFormat;
import org.apache.lucene.document.KnnFloatVectorField;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.KnnVectorValues;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.NoMergeScheduler;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.search.KnnCollector;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.hnsw.HnswGraph;
import org.apache.lucene.util.hnsw.HnswGraphSearcher;
import org.apache.lucene.util.hnsw.OrdinalTranslatedKnnCollector;
import org.apache.lucene.util.hnsw.RandomVectorScorer;
import org.jspecify.annotations.Nullable;

/**
 * The vector index of format 2, whose rows objects have vectors only as JSON: a Lucene index of one
 * segment, whose document numbers are the row numbers. It keeps vectors at unit length, so that a
 * dot product is their cosine.
 */
final class LuceneVectorIndex implements VectorIndex {
  private static final String FIELD = "vector";

  /** Lucene's threshold for building a graph. */
  private static final int ALWAYS = 0;

  private static final int NEVER = Integer.MAX_VALUE;

  private final IndexLabel label;
  private final boolean hasGraph;
  private final CodecReader reader;

  LuceneVectorIndex(IndexLabel label, BufferInput in) throws IOException {
    this.label = label;
    var index = DirectoryReader.open(new PackedDirectory(in));
    require(
        index.leaves().size() == 1 && index.maxDoc() == label.rowCount() && !index.hasDeletions(),
        "a vector index does not have one document for each row");
    reader = (CodecReader) index.leaves().getFirst().reader();
    hasGraph = graph().size() > 0;
  }

  /** A new reader of the graph. */
  private HnswGraph graph() throws IOException {
    return reader.getVectorReader() instanceof PerFieldKnnVectorsFormat.FieldsReader fields
            && fields.getFieldReader(FIELD) instanceof HnswGraphProvider graphs
        ? graphs.getGraph(FIELD)
        : HnswGraph.EMPTY;
  }

  static void write(
      DataOutput out, IndexSettings.Vector settings, List<@Nullable Object> vectors, boolean graph)
      throws IOException {
    IndexWriterConfig config =
        new IndexWriterConfig(null)
            .setCodec(codec(settings, graph))
            .setUseCompoundFile(false)
            .setMergePolicy(NoMergePolicy.INSTANCE)
            .setMergeScheduler(NoMergeScheduler.INSTANCE)
            // Either limit would split the rows over several Lucene segments.
            .setMaxBufferedDocs(Integer.MAX_VALUE)
            .setRAMBufferSizeMB(IndexWriterConfig.DISABLE_AUTO_FLUSH);
    try (var directory = new ByteBuffersDirectory()) {
      try (var writer = new IndexWriter(directory, config)) {
        for (Object value : vectors) {
          writer.addDocument(
              value instanceof float[] vector
                  ? List.of(
                      new KnnFloatVectorField(
                          FIELD, VectorIndex.unit(vector), VectorSimilarityFunction.DOT_PRODUCT))
                  : List.of());
        }
        if (writer.numRamDocs() != vectors.size()) {
          throw new IllegalStateException(
              "Lucene split a vector index of " + vectors.size() + " rows");
        }
      }
      PackedDirectory.write(out, directory);
    }
  }

  @Override
  public IndexLabel label() {
    return label;
  }

  @Override
  public boolean hasGraph() {
    return hasGraph && !label.spansShards();
  }

  /** A new reader of the vectors, which is null if no row has one. */
  private FloatVectorValues vectors() throws IOException {
    return reader.getFloatVectorValues(FIELD);
  }

  @Override
  public Scorer scorer(float[] sought, RowsObject rows, int place) throws IOException {
    float[] target = VectorIndex.unit(sought);
    FloatVectorValues vectors = vectors();
    KnnVectorValues.DocIndexIterator stored = vectors.iterator();
    RandomVectorScorer scorer =
        FlatVectorScorerUtil.getLucene99FlatVectorsScorer()
            .getRandomVectorScorer(VectorSimilarityFunction.DOT_PRODUCT, vectors, target);
    return new Scorer() {
      // Leaves each row's place among the stored vectors in the block's scratch space.
      @Override
      public float roughly(Block block) throws IOException {
        for (int i = 0; i < block.size; i++) {
          stored.advance(block.rows[i]);
          block.scratch[i] = stored.index();
        }
        return scorer.bulkScore(block.scratch, block.scores, block.size);
      }

      // The stored vectors have been rounded to unit length, so this reads the row's own.
      @Override
      public float exactly(Block block, int index) {
        Object vector = rows.fields(block.rows[index]).at(place);
        return VectorIndex.cosine(sought, (float[]) Objects.requireNonNull(vector));
      }

      @Override
      public float searchGraph(KnnCollector collector, FixedBitSet among, boolean bySketches)
          throws IOException {
        HnswGraphSearcher.search(
            new Guide(vectors.size(), node -> VectorIndex.dot(target, vectors.vectorValue(node))),
            new OrdinalTranslatedKnnCollector(collector, vectors::ordToDoc),
            graph(),
            vectors.getAcceptOrds(among));
        return 0;
      }
    };
  }

  @Override
  public void check(List<@Nullable Object> expected) {
    try {

      CheckIndex.testVectors(reader, null, true);

      FloatVectorValues vectors = vectors();
      long count = expected.stream().filter(Objects::nonNull).count();
      require(count == (vectors == null ? 0 : vectors.size()), "it has another number of vectors");
      if (vectors != null) {
        KnnVectorValues.DocIndexIterator stored = vectors.iterator();
        for (int row = 0; row < expected.size(); row++) {
          require(
              !(expected.get(row) instanceof float[] vector)
                  || (stored.nextDoc() == row
                      && Arrays.equals(
                          vectors.vectorValue(stored.index()), VectorIndex.unit(vector))),
              "it has other vectors");
        }
      }
    } catch (IOException | RuntimeException e) {
      throw new InvalidObjectException("a vector index does not suit its rows", e);
    }
  }

  private static Codec codec(IndexSettings.Vector settings, boolean graph) {
    var format =
        new Lucene99HnswVectorsFormat(
            settings.m(), settings.efConstruction(), graph ? ALWAYS : NEVER);
    return new Lucene104Codec() {
      @Override
      public KnnVectorsFormat getKnnVectorsFormatForField(String field) {
        return format;
      }
    };
  }
}
