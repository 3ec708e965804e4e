package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Limits;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LongVectorsTest extends ShelfTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private RowParser parser;

  @BeforeEach
  void useTheLongestVectors() {
    var field = new Field("look", FieldType.VECTOR, Limits.MAX_DIMENSIONS);
    shelf.rules =
        new BuildRules(CreateRequest.of(1, 1, List.of(field)).toSpec("long"), 0, 64 << 20, 1 << 20);
    parser = new RowParser(shelf.spec());
  }

  @Test
  void aGraphOverSomeOfTheRowsFindsEachVectorAndHoldsHalfAByteADimension() throws IOException {
    var rows = new ArrayList<Row>();
    for (int n = 0; n < 1_500; n++) {
      rows.add(parser.row("p" + n, n % 4 == 3 ? Map.of() : Map.of("look", vector(1))));
    }
    shelf.seal(rows);
    shelf.compact(_ -> true, shelf.spec().allShards(), true);
    long index = shelf.pieces.getFirst().content().indexes().getFirst().object().length();
    assertThat(index / rows.size() - Limits.MAX_DIMENSIONS / 2)
        .as("a length, a sketch's head, links and a share of the mean")
        .isBetween(35L, 100L);

    Slice slice = shelf.slice();
    for (int n = 0; n < 80; n += 4) {
      assertThat(nearest(slice, (float[]) rows.get(n).values().get("look"))).isEqualTo("p" + n);
    }
  }

  @Test
  void aLargeComponentThatAllVectorsShareCostsNoRecall() throws IOException {
    var rows = new ArrayList<Row>();
    for (int n = 0; n < 1_500; n++) {
      float[] vector = vector(1);
      vector[9] = -100;
      rows.add(parser.row("p" + n, Map.of("look", vector)));
    }
    shelf.seal(rows);
    shelf.compact(_ -> true, shelf.spec().allShards(), true);

    Slice slice = shelf.slice();
    for (int n = 0; n < 40; n++) {
      assertThat(nearest(slice, (float[]) rows.get(n).values().get("look"))).isEqualTo("p" + n);
    }
  }

  @Test
  void theNearestRowOfATightClusterIsFoundAlthoughSketchesBlurIt() throws IOException {
    List<float[]> centres = List.of(vector(1), vector(1), vector(1), vector(1));
    var rows = new ArrayList<Row>();
    for (int n = 0; n < 1_500; n++) {
      rows.add(parser.row("p" + n, Map.of("look", near(centres.get(n % centres.size())))));
    }
    shelf.seal(rows);
    Slice scanned = shelf.slice();
    shelf.compact(_ -> true, shelf.spec().allShards(), true);
    Slice walked = shelf.slice();
    int found = 0;
    for (int n = 0; n < 100; n++) {
      float[] target = near(centres.get(n % centres.size()));
      found += nearest(walked, target, 12).equals(nearest(scanned, target)) ? 1 : 0;
    }
    assertThat(found).isGreaterThanOrEqualTo(90);
  }

  private float[] near(float[] centre) {
    float[] vector = centre.clone();
    for (int d = 0; d < vector.length; d++) {
      vector[d] += (float) random.nextGaussian(0, 0.4);
    }
    return vector;
  }

  @Test
  void vectorsOfAnyLengthsCanShareASegment() {
    var rows = new ArrayList<Row>();
    for (float scale : new float[] {1e-20f, 1e-9f, 1e-3f, 1, 1, 30, 1e3f, 1e17f}) {
      rows.add(parser.row("p" + rows.size(), Map.of("look", vector(scale))));
    }
    shelf.seal(rows);
    Slice slice = shelf.slice();
    for (Row row : rows) {
      assertThat(nearest(slice, (float[]) row.values().get("look"))).isEqualTo(row.id());
    }
  }

  @Test
  void aVectorsLengthMakesNoDifference() {
    List<float[]> vectors = List.of(vector(1e-20f), vector(1), vector(1e17f));
    for (float[] vector : vectors) {
      shelf.seal(List.of(parser.row("p" + vectors.indexOf(vector), Map.of("look", vector))));
    }
    Slice slice = shelf.slice();
    assertThat(vectors).map(vector -> nearest(slice, vector)).containsExactly("p0", "p1", "p2");
  }

  private String nearest(Slice slice, float[] target) {
    return nearest(slice, target, 0);
  }

  private String nearest(Slice slice, float[] target, int candidates) {
    var request =
        SearchRequest.builder().vector(new VectorQuery("look", target, candidates)).limit(1);
    Hit hit = shelf.search(slice, request.select(List.of()).build()).hits().getFirst();
    return hit.id();
  }

  /** Eight numbers over and over, since a graph of pure noise leads nowhere. */
  private float[] vector(float scale) {
    var vector = new float[Limits.MAX_DIMENSIONS];
    for (int d = 0; d < vector.length; d++) {
      vector[d] = d < 8 ? scale * random.nextFloat(-1, 1) : vector[d - 8];
    }
    return vector;
  }
}
