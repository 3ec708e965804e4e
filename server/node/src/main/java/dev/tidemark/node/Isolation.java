package dev.tidemark.node;

import dev.tidemark.core.keeper.Directory;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Method;
import dev.tidemark.wire.Periodic;
import dev.tidemark.wire.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells an outage of the coordinators from this node's own loss of touch, by asking other nodes. In
 * an outage every node stays ready, since searches that carry a version go on. A node that alone
 * hears no leader only falls behind, and a load balancer should pass it over (StrangersTest).
 */
final class Isolation {
  /** Takes any value, and answers whether the node hears a leader. */
  private static final Method<Boolean, Boolean> HEARS_LEADER =
      Method.of(49, Boolean.class, Boolean.class);

  private static final long PERIOD_MS = 1_000;
  private static final int NODES_ASKED = 3;

  /**
   * Just over the time between a leader's announcements. When a leader falls silent, nodes give it
   * up at different moments. The first would take itself for cut off if the others still vouched.
   */
  private static final long RECENT_MS = 3_000;

  private final Wire wire;
  private final CoordinatorLink link;
  private final Directory directory;
  private volatile boolean isolated;

  Isolation(Wire wire, CoordinatorLink link, Directory directory) {
    this.wire = wire;
    this.link = link;
    this.directory = directory;
    var _ =
        Periodic.schedule(
            wire.linkLoop(), this::review, PERIOD_MS, PERIOD_MS, TimeUnit.MILLISECONDS);
  }

  Handlers addTo(Handlers handlers) {
    return handlers.serve(
        HEARS_LEADER,
        (_, _) -> CompletableFuture.completedFuture(link.hasHeardLeaderWithin(RECENT_MS)));
  }

  boolean isIsolated() {
    return isolated && !link.isConnected();
  }

  private void review() {
    if (link.isConnected()) {
      isolated = false;
      return;
    }
    var others = new ArrayList<>(directory.nodes());
    others.removeIf(node -> node.id().equals(wire.id()));
    Collections.shuffle(others);
    List<CompletableFuture<Boolean>> asked =
        others.stream()
            .limit(NODES_ASKED)
            .map(node -> wire.call(node.address(), HEARS_LEADER, true, PERIOD_MS))
            .toList();
    var _ =
        CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> conclude(asked));
  }

  private void conclude(List<CompletableFuture<Boolean>> asked) {
    List<Boolean> answers =
        asked.stream()
            .filter(call -> !call.isCompletedExceptionally())
            .map(CompletableFuture::join)
            .toList();
    // One other node that is silent may just be down.
    isolated = answers.contains(true) || (answers.isEmpty() && asked.size() > 1);
  }
}
