package dev.tidemark.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.backup.RemoteCatalog;
import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.group.Fitness;
import dev.tidemark.coordinator.group.LogEnd;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.MemberStatus;
import dev.tidemark.coordinator.group.Network;
import dev.tidemark.coordinator.group.RejoinGuard;
import dev.tidemark.coordinator.group.SkipOrders;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Reach;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RemoteCatalogTest {
  private final AtomicLong term = new AtomicLong(1);
  private final Map<String, String> addresses = new ConcurrentHashMap<>();

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aCallLeavesALeaderThatFallsSilentOnceAnotherLeads() {
    try (var first = new Wire("c1", 1, WireOptions.DEFAULT);
        var second = new Wire("c2", 1, WireOptions.DEFAULT);
        var operator = new Wire("operator", 1, WireOptions.DEFAULT)) {
      var catalog = new RemoteCatalog(operator, List.of(leaderOf(1, first), leaderOf(2, second)));

      assertThat(catalog.findsNotesOf(7)).isTrue();
    }
  }

  /** The first that is called never answers, and the next term begins. */
  private String leaderOf(long ownTerm, Wire wire) {
    String address =
        wire.listen(
            "127.0.0.1:0",
            new Handlers()
                .serve(
                    Network.METHOD,
                    (_, _) -> completedFuture(Format.encode(status(wire.id(), ownTerm))))
                .serve(
                    RemoteCatalog.FIND_NOTES,
                    (_, _) ->
                        term.compareAndSet(1, 2)
                            ? new CompletableFuture<>()
                            : completedFuture(true)));
    addresses.put(wire.id(), address);
    return address;
  }

  private MemberStatus status(String id, long ownTerm) {
    return new MemberStatus(
        new Member(id, addresses.get(id)),
        1,
        term.get(),
        new LogEnd(1, 1),
        RejoinGuard.Stage.OPEN,
        term.get() == ownTerm,
        false,
        false,
        Set.of(),
        Set.of(),
        0,
        List.of(),
        false,
        new Fitness(0, 0, Reach.Count.NONE),
        SkipOrders.NONE);
  }
}
