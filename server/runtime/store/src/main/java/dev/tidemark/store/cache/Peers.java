package dev.tidemark.store.cache;

import dev.tidemark.store.Source;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The other processes that may have the object of one fetch. */
public interface Peers {
  Peers NONE = () -> CompletableFuture.completedFuture(Optional.empty());

  /** Soon gives one that has the object now, if there is one that it has not given before. */
  CompletableFuture<Optional<Source>> next();
}
