package dev.tidemark.node.search;

import dev.tidemark.api.Limits;
import dev.tidemark.api.MultiSearchRequest;
import dev.tidemark.api.MultiSearchResponse;
import dev.tidemark.api.SearchCall;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.core.entry.Answer;
import dev.tidemark.core.entry.Part;
import dev.tidemark.core.keeper.SliceAt;
import dev.tidemark.engine.Loosening;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.Searchable;
import dev.tidemark.engine.search.Queries;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.load.View;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Searches of the built-in engine, which run on this node's own threads. */
record BuiltInSearch(SearchCall call, Queries queries, SearchThreads threads)
    implements EngineSearch {

  /** About what a search costs outside the engine: sockets, JSON and wake-ups. */
  private static final long HANDLING_MICROS = 200;

  @Override
  public ShardSet shards() {
    return queries.shards();
  }

  @Override
  public CompletableFuture<List<Part<ShardResult>>> search(Work work) {
    return threads.run(
        queries.spec().name(),
        work.slices().getFirst().slice().usualMicros(),
        !queries.hasVector(),
        work.ask().deadlineNanos(),
        attempt -> searchNow(work, attempt));
  }

  private List<Part<ShardResult>> searchNow(Work work, Attempt attempt) {
    work.ask().requireWanted();
    try {
      var parts = new ArrayList<Part<ShardResult>>(work.views().size());
      for (int i = 0; i < work.views().size(); i++) {
        SliceAt<View> held = work.slices().get(i);
        ShardSet shards = work.views().get(i).shards();
        Searchable slice = ((View.InProcess) held.opened()).at(held.length());
        List<Partial> found =
            queries.search(slice, shards, attempt, attempt.heap, attempt.idleCores());
        parts.add(
            held.slice()
                .part(work.ask().node(), shards, ShardResult.of(found, work.ask().forPeer())));
      }
      return parts;
    } finally {
      work.slices().getFirst().slice().spent(attempt.cpuNanos() / 1_000 + HANDLING_MICROS);
    }
  }

  @Override
  public List<Loosening> nextRound(List<Part<ShardResult>> parts) {
    return queries.mayLoosen()
        ? queries.nextRound(parts.stream().map(part -> part.found().censuses()).toList())
        : List.of();
  }

  @Override
  public CompletableFuture<?> merge(Answer<ShardResult> answer, long leftMs) {
    boolean explain = queries.explains();
    var found = new ArrayList<List<Partial>>(answer.parts().size());
    for (Part<ShardResult> part : answer.parts()) {
      List<Partial> each = part.found().unpack();
      found.add(explain ? each.stream().map(one -> one.servedBy(part.node())).toList() : each);
    }
    return CompletableFuture.completedFuture(
        bodyOf(answer, queries.merge(answer.version(), answer.through(), found)));
  }

  Object bodyOf(Answer<ShardResult> answer, List<SearchResponse> pages) {
    return call instanceof SearchRequest
        ? pages.getFirst()
        : new MultiSearchResponse(answer.version(), answer.through(), pages);
  }

  static void checkAnswerBytes(SearchCall call, long bytes) {
    if (call instanceof MultiSearchRequest && bytes > Limits.MAX_ANSWERS_BYTES) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE,
          "searches: their answers take over %d bytes together: send fewer in one call"
              .formatted(Limits.MAX_ANSWERS_BYTES));
    }
  }
}
