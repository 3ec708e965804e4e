package dev.tidemark.worker;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.store.Tenancy;
import dev.tidemark.wire.StampQuestion;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Tells the store from its copies, which have its mark too. A worker that was left on the place
 * that a store was moved from would otherwise save rows only there (StoreClaimTest).
 *
 * <p>A worker that uploads <em>turns</em> the stamp every few seconds. Its store must have the
 * stamp that the catalog records. It adds a new one, the query nodes must find that in their store,
 * and the catalog records it in place of the old. So of two copies only the one that is read can
 * take uploads, and from then on the other never passes again.
 */
final class StoreStamp {
  /** An upload starts a turn if the last is this old, and waits for it if that is twice as old. */
  private static final long PERIOD_MS = 3_000;

  private static final long ASK_MS = 5_000;
  private static final int ATTEMPTS = 5;

  /** Nodes that cannot read their store have no say, and others are asked in their place. */
  private static final int DRAWS = 3;

  /** With the old stamp, they make one request to delete. */
  private static final int MAX_STRAYS = 999;

  private final Tenancy store;
  private final Wire wire;
  private final CatalogClient catalog;
  private final SecureRandom random = new SecureRandom();
  private volatile long turnedMs = -2 * PERIOD_MS;
  private volatile @Nullable String trouble;
  private volatile List<Long> listed = List.of();
  private CompletableFuture<Boolean> turning = CompletableFuture.completedFuture(true);

  /** Stamps that the catalog has left behind. Only a turn uses it, and those never overlap. */
  private final Set<Long> retired = new HashSet<>();

  StoreStamp(Tenancy store, Wire wire, CatalogClient catalog) {
    this.store = store;
    this.wire = wire;
    this.catalog = catalog;
  }

  /** Throws unless the cluster has just been found to read this very store. */
  void requireInUse() throws IOException {
    long ageMs = wire.nowMs() - turnedMs;
    if (ageMs < PERIOD_MS) {
      return;
    }
    CompletableFuture<Boolean> turn = startTurn();
    try {
      if (ageMs >= 2 * PERIOD_MS) {
        turn.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(
          String.valueOf(e.getCause() == null ? e : e.getCause().getMessage()), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private synchronized CompletableFuture<Boolean> startTurn() {
    if (turning.isDone()) {
      var turn = new CompletableFuture<Boolean>();
      turning = turn;
      Thread.startVirtualThread(
          () -> {
            try {
              turn();
              trouble = null;
              turnedMs = wire.nowMs();
              turn.complete(true);
            } catch (IOException | RuntimeException e) {
              turn.completeExceptionally(e);
            }
          });
    }
    return turning;
  }

  private void turn() throws IOException {
    List<Long> strays = listed;
    Call.Stamp before = held();
    long old = before.stamp();
    long proposed = random.nextLong(1, Long.MAX_VALUE);
    store.addStamp(wire.cluster(), proposed);
    List<String> readers = before.readers();
    int lead = readers.isEmpty() ? 1 : vote(readers, proposed);
    for (int draw = 1; lead == 0 && draw < DRAWS; draw++) {
      List<String> others = catalog.call(new Call.Restamp(0, 0)).readers();
      lead = others.isEmpty() ? 0 : vote(others, proposed);
    }
    long latest = catalog.call(new Call.Restamp(old, lead > 0 ? proposed : old)).stamp();
    if (latest == proposed) {
      // These were all proposed before this turn began, so the catalog can take none of them now.
      listed = List.of();
      retire(strays, before);
    } else {
      remove(List.of(proposed));
    }
    if (latest == old) {
      throw lead < 0
          ? left("the query nodes read another")
          : new IOException("the query nodes have not confirmed that they read this store");
    }
    if (latest != proposed) {
      var _ = held(); // Another worker's turn will do, if it was in this store.
    }
  }

  /**
   * A lone coordinator can start on a slightly older copy of its directory. If the stamp that this
   * records were gone, the store would pass for a copy (OldCopyTest). So a stamp stays until a
   * later one is witnessed.
   */
  private void retire(List<Long> strays, Call.Stamp replaced) {
    strays.stream().limit(Math.max(0, MAX_STRAYS - retired.size())).forEach(retired::add);
    if (replaced.witnessed()) {
      retired.remove(replaced.stamp());
      remove(List.copyOf(retired));
      retired.clear();
    }
    if (replaced.stamp() != 0 && retired.size() <= MAX_STRAYS) {
      retired.add(replaced.stamp());
    }
  }

  /** Finds the stamps that crashes and failed deletes have left, for the next turn to remove. */
  void findStrays() throws IOException {
    listed = store.stamps(wire.cluster()).stream().limit(MAX_STRAYS).toList();
  }

  private void remove(List<Long> stamps) {
    if (!stamps.isEmpty()) {
      store.removeStamps(wire.cluster(), stamps);
    }
  }

  /** The catalog's stamp, which this store must have. */
  Call.Stamp held() throws IOException {
    Call.Stamp latest = catalog.call(new Call.Restamp(0, 0));
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      long sought = latest.stamp();
      if (sought == 0 || store.hasStamp(wire.cluster(), sought)) {
        return latest;
      }
      latest = catalog.call(new Call.Restamp(0, 0));
      if (latest.stamp() == sought) {
        throw left(
            "another has been written since. If that one is lost, create %s here, empty"
                .formatted(Tenancy.stampKey(wire.cluster(), sought)));
      }
    }
    throw new IOException("other workers keep turning a stamp that this store lacks");
  }

  private IOException left(String why) {
    String message = "this is a copy of the cluster's store, so correct --store: " + why;
    trouble = message;
    return new IOException(message);
  }

  /** By how many the nodes that see the stamp outnumber those that do not. */
  private int vote(List<String> readers, long stamp) {
    var lead = new AtomicInteger();
    var waiting = new AtomicInteger(readers.size());
    var decided = new CompletableFuture<Integer>();
    for (String reader : readers) {
      var _ =
          wire.call(reader, StampQuestion.METHOD, new StampQuestion(stamp), ASK_MS)
              .handle((sees, _) -> sees == null ? 0 : sees ? 1 : -1)
              .thenAccept(
                  vote -> {
                    synchronized (decided) {
                      // The rest could at most tie. One paused node of two thus holds nothing up.
                      int left = waiting.decrementAndGet();
                      if (Math.abs(lead.addAndGet(vote)) >= Math.max(1, left) || left == 0) {
                        decided.complete(lead.get());
                      }
                    }
                  });
    }
    return decided.join();
  }

  /** Throws if another copy has been written since this one was taken. */
  void requireLatest() throws IOException {
    var _ = held();
    trouble = null;
  }

  Optional<String> warning() {
    return Optional.ofNullable(trouble);
  }
}
