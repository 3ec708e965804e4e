package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.wire.FaultPlan;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A cell that is replaced while it sleeps, and wakes. */
class GhostCellTest {
  private static final String SECOND = "cell2";
  private static final String SHOP = "/v1/collections/shop";
  private static final String IN_SECOND = "{\"fields\": {\"n\": \"long\"}, \"cell\": \"cell2\"}";

  @Test
  void aForgottenCellAcknowledgesNothingFromItsFirstMomentAwake() {
    try (LocalCluster cluster = Clusters.named("ghost").cells(2).nodes(1).start()) {
      var service = new Http(cluster.url());
      var ghost = new Http(cluster.process("cell2-n1").url());
      Eventually.holds(() -> service.put(SHOP, IN_SECOND).ok());
      Eventually.holds(() -> ghost.post(SHOP + "/rows", "{\"id\": \"a\"}").ok());
      List<LocalProcess> second =
          cluster.processes().stream().filter(process -> process.cell().equals(SECOND)).toList();

      List<LocalProcess> first = cluster.processes("first", Role.COORDINATOR);

      second.forEach(LocalProcess::pause);
      // These wait in the ghost's sockets, so they are the first things that it reads.
      var write = async(() -> ghost.post(SHOP + "/rows", "{\"id\": \"lost\"}"));
      var search = async(() -> ghost.post(SHOP + "/search", ""));
      var cli = new Cli(List.of("--url=" + service.node()));
      Eventually.holds(
          () -> assertThat(cli.fails("forget-cell", SECOND)).contains("not known to be stopped"));
      cli.ok("forget-cell", SECOND, "--assume-stopped");
      // With the first cell silent too, nobody tells the ghost.
      first.forEach(LocalProcess::pause);
      second.forEach(LocalProcess::resume);
      assertThat(search.join().status()).isEqualTo(503);
      assertThat(ghost.get(SHOP).body()).contains("has not been replaced");

      first.forEach(LocalProcess::resume);
      Eventually.holds(() -> assertThat(ghost.get("/readyz").body()).contains("was forgotten"));
      Eventually.holds(
          () ->
              assertThat(cluster.processes(SECOND, Role.COORDINATOR))
                  .map(member -> new Http(member.url()).get("/readyz").body())
                  .anyMatch(body -> body.contains("was forgotten")));
      assertThat(ghost.post(SHOP + "/search", "{\"min_version\": 1}").status()).isEqualTo(503);
      assertThat(write.join().status()).isEqualTo(503);
      Eventually.holds(() -> assertThat(service.get(SHOP).status()).isEqualTo(404));
    }
  }

  @Test
  @Tag("slow")
  void aCellThatRunsOnOutOfReachIsEvictedBeforeItIsForgotten() {
    try (LocalCluster cluster =
        ShortLease.cluster("cut-off").cells(2).nodes(1).faultHooks(true).start()) {
      var ghost = new Http(cluster.process("cell2-n1").url());
      Eventually.holds(() -> ghost.put(SHOP, IN_SECOND).ok());
      Eventually.holds(() -> ghost.post(SHOP + "/rows", "{\"id\": \"a\"}").ok());
      var cli = new Cli(List.of("--url=" + cluster.url()));
      cutOff(cluster.process("cell2-n1"), Set.of("n1"));
      List<LocalProcess> members = cluster.processes(SECOND, Role.COORDINATOR);
      members.forEach(member -> cutOff(member, Set.of("c1", "c2", "c3")));

      Eventually.holds(
          () -> assertThat(cli.fails("forget-cell", SECOND)).contains("not known to be stopped"));
      assertThat(cli.fails("forget-cell", SECOND, "--old-store=" + cluster.store("first")))
          .contains("not the store of cell " + SECOND);
      Eventually.holds(() -> ghost.post(SHOP + "/rows", "{\"id\": \"kept\"}").ok());
      cli.ok("forget-cell", SECOND, "--old-store=" + cluster.store(SECOND));

      assertThat(ghost.post(SHOP + "/rows", "{\"id\": \"lost\"}").status()).isEqualTo(503);
    }
  }

  private static void cutOff(LocalProcess process, Set<String> from) {
    process.setFaults(new FaultPlan(from, from, Map.of(), 0, "", Map.of()));
  }

  @Test
  void aCellOutlivesItsLeadersRestartWhileTheFirstCellIsDown() {
    try (LocalCluster cluster = Clusters.named("witness").cells(2).nodes(1).start()) {
      var second = new Http(cluster.process("cell2-n1").url());
      Eventually.holds(() -> second.put(SHOP, IN_SECOND).ok());
      Eventually.holds(() -> second.post(SHOP + "/rows", "{\"id\": \"a\"}").ok());
      cluster.processes("first", Role.COORDINATOR).forEach(LocalProcess::kill);

      for (LocalProcess member : cluster.processes(SECOND, Role.COORDINATOR)) {
        member.restart();
        Eventually.holds(() -> second.post(SHOP + "/rows", "{\"id\": \"b\"}").ok());
      }
    }
  }

  private static CompletableFuture<Http.Reply> async(Supplier<Http.Reply> call) {
    return CompletableFuture.supplyAsync(call, Thread::startVirtualThread);
  }
}
