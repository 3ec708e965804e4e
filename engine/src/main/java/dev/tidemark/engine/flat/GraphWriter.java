package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongIntHashMap;
import dev.tidemark.api.Int8Vector;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.engine.parallel.JobCores;
import dev.tidemark.model.Field;
import dev.tidemark.model.IndexSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.lucene.codecs.hnsw.DefaultFlatVectorScorer;
import org.apache.lucene.index.ByteVectorValues;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.hnsw.HnswBuilder;
import org.apache.lucene.util.hnsw.HnswConcurrentMergeBuilder;
import org.apache.lucene.util.hnsw.HnswGraph;
import org.apache.lucene.util.hnsw.HnswGraphBuilder;
import org.apache.lucene.util.hnsw.NeighborArray;
import org.apache.lucene.util.hnsw.OnHeapHnswGraph;
import org.apache.lucene.util.hnsw.RandomVectorScorerSupplier;

/**
 * Writes a {@link Graph}. Lucene numbers the vectors from 0, and those are its <em>nodes</em>.
 *
 * <p>A row that repeats a vector is no node, and hangs in a chain from the first that has it.
 * Lucene would link it to its twin alone, which cuts the graph into islands ({@code
 * RepeatedVectorsTest}).
 */
final class GraphWriter {
  private static final long SEED = 42;

  /**
   * A graph gets a thread for so many nodes. With more than one, its links depend on their timing.
   */
  private static final int NODES_PER_THREAD = 10_000;

  private final Field field;

  /** A quantized field's vectors wait as digits, or the heap would hold four times its segment. */
  private final List<byte[]> digits = new ArrayList<>();

  private final List<float[]> vectors = new ArrayList<>();
  private final IntArrayList rowOfNode = new IntArrayList();

  /** By fingerprint, the last row with it plus one. */
  private final LongIntHashMap lastWithVector = new LongIntHashMap();

  private final IntIntHashMap nextInChain = new IntIntHashMap();

  GraphWriter(Field field) {
    this.field = field;
  }

  /** Rows must come in order, and vectors at unit length. */
  void add(int row, float[] vector) {
    int twin = lastWithVector.put(fingerprint(vector), row + 1) - 1;
    if (twin >= 0) {
      nextInChain.put(twin, row);
      return;
    }
    rowOfNode.add(row);
    if (field.quantize() == null) {
      vectors.add(vector);
    } else {
      digits.add(Int8Vector.of(vector).digits());
    }
  }

  /** At half precision, since multiples of one vector differ in their last bits at unit length. */
  private static long fingerprint(float[] vector) {
    var halves = ByteBuffer.allocate(Short.BYTES * vector.length);
    for (float each : vector) {
      halves.putShort(Float.floatToFloat16(each + 0f));
    }
    return StringHelper.murmurhash3_x64_128(new BytesRef(halves.array()))[0];
  }

  /** With no vectors, it writes that there is no graph. */
  void write(SpillOutput out, IndexSettings.Vector settings, int rows) throws IOException {
    if (rowOfNode.isEmpty()) {
      out.writeInt(0);
      return;
    }
    var scorers =
        field.quantize() == null
            ? DefaultFlatVectorScorer.INSTANCE.getRandomVectorScorerSupplier(
                VectorSimilarityFunction.DOT_PRODUCT,
                FloatVectorValues.fromFloats(vectors, field.dimensions()))
            : DefaultFlatVectorScorer.INSTANCE.getRandomVectorScorerSupplier(
                VectorSimilarityFunction.COSINE,
                ByteVectorValues.fromBytes(digits, field.dimensions()));
    OnHeapHnswGraph graph = builder(scorers, settings).build(rowOfNode.size());
    out.writeInt(graph.numLevels());
    out.writeInt(rowOfNode.get(graph.entryNode()));
    out.writeInt(settings.m());
    for (int level = 0; level < graph.numLevels(); level++) {
      writeLevel(out, graph, level, rows, 2 * settings.m());
    }
  }

  private HnswBuilder builder(RandomVectorScorerSupplier scorers, IndexSettings.Vector settings)
      throws IOException {
    int threads = Math.min(JobCores.COUNT, rowOfNode.size() / NODES_PER_THREAD);
    int m = settings.m();
    var alone =
        HnswGraphBuilder.create(scorers, m, settings.efConstruction(), SEED, rowOfNode.size());
    return threads < 2
        ? alone
        : new HnswConcurrentMergeBuilder(
            JobCores.TASKS, threads, scorers, m, settings.efConstruction(), alone.getGraph(), null);
  }

  private void writeLevel(
      SpillOutput out, OnHeapHnswGraph graph, int level, int rows, int mostLinks)
      throws IOException {
    HnswGraph.NodesIterator nodes = graph.getSortedNodes(level);
    int size = level == 0 ? rows : nodes.size();
    var listed = new long[level == 0 ? 0 : size];
    var starts = new long[size + 1];
    LongStream.Builder links = LongStream.builder();
    int node = nodes.nextInt();
    for (int i = 0; i < size; i++) {
      int count = 0;
      if (level > 0) {
        listed[i] = rowOfNode.get(node);
      } else if (nextInChain.containsKey(i)) {
        links.add(nextInChain.get(i));
        count++;
      }
      if (level > 0 || rowOfNode.get(node) == i) {
        NeighborArray neighbours = graph.getNeighbors(level, node);
        for (int n = 0; n < neighbours.size() && count < mostLinks; n++, count++) {
          links.add(rowOfNode.get(neighbours.nodes()[n]));
        }
        node = nodes.hasNext() ? nodes.nextInt() : node;
      }
      starts[i + 1] = starts[i] + count;
    }
    out.writeInt(size);
    Numbers.writeWithWidth(out, listed);
    Numbers.writeWithWidth(out, starts);
    Numbers.writeWithWidth(out, links.build().toArray());
  }
}
