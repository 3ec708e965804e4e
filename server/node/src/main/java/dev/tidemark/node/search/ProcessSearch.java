package dev.tidemark.node.search;

import dev.tidemark.api.EngineAnswer;
import dev.tidemark.api.RawJson;
import dev.tidemark.core.entry.Answer;
import dev.tidemark.core.entry.Part;
import dev.tidemark.core.keeper.PinnedSnapshot;
import dev.tidemark.engine.process.EngineCall;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.node.load.ProcessEngine;
import dev.tidemark.node.load.View;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A query that another process answers. The node only carries its bytes. */
record ProcessSearch(ProcessEngine engine, EngineMerges merges, CollectionSpec spec, RawJson query)
    implements EngineSearch {
  @Override
  public ShardSet shards() {
    return spec.allShards();
  }

  @Override
  public CompletableFuture<List<Part<ShardResult>>> search(Work work) {
    var parts = new ArrayList<CompletableFuture<Part<ShardResult>>>();
    for (int i = 0; i < work.views().size(); i++) {
      PinnedSnapshot<View> slice = work.slices().get(i).slice();
      ShardSet shards = work.views().get(i).shards();
      parts.add(
          search((View.Named) slice.opened(), shards, work.ask())
              .thenApply(found -> slice.part(work.ask().node(), shards, found)));
    }
    // This waits for all of them even if one fails, since the slices are released when it ends.
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .thenApply(_ -> parts.stream().map(CompletableFuture::join).toList());
  }

  private CompletableFuture<ShardResult> search(
      View.Named view, ShardSet shards, ShardServer.Ask ask) {
    long leftMs =
        Math.max(1, TimeUnit.NANOSECONDS.toMillis(ask.deadlineNanos() - System.nanoTime()));
    return engine
        .search(
            spec,
            new EngineCall.Search(view.name(), shards.stream().boxed().toList(), query, leftMs))
        .thenApply(found -> ShardResult.fromBytes(List.of(found.bytes())));
  }

  /** Searches a parked slice's loaded pieces, in a view that is closed by the time this ends. */
  CompletableFuture<ShardResult> searchOnce(
      List<Piece> pieces, ShardSet shards, ShardServer.Ask ask) {
    CompletableFuture<View.Named> opened = engine.open(spec, pieces);
    return opened.thenCompose(
        view ->
            opened
                .thenCompose(_ -> search(view, shards, ask))
                .whenComplete((_, _) -> engine.close(view)));
  }

  @Override
  public CompletableFuture<EngineAnswer> merge(Answer<ShardResult> answer, long leftMs) {
    List<RawJson> partials =
        answer.parts().stream()
            .map(part -> new RawJson(part.found().toBytes().getFirst()))
            .toList();
    List<String> answered = answer.parts().stream().map(Part::node).toList();
    return merges
        .merge(new EngineMerges.Request(spec, query, partials, leftMs), answered)
        .thenApply(result -> new EngineAnswer(answer.version(), answer.through(), result));
  }
}
