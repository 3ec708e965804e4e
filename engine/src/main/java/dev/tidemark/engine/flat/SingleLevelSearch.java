package dev.tidemark.engine.flat;

import dev.tidemark.engine.Matches;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A search that has one level. In each segment it takes candidates from the narrowest source there
 * is: the ids, the text, or the filters.
 */
final class SingleLevelSearch implements SegmentSearch {
  private final SearchContext context;
  private final @Nullable TextPlans text;
  private final @Nullable Booster booster;
  private final Collector collector;

  SingleLevelSearch(SearchContext context) {
    this.context = context;
    List<String> words = context.query.words();
    text =
        words.isEmpty()
            ? null
            : new TextPlans(Objects.requireNonNull(context.query.request().text()), words);
    booster = context.query.request().vector() == null ? Booster.of(context.query) : null;
    collector = new Collector(context, Matches.ALL_WORDS);
  }

  @Override
  public void prefetch(List<OpenSegment> segments) {
    if (text != null) {
      text.prefetch(segments);
    }
  }

  @Override
  public void visit(OpenSegment segment, ShardSet shards, BitSet dead) throws IOException {
    context.checkDeadline();
    RowsObject rows = segment.rows;
    int[] found = context.lookUp(rows, shards, dead);
    if (found != null && found.length == 0) {
      return;
    }
    CandidateSource source = text == null ? CandidateSource.ALL : text.matcher(segment, context);
    if (source == null) {
      return;
    }
    collector.enter(segment, dead);
    if (booster != null) {
      booster.enter(segment);
    }
    if (found != null) {
      for (int row : found) {
        scan(source, row, row + 1);
      }
    } else {
      source = text == null ? collector.plan(shards, booster) : source;
      if (segment.isAllIn(shards)) {
        scan(source, 0, rows.size());
      } else {
        for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
          scan(source, rows.start(shard), rows.start(shard + 1));
        }
      }
    }
    collector.leave();
  }

  @Override
  public List<Matches> finish() {
    return List.of(collector.finish());
  }

  private void scan(CandidateSource source, int from, int to) throws IOException {
    Block block = collector.block;
    for (int row = from; row < to; ) {
      int first = block.size;
      row = source.fill(block, row, to);
      for (int i = first; booster != null && i < block.size; i++) {
        block.scores[i] = (text == null ? 1 : block.scores[i]) * booster.factor(block.rows[i]);
      }
      if (block.isFull()) {
        collector.flush();
        context.checkDeadline();
      }
    }
  }
}
