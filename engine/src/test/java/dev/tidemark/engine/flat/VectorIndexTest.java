package dev.tidemark.engine.flat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.engine.SegmentFile;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TopKnnCollector;
import org.apache.lucene.search.knn.KnnSearchStrategy;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VectorIndexTest {
  /** A scan gives the right answers too, so no search would show that a graph went unused. */
  @ParameterizedTest(name = "{0} rows, spanning {1}, urgent {2}: graph {3}")
  @CsvSource({
    "6399,  false, false, false",
    "6400,  false, false, true",
    "6400,  true,  false, false",
    "6400,  false, true,  false"
  })
  void onlyALargeSegmentOfOneShardHasAGraph(int rows, boolean spans, boolean urgent, boolean graph)
      throws IOException {
    var label =
        new IndexLabel(
            new Field("look", FieldType.VECTOR, 2),
            new IndexSettings.Vector(4, 8),
            0,
            0,
            rows,
            spans);
    var vectors = new ArrayList<Object>(Collections.nCopies(rows, null));
    IntStream.range(0, 100).forEach(row -> vectors.set(row, new float[] {1, row}));
    var index =
        (VectorIndex)
            IndexObject.read(
                ByteBuffer.wrap(IndexObject.write(label, vectors, urgent, IndexObject.FORMAT)));
    assertThat(index.hasGraph()).isEqualTo(graph);
    index.check(vectors);
  }

  /** With 100 dimensions, a sum of floats has other last bits in any order. */
  @ParameterizedTest
  @ValueSource(ints = {IndexObject.FORMAT, IndexObject.FORMAT_2})
  void aWalkGoesBySumsThatNoCpuChanges(int format) throws IOException {
    var field = new Field("look", FieldType.VECTOR, 100);
    CollectionSpec spec = CreateRequest.of(1, 1, List.of(field)).toSpec("steady");
    var random = new SplittableRandom(1);
    var vectors = new ArrayList<Object>(Collections.nCopies(VectorIndex.GRAPH_ROWS, null));
    var rows = new ArrayList<Row>();
    var among = new FixedBitSet(vectors.size());
    for (int row = 0; row < 300; row++) {
      var vector = new float[field.dimensions()];
      for (int i = 0; i < vector.length; i++) {
        vector[i] = (float) (1 + random.nextGaussian() / 20);
      }
      vectors.set(row, vector);
      rows.add(new RowParser(spec).row("p" + (1_000 + row), Map.of("look", vector)));
      among.set(row);
    }
    var builder = new SegmentBuilder(new FlatEngine(), new BuildRules(spec, 0, 1 << 24, 1 << 20));
    SegmentFile file = SegmentFile.of("file", builder.seal(rows));
    StoredObject object = file.contents().getFirst().rows();
    var stored =
        new RowsObject(
            spec,
            ByteBuffer.wrap(file.bytes(), (int) object.offset(), (int) object.length()).slice());
    var label =
        new IndexLabel(field, new IndexSettings.Vector(16, 50), 0, 0, vectors.size(), false);
    var index =
        (VectorIndex)
            IndexObject.read(ByteBuffer.wrap(IndexObject.write(label, vectors, false, format)));

    float[] target = VectorIndex.unit((float[]) vectors.getFirst());
    var collector = new TopKnnCollector(100, Integer.MAX_VALUE, KnnSearchStrategy.Hnsw.DEFAULT);
    index.scorer(target, stored, 0).searchGraph(collector, among, true);
    ScoreDoc[] found = collector.topDocs().scoreDocs;
    assertThat(found).hasSize(100);
    for (ScoreDoc each : found) {
      float[] vector = (float[]) vectors.get(each.doc);
      double cosine =
          format == IndexObject.FORMAT_2
              ? VectorIndex.dot(target, VectorIndex.unit(vector))
              : (float) (1 / Math.sqrt(VectorIndex.dot(vector, vector)))
                  * VectorIndex.dot(target, vector);
      assertThat(each.score).isEqualTo((float) ((1 + cosine) / 2));
    }
  }
}
