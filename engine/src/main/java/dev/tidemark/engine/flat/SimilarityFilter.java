package dev.tidemark.engine.flat;

import dev.tidemark.api.VectorQuery;
import dev.tidemark.engine.Matches;
import dev.tidemark.engine.Query;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;

/**
 * Drops the rows of one segment that are not {@link Query#nearSimilarity near}. All must have a
 * vector.
 *
 * @param scores whether the others get their cosines, for a sort that has the score among its keys
 * @param offset what is added to those
 */
record SimilarityFilter(VectorIndex.Scorer scorer, float least, boolean scores, float offset) {
  static SimilarityFilter of(Query query, OpenSegment segment) throws IOException {
    VectorQuery vector = Objects.requireNonNull(query.request().vector());
    float[] target = VectorIndex.targetOf(vector, query.spec());
    int place = RowsObject.placeOf(query.spec(), vector.field());
    return new SimilarityFilter(
        segment.vectors(vector.field()).scorer(target, segment.rows, place),
        query.nearSimilarity(),
        query.isHybrid() ? query.fuses() : query.sortsByScoreAndFields(),
        query.isHybrid() ? Matches.NEAR_ONLY_SCORE : 0);
  }

  /** Rough scores differ between machines, so the exact cosine decides where it is close. */
  void apply(Block block) throws IOException {
    scorer.roughly(block);
    int kept = 0;
    for (int i = 0; i < block.size; i++) {
      float over = 2 * block.scores[i] - 1 - least;
      if (Math.abs(over) > NearestRows.ROUNDING ? over > 0 : scorer.exactly(block, i) >= least) {
        block.scores[kept] = scores ? scorer.exactly(block, i) + offset : 0;
        block.rows[kept++] = block.rows[i];
      }
    }
    block.size = kept;
    Arrays.fill(block.scores, kept, Block.CAPACITY, 0);
  }
}
