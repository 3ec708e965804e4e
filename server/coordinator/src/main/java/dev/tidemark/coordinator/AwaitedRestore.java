package dev.tidemark.coordinator;

import dev.tidemark.coordinator.archive.FormerTenant;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.PeerServer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Coordinators that have lost their disks are a new cluster, and a node that restarts joins it.
 * They know of the lost cluster by its processes, which still call them, or by what it left in the
 * store. Until they have a collection, they take it that it will be restored ({@code
 * LostDisksTest}).
 */
final class AwaitedRestore {
  private final CatalogReplica replica;
  private final PeerServer peers;
  private final FormerTenant formerTenant;
  private volatile boolean isGivenUp;

  AwaitedRestore(CatalogReplica replica, PeerServer peers, FormerTenant formerTenant) {
    this.replica = replica;
    this.peers = peers;
    this.formerTenant = formerTenant;
  }

  /** Refuses to read a catalog that lacks what the restore is about to bring back. */
  <R> CompletableFuture<R> read(Supplier<CompletableFuture<R>> call) {
    return replica.hasHadCollections()
        ? call.get()
        : sign().thenCompose(sign -> sign.map(AwaitedRestore::<R>refuse).orElseGet(call));
  }

  /** Makes the call, whose 404 must not be final for such a collection. */
  <R> CompletableFuture<R> find(Supplier<CompletableFuture<R>> call) {
    if (replica.hasHadCollections()) {
      return call.get();
    }
    CompletableFuture<Optional<String>> before = sign();
    CompletableFuture<R> reply = call.get();
    return reply.exceptionallyCompose(
        failure ->
            Failures.refusal(failure).code() == ErrorCode.NOT_FOUND
                ? before.thenCompose(sign -> sign.map(AwaitedRestore::<R>refuse).orElse(reply))
                : reply);
  }

  /**
   * Gives the lost cluster up, by creating a collection. Numbers skip first. An old node may have
   * yet to hear of this cluster, and would answer a search for a new version with its own rows.
   */
  <R> CompletableFuture<R> create(Supplier<CompletableFuture<R>> call) {
    if (replica.hasHadCollections() || replica.hasJumped()) {
      return call.get();
    }
    return sign()
        .thenCompose(
            sign -> {
              if (sign.isPresent()) {
                isGivenUp = true;
              }
              return call.get();
            });
  }

  /** Whether this member must log the skip of a {@link #create} before it plans. */
  boolean owesSkip() {
    return isGivenUp && !replica.hasHadCollections() && !replica.hasJumped();
  }

  private CompletableFuture<Optional<String>> sign() {
    if (peers.hasStrangers()) {
      return CompletableFuture.completedFuture(
          Optional.of(
              "an earlier cluster's processes still call them. Restore that cluster, or stop them"));
    }
    return peers.hasEarlyReader()
        ? formerTenant.sighting().thenApply(AwaitedRestore::signOf)
        : CompletableFuture.completedFuture(Optional.empty());
  }

  private static Optional<String> signOf(FormerTenant.Sighting sighting) {
    return switch (sighting) {
      case NONE -> Optional.empty();
      case UNKNOWN -> Optional.of("have yet to see whether another cluster has used the store");
      case FOUND ->
          Optional.of(
              "the store has an earlier cluster's claim. Restore that cluster or, to begin anew, delete its claim in clusters/");
    };
  }

  private static <R> CompletableFuture<R> refuse(String sign) {
    return CompletableFuture.failedFuture(
        new TidemarkException(ErrorCode.UNAVAILABLE, "these coordinators are empty, and " + sign));
  }
}
