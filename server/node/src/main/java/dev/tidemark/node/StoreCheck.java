package dev.tidemark.node;

import dev.tidemark.core.keeper.ViewKeeper;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.StampQuestion;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node from being ready until it has once reached its store. A new node holds nothing, so
 * it would look caught up, and a rollout with a wrong bucket or key would go on to replace them
 * all. It also learns which store is the cluster's, and confines the node to that one.
 *
 * <p>A node that serves copies from its own disk need not wait if no other node reaches the store
 * either. That is an outage and no mistake in its flags, and the nodes that restart during one
 * would otherwise leave the load balancer one by one (StoreOutageTest).
 */
final class StoreCheck implements AutoCloseable {
  private static final Duration RETRY = Duration.ofSeconds(1);

  private static final long CALL_MS = 10_000;
  private static final long ASK_MS = 5_000;
  private static final int NODES_ASKED = 5;

  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private volatile boolean downForAll;
  private volatile @Nullable String obstacle = "it has yet to reach the store";

  private final ObjectStore store;
  private volatile StoreId.@Nullable Source id;

  StoreCheck(ObjectStore store) {
    this.store = store;
    store.confineTo(this::id);
  }

  void start(Wire wire, CoordinatorLink link, ViewKeeper<?> keeper) {
    threads.add(
        Thread.ofPlatform().daemon().name("store-check").start(() -> untilProven(wire, link)));
    threads.add(Thread.ofVirtual().name("store-outage").start(() -> lookForOutage(wire, keeper)));
  }

  private StoreId id() throws IOException {
    StoreId.Source known = id;
    if (known == null) {
      throw new IOException("this node has yet to hear which store is the cluster's");
    }
    return known.get();
  }

  private void untilProven(Wire wire, CoordinatorLink link) {
    try {
      while (!proves(wire, link)) {
        Thread.sleep(RETRY);
      }
    } catch (InterruptedException _) {
      // The node is stopping.
    }
  }

  /** A cluster has no mark until its first worker starts, and any store will do until then. */
  private boolean proves(Wire wire, CoordinatorLink link) throws InterruptedException {
    try {
      store.check();
      if (id == null) {
        long mark = link.call(new Call.WhichStore(0), CALL_MS).get().mark();
        id = mark == 0 ? null : () -> new StoreId(wire.cluster(), mark);
      }
      if (id != null) {
        store.prove();
      }
      obstacle = null;
      return id != null;
    } catch (IOException e) {
      obstacle = "cannot use the store: " + e.getMessage();
    } catch (ExecutionException _) {
      obstacle = obstacle == null ? null : "waiting for a leading coordinator";
    }
    return false;
  }

  /** It asks once, or the first node to see the outage end would make this one unready. */
  private void lookForOutage(Wire wire, ViewKeeper<?> keeper) {
    try {
      while (obstacle != null) {
        if (keeper.caughtUp() && keeper.memory().currentBytes() > 0) {
          downForAll = !anotherReachesIt(wire, keeper.directory().nodes());
          return;
        }
        Thread.sleep(RETRY);
      }
    } catch (InterruptedException _) {
      // The node is stopping.
    }
  }

  /** A node answers a question about a stamp only if it can read the cluster's store. */
  private static boolean anotherReachesIt(Wire wire, Collection<NodeInfo> nodes) {
    var others = new ArrayList<>(nodes);
    others.removeIf(node -> node.id().equals(wire.id()));
    Collections.shuffle(others);
    List<CompletableFuture<Boolean>> answered =
        others.stream()
            .limit(NODES_ASKED)
            .map(
                node ->
                    wire.call(node.address(), StampQuestion.METHOD, new StampQuestion(0), ASK_MS)
                        .handle((_, failure) -> failure == null))
            .toList();
    return answered.stream().anyMatch(CompletableFuture::join);
  }

  CompletableFuture<Boolean> hasStamp(long cluster, long stamp) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            boolean has = store.tenancy().hasStamp(cluster, stamp);
            if (!has) {
              store.prove();
            }
            return has;
          } catch (IOException e) {
            throw new TidemarkException(ErrorCode.UNAVAILABLE, "the store failed: " + e, e);
          }
        },
        Thread::startVirtualThread);
  }

  Optional<String> whyNotReady() {
    return downForAll ? Optional.empty() : obstacle();
  }

  Optional<String> obstacle() {
    return Optional.ofNullable(obstacle);
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
