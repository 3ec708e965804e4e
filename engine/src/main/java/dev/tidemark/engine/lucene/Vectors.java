package dev.tidemark.engine.lucene;

import static dev.tidemark.engine.InvalidObjectException.require;

import dev.tidemark.model.IndexSettings;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.KnnVectorsFormat;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.codecs.lucene99.Lucene99HnswVectorsFormat;
import org.apache.lucene.document.KnnFloatVectorField;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;

/** How vectors are indexed: at unit length, so that a dot product is their cosine. */
final class Vectors {
  private Vectors() {}

  /** A segment that spans shards gets no graph, because {@link NearestRows} would not use it. */
  static Codec codec(IndexSettings.Vector settings, boolean spansShards) {
    var format =
        new Lucene99HnswVectorsFormat(
            settings.m(),
            settings.efConstruction(),
            spansShards ? Integer.MAX_VALUE : Lucene99HnswVectorsFormat.HNSW_GRAPH_THRESHOLD);
    return new Lucene104Codec() {
      @Override
      public KnnVectorsFormat getKnnVectorsFormatForField(String field) {
        return format;
      }
    };
  }

  static IndexableField field(Object vector) {
    return new KnnFloatVectorField(
        IndexObject.FIELD, unit((float[]) vector), VectorSimilarityFunction.DOT_PRODUCT);
  }

  static void check(LeafReader reader, int dimensions) {
    FieldInfo info = reader.getFieldInfos().fieldInfo(IndexObject.FIELD);
    require(
        info == null
            || (info.getVectorDimension() == dimensions
                && info.getVectorEncoding() == VectorEncoding.FLOAT32),
        "its vectors are not %d floats",
        dimensions);
  }

  static float[] unit(float[] vector) {
    double length = Math.sqrt(dot(vector, vector));
    var unit = new float[vector.length];
    for (int i = 0; i < unit.length; i++) {
      unit[i] = (float) (vector[i] / length);
    }
    return unit;
  }

  /** The same on every machine, which Lucene's SIMD sums are not. */
  static double dot(float[] a, float[] b) {
    double sum = 0;
    for (int i = 0; i < a.length; i++) {
      sum += (double) a[i] * b[i];
    }
    return sum;
  }
}
