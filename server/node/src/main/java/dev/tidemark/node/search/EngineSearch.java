package dev.tidemark.node.search;

import dev.tidemark.core.entry.Answer;
import dev.tidemark.core.entry.Part;
import dev.tidemark.core.keeper.SliceAt;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.engine.Loosening;
import dev.tidemark.model.ShardSet;
import dev.tidemark.node.load.View;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A call that has been checked against its collection, as that collection's engine carries it out.
 */
sealed interface EngineSearch permits BuiltInSearch, ProcessSearch {
  /** Views to search on this node, each with the slice that is held for it. */
  record Work(ShardServer.Ask ask, List<SliceAt<View>> slices, List<SliceId> views) {}

  /** The shards that can have a match. */
  ShardSet shards();

  /** One part for each view. The engine reads the views until this has ended. */
  CompletableFuture<List<Part<ShardResult>>> search(Work work);

  /**
   * How far each search must loosen in another round, or nothing if these parts make the answer.
   */
  default List<Loosening> nextRound(List<Part<ShardResult>> parts) {
    return List.of();
  }

  /** The body of the client's reply. */
  CompletableFuture<?> merge(Answer<ShardResult> answer, long leftMs);
}
