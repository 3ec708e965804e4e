package dev.tidemark.node.search;

import dev.tidemark.api.Json;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.core.entry.Answer;
import dev.tidemark.core.entry.Part;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.search.Queries;
import dev.tidemark.engine.search.SearchSteps;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A call that outgrew one pass, carried out one search and one copy at a time. The size of a
 * search's parts depends on where its shards lie, so it must not decide whether the search is
 * answered ({@code LargeAnswersTest}).
 */
final class SteppedCall {
  private static final long MOST_UNSUMMED_BYTES = 16 << 20;

  private final BuiltInSearch whole;
  private final List<SearchResponse> answers = new ArrayList<>();
  private long answerBytes;
  private SearchSteps present;
  private @Nullable Throwable failure;

  SteppedCall(BuiltInSearch whole) {
    this.whole = whole;
    present = nextSearch();
  }

  private SearchSteps nextSearch() {
    return new SearchSteps(
        whole.queries().each().get(answers.size()),
        whole.call().searches().get(answers.size()),
        MOST_UNSUMMED_BYTES);
  }

  /** What the next step asks. */
  BuiltInSearch step() {
    Query query = present.query();
    var queries = new Queries(query.spec(), List.of(query));
    return new BuiltInSearch(present.request(), queries, whole.threads());
  }

  /** Takes what a step found. Returns the shards that the next may ask, or none at the end. */
  ShardSet take(Answer<ShardResult> step) {
    try {
      return add(step);
    } catch (RuntimeException | Error e) {
      failure = e;
      return ShardSet.EMPTY;
    }
  }

  private ShardSet add(Answer<ShardResult> step) {
    var found = new ArrayList<Partial>();
    for (Part<ShardResult> part : step.parts()) {
      found.add(part.found().unpack().getFirst().servedBy(part.node()));
    }
    SearchResponse answer = present.add(found, step.version(), step.through());
    if (answer != null) {
      answers.add(answer);
      answerBytes += Json.write(answer).length;
      BuiltInSearch.checkAnswerBytes(whole.call(), answerBytes);
      if (answers.size() == whole.queries().each().size()) {
        return ShardSet.EMPTY;
      }
      present = nextSearch();
    }
    return present.missing();
  }

  /** The body of the client's reply, after the last step. */
  CompletableFuture<?> body(Answer<ShardResult> end) {
    return failure == null
        ? CompletableFuture.completedFuture(whole.bodyOf(end, answers))
        : CompletableFuture.failedFuture(failure);
  }
}
