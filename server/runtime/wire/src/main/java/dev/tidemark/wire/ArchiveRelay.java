package dev.tidemark.wire;

import dev.tidemark.model.ArchiveRequest;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** Coordinators have no access to the store, so nodes and workers reach the archive for them. */
public final class ArchiveRelay {
  public static final Method<ArchiveRequest, ArchiveRequest.Reply> METHOD =
      Method.of(35, ArchiveRequest.class, ArchiveRequest.Reply.class);

  /** The process's store. It may block. */
  public interface Store {
    ArchiveRequest.Reply serve(ArchiveRequest request) throws IOException;
  }

  private ArchiveRelay() {}

  /** What a process with a store serves on its {@link CoordinatorLink}. */
  public static Supplier<Handlers> to(Store store) {
    var heard = new AtomicReference<>(ArchiveEnd.Heard.NOTHING);
    return () ->
        new Handlers()
            .receive(ArchiveEnd.TOPIC, (_, end) -> heard.set(heard.get().then(end)))
            .serveAnyCluster(
                ArchiveEnd.ASK, (_, _) -> CompletableFuture.completedFuture(heard.get()))
            .serve(
                METHOD,
                (_, request) ->
                    CompletableFuture.supplyAsync(
                        () -> serve(store, request), Thread::startVirtualThread));
  }

  private static ArchiveRequest.Reply serve(Store store, ArchiveRequest request) {
    try {
      return store.serve(request);
    } catch (IOException e) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()), e);
    }
  }
}
