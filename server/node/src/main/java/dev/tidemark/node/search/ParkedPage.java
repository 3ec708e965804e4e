package dev.tidemark.node.search;

import dev.tidemark.core.entry.Part;
import dev.tidemark.core.keeper.PageReader;
import dev.tidemark.core.keeper.ParkedSlice;
import dev.tidemark.engine.IdleCores;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.search.Queries;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.load.ParkedSlices;
import dev.tidemark.wire.Failures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A pinned cursor's page from one parked slice. It adds up what it finds, part by part. */
final class ParkedPage implements PageReader {
  /** How long a part is taken to last, when the pool shares its threads out. */
  private static final long USUAL_MICROS = 2_000;

  final CompletableFuture<Part<ShardResult>> result = new CompletableFuture<>();

  private final ShardServer.Ask ask;
  private final ShardSet shards;
  private final ParkedSlices parked;
  private final SearchThreads threads;
  private @Nullable List<Partial> found;

  ParkedPage(ShardServer.Ask ask, ShardSet shards, ParkedSlices parked, SearchThreads threads) {
    this.ask = ask;
    this.shards = shards;
    this.parked = parked;
    this.threads = threads;
  }

  @Override
  public boolean readsInParts() {
    return parked.opensInParts();
  }

  @Override
  public void read(ParkedSlice slice, List<Piece> pieces, boolean last, Consumer<Boolean> ended) {
    var _ =
        (slice.spec().opaque() ? searchWhole(slice, pieces) : searchPart(slice, pieces, last))
            .whenComplete(
                (all, failure) -> {
                  ended.accept(failure == null);
                  if (failure != null) {
                    result.completeExceptionally(explained(Failures.unwrap(failure)));
                  } else if (all.isPresent()) {
                    result.complete(slice.part(ask.node(), shards, all.get()));
                  }
                });
  }

  private CompletableFuture<Optional<ShardResult>> searchWhole(
      ParkedSlice slice, List<Piece> pieces) {
    return CompletableFuture.completedFuture(slice.spec())
        .thenApply(ask.compile())
        .thenCompose(search -> ((ProcessSearch) search).searchOnce(pieces, shards, ask))
        .thenApply(Optional::of);
  }

  /** Gives nothing until the last part. */
  private CompletableFuture<Optional<ShardResult>> searchPart(
      ParkedSlice slice, List<Piece> pieces, boolean last) {
    return parked
        .opener(slice, pieces)
        .thenCompose(
            opener ->
                threads.run(
                    ask.collection(),
                    USUAL_MICROS,
                    false,
                    ask.deadlineNanos(),
                    attempt -> {
                      ask.requireWanted();
                      Queries queries =
                          ((BuiltInSearch) ask.compile().apply(slice.spec())).queries();
                      List<Partial> more =
                          queries.search(
                              opener.apply(attempt.heap),
                              shards,
                              attempt,
                              attempt.heap,
                              IdleCores.NONE);
                      found = found == null ? more : queries.add(found, more);
                      return last
                          ? Optional.of(ShardResult.of(found, ask.forPeer()))
                          : Optional.<ShardResult>empty();
                    }));
  }

  private static Throwable explained(Throwable failure) {
    return failure instanceof IOException || failure instanceof UncheckedIOException
        ? new TidemarkException(
            ErrorCode.VIEW_NOT_HELD, "the pinned version's marks cannot be read", failure)
        : failure;
  }

  @Override
  public void refused(TidemarkException why) {
    result.completeExceptionally(why);
  }
}
