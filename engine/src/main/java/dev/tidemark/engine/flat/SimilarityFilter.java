package dev.tidemark.engine.flat;

import dev.tidemark.api.VectorQuery;
import dev.tidemark.engine.Query;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Drops the rows of one segment that are under {@code min_similarity}. All must have a vector.
 *
 * @param scores whether the others get their cosines, for a sort that has the score among its keys
 */
record SimilarityFilter(VectorIndex.Scorer scorer, float least, boolean scores) {
  /** Null unless the search {@link Query#comparesEveryVector}. */
  static @Nullable SimilarityFilter of(Query query, OpenSegment segment) throws IOException {
    VectorQuery vector = query.request().vector();
    if (vector == null || !query.comparesEveryVector()) {
      return null;
    }
    float[] target = VectorIndex.targetOf(vector, query.spec());
    int place = RowsObject.placeOf(query.spec(), vector.field());
    return new SimilarityFilter(
        segment.vectors(vector.field()).scorer(target, segment.rows, place),
        query.minSimilarity(),
        query.sortsByScoreAndFields());
  }

  /** Rough scores differ between machines, so the exact cosine decides where it is close. */
  void apply(Block block) throws IOException {
    scorer.roughly(block);
    int kept = 0;
    for (int i = 0; i < block.size; i++) {
      float over = 2 * block.scores[i] - 1 - least;
      if (Math.abs(over) > NearestRows.ROUNDING ? over > 0 : scorer.exactly(block, i) >= least) {
        block.scores[kept] = scores ? scorer.exactly(block, i) : 0;
        block.rows[kept++] = block.rows[i];
      }
    }
    block.size = kept;
    Arrays.fill(block.scores, kept, Block.CAPACITY, 0);
  }
}
