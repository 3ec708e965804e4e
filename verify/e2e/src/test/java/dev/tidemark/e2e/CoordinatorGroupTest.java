package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.client.Batch;
import dev.tidemark.coordinator.CoordinatorConfig;
import dev.tidemark.coordinator.CoordinatorProcess;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.Network;
import dev.tidemark.coordinator.group.Poller;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Ports;
import dev.tidemark.local.Role;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.wire.FaultPlan;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Writes and promotion go on, and nothing is lost, whatever befalls one coordinator. */
@Execution(ExecutionMode.CONCURRENT)
class CoordinatorGroupTest {
  private static final Path PRLIMIT = Path.of("/usr/bin/prlimit");

  @TempDir Path dir;
  private LocalCluster cluster;
  private Writer writer;

  @BeforeEach
  void start(TestInfo test) {
    cluster =
        Clusters.named("group-" + test.getTestMethod().orElseThrow().getName())
            .nodes(1)
            .faultHooks(true)
            .arguments(Role.COORDINATOR, "--snapshot-every=10")
            .start();
    writer = new Writer(cluster);
    writer.writeAndFindAll();
  }

  @AfterEach
  void stop() {
    writer.close();
    cluster.close();
  }

  private LocalProcess leader() {
    return cluster.process(writer.client.admin().cluster().leader());
  }

  private void awaitWholeGroup() {
    await()
        .atMost(Eventually.LIMIT)
        .until(
            () ->
                writer.client.admin().cluster().coordinators().stream()
                    .allMatch(ClusterStatus.Member::up));
  }

  /** With {@code -Drounds=N} this also measures how long a row then takes to be searchable. */
  @Test
  void theLeaderIsKilledAndWipedThenPaused() {
    for (int round = 0; round < Integer.getInteger("rounds", 1); round++) {
      LocalProcess killed = leader();
      writeAfter("kill", killed::kill);
      killed.wipe();
      killed.start();
      killed.awaitReady();

      LocalProcess paused = leader();
      writeAfter("pause", paused::pause);
      paused.resume();
      awaitWholeGroup();
      writer.writeAndFindAll();
    }
    // A second claim would stop the sweep.
    assertThat(cluster.dir().resolve("store/clusters").toFile().list()).hasSize(1);
  }

  @Test
  void aLeaderThatTheNodeCannotHearGivesWay() {
    LocalProcess mute = leader();
    mute.setFaults(new FaultPlan(Set.of("n1"), Set.of(), Map.of(), 0, "", Map.of()));
    Eventually.holds(() -> assertThat(leader()).isNotSameAs(mute));
    writer.writeAndFindAll();
  }

  private void writeAfter(String fault, Runnable inflict) {
    long started = System.nanoTime();
    inflict.run();
    writer.writeAndFindAll();
    System.out.printf(
        "searchable %d ms after %s%n", (System.nanoTime() - started) / 1_000_000, fault);
  }

  /** With {@code -Ddead=60} it stays dead for that many seconds more. */
  @Test
  void withOneDeadForGoodRestartingAnotherCostsOnlyItsRestart() throws InterruptedException {
    LocalProcess dead = leader();
    dead.kill();
    List<LocalProcess> rest =
        cluster.processes(Role.COORDINATOR).stream().filter(LocalProcess::isAlive).toList();
    awaitAbsent(dead, rest);
    Thread.sleep(Duration.ofSeconds(Integer.getInteger("dead", 0)));
    for (LocalProcess restarted : rest) {
      writeAfter(
          "restart",
          () -> {
            restarted.kill();
            restarted.start();
          });
      awaitAbsent(dead, rest);
    }
    dead.start();
    awaitWholeGroup();
    writeAfter("kill", rest.getFirst()::kill);
  }

  private static void awaitAbsent(LocalProcess absent, List<LocalProcess> rest) {
    List<String> addresses = rest.stream().map(LocalProcess::address).toList();
    try (var wire = new Wire("operator", 1, WireOptions.DEFAULT)) {
      Eventually.holds(
          () ->
              assertThat(Poller.poll(Network.over(wire), addresses, List.of()).values())
                  .hasSameSizeAs(rest)
                  .allMatch(status -> status.caughtUp() && status.absent().contains(absent.id())));
    }
  }

  @Test
  void anEmptyDiskInAGroupThatRestartedWaitsForForce() throws Exception {
    long termBefore = writer.client.admin().cluster().term();
    LocalProcess emptied = cluster.process("c3");
    cluster.processes(Role.COORDINATOR).forEach(LocalProcess::kill);
    emptied.wipe();
    cluster.processes(Role.COORDINATOR).forEach(LocalProcess::start);
    String command = "tidemark replace-member c3=" + emptied.address() + " --force";
    Eventually.holds(() -> assertThat(emptied.log()).content().contains(command));
    assertThat(new Http(emptied.url()).get("/readyz").status()).isEqualTo(503);

    assertThat(cluster.giveUpDisk(emptied)).as(command).isTrue();
    try {
      writer.writeAndFindAll();
    } catch (TidemarkException e) {
      // Forcing expires the writer's token. If the election outlasts its first attempt, the second
      // is told so, and the outcome is unknown. The same row must then go through at once.
      assertThat(e).hasMessageContaining("can no longer tell whether an earlier attempt");
      writer.writeAndFindAll();
    }
    emptied.awaitReady();
    // The lost disk may have held any number of later terms.
    assertThat(writer.client.admin().cluster().term()).isGreaterThan(termBefore + 1_000_000);
  }

  @Test
  void aRunningNodeServesNoneOfTheWritesThatEveryDiskHasLost() throws IOException {
    List<LocalProcess> group = cluster.processes(Role.COORDINATOR);
    group.forEach(LocalProcess::kill);
    group.forEach(member -> member.saveDisk(dir.resolve(member.id())));
    group.forEach(LocalProcess::start);
    SearchResponse lost = writer.writeAndFindAll();
    group.forEach(member -> assertThat(member.log()).content().doesNotContain("older copies"));

    awaitArchive();
    group.forEach(LocalProcess::kill);
    Files.move(cluster.dir().resolve("store/histories"), cluster.dir().resolve("lost"));
    group.forEach(member -> member.restoreDisk(dir.resolve(member.id())));
    group.forEach(LocalProcess::start);

    // The break that follows expires the client's token, which may fail one write.
    Batch row = new Batch().put("new", Map.of("title", "kettle"));
    long change =
        await()
            .atMost(Eventually.LIMIT)
            .ignoreExceptionsInstanceOf(TidemarkException.class)
            .until(() -> writer.client.write(Writer.COLLECTION, row), saved -> saved > 0);
    SearchResponse now =
        writer.client.search(Writer.COLLECTION, Writer.everyRow().minChange(change).build());
    assertThat(now.hits()).extracting(Hit::id).containsExactlyInAnyOrder("r1", "new");
    assertThat(change).isGreaterThan(lost.through());
  }

  @Test
  void aGroupOnOlderDisksCatchesUpFromTheArchiveBeforeItAnswers() {
    String collection = "/v1/collections/" + Writer.COLLECTION;
    String draft = collection + "/drafts/next";
    var http = new Http(cluster.url());
    SetUp.run(() -> http.put(draft, "{\"from\": \"current\"}").ok());
    List<LocalProcess> group = cluster.processes(Role.COORDINATOR);
    group.forEach(LocalProcess::kill);
    group.forEach(member -> member.saveDisk(dir.resolve(member.id())));
    group.forEach(LocalProcess::start);
    writer.writeAndFindAll();
    long saved = http.post(draft + "/rows", "{\"id\": \"drafted\"}").ok().get("change").asLong();
    awaitArchive();

    cluster.killAll();
    group.forEach(member -> member.restoreDisk(dir.resolve(member.id())));
    cluster.processes().forEach(LocalProcess::start);
    cluster.processes().forEach(LocalProcess::awaitReady);

    assertThat(writer.client.search(Writer.COLLECTION, Writer.everyRow().build()).hits())
        .extracting(Hit::id)
        .containsExactlyInAnyOrder("r1", "r2");
    var restarted = new Http(cluster.url());
    assertThat(restarted.get(draft).ok().get("saved").asLong()).isEqualTo(saved);
    assertThat(restarted.post(draft + "/publish", "{}").body()).contains("may have lost");
    writer.writeAndFindAll();
  }

  @Test
  void soDoesOneThatIsForced() {
    List<LocalProcess> group = cluster.processes(Role.COORDINATOR);
    group.forEach(LocalProcess::kill);
    group.forEach(member -> member.saveDisk(dir.resolve(member.id())));
    group.forEach(LocalProcess::start);
    writer.writeAndFindAll();
    awaitArchive();

    cluster.killAll();
    group.forEach(member -> member.restoreDisk(dir.resolve(member.id())));
    LocalProcess emptied = cluster.process("c3");
    emptied.wipe();
    cluster.processes().forEach(LocalProcess::start);
    Eventually.holds(() -> assertThat(cluster.giveUpDisk(emptied)).isTrue());
    cluster.processes().forEach(LocalProcess::awaitReady);

    assertThat(writer.client.search(Writer.COLLECTION, Writer.everyRow().build()).hits())
        .extracting(Hit::id)
        .containsExactlyInAnyOrder("r1", "r2");
  }

  @Test
  void andOneOnCopiesThatKnowOfNoStoreSinceTheyAreFromBeforeItsRestore() {
    awaitArchive();
    List<LocalProcess> group = cluster.processes(Role.COORDINATOR);
    group.forEach(LocalProcess::kill);
    group.forEach(LocalProcess::wipe);
    group.forEach(LocalProcess::start);
    group.forEach(LocalProcess::awaitReady);
    group.forEach(LocalProcess::pause);
    group.forEach(member -> member.saveDisk(dir.resolve(member.id())));
    group.forEach(LocalProcess::resume);
    Eventually.holds(
        () ->
            assertThatCode(() -> cluster.restoreArchive(group.getFirst()))
                .doesNotThrowAnyException());
    awaitArchive();

    cluster.killAll();
    group.forEach(member -> member.restoreDisk(dir.resolve(member.id())));
    cluster.processes().forEach(LocalProcess::start);
    cluster.processes().forEach(LocalProcess::awaitReady);

    assertThat(writer.client.search(Writer.COLLECTION, Writer.everyRow().build()).hits())
        .extracting(Hit::id)
        .containsExactly("r1");
  }

  @Test
  void oneThatCannotCatchUpAnswersNothingUntilTheLossIsAccepted() throws IOException {
    List<LocalProcess> group = cluster.processes(Role.COORDINATOR);
    group.forEach(LocalProcess::pause);
    group.forEach(member -> member.saveDisk(dir.resolve(member.id())));
    group.forEach(LocalProcess::resume);
    var http = new Http(cluster.url());
    http.put("/v1/collections/later", "{\"fields\": {}}").ok();
    awaitArchive();

    group.forEach(LocalProcess::kill);
    Files.move(cluster.dir().resolve("store/archive"), cluster.dir().resolve("aside"));
    try (Stream<Path> files = Files.list(cluster.dir().resolve("aside"))) {
      Path archive = Files.createDirectory(cluster.dir().resolve("store/archive"));
      for (Path file : files.toList()) {
        Files.writeString(archive.resolve(file.getFileName()), "damaged");
      }
    }
    group.forEach(member -> member.restoreDisk(dir.resolve(member.id())));
    group.forEach(LocalProcess::start);
    Eventually.holds(
        () ->
            assertThat(group)
                .anySatisfy(member -> assertThat(member.log()).content().contains("accept-loss")));
    assertThat(http.get("/v1/collections/later").status()).isEqualTo(503);

    for (LocalProcess member : group) {
      Files.createFile(member.dir().resolve("accept-loss"));
    }
    Eventually.holds(() -> assertThat(http.get("/v1/collections/later").status()).isEqualTo(404));
  }

  private void awaitArchive() {
    var http = new Http(cluster.url());
    Eventually.holds(
        () -> assertThat(http.get("/v1/cluster").ok().get("archive_lag_ms").asLong()).isZero());
  }

  @Test
  void aLeaderThatCannotWriteStopsAndComesBackWhole() throws Exception {
    assumeTrue(Files.exists(PRLIMIT), "needs prlimit");
    LocalProcess full = leader();
    var limit = new ProcessBuilder(PRLIMIT.toString(), "--pid=" + full.pid(), "--fsize=1");
    assertThat(limit.start().waitFor()).isZero();

    writer.writeAndFindAll();
    await().atMost(Eventually.LIMIT).until(() -> !full.isAlive());
    full.start();
    full.awaitReady();
    leader().kill();
    writer.writeAndFindAll();
  }

  @Test
  void aReplacementAtANewAddressCanLeadWithoutAnyRestart() throws IOException {
    cluster.process("c3").kill();
    var replacement = new Member("c3", freeAddress());
    List<Member> members =
        List.of(
            new Member("c1", cluster.process("c1").address()),
            new Member("c2", cluster.process("c2").address()),
            replacement);
    Cli.OFFLINE.ok("replace-member", replacement, "--coordinators=" + members.getFirst().address());

    try (var c3 =
        CoordinatorProcess.start(CoordinatorConfig.of("c3", members, dir.resolve("c3")))) {
      await().atMost(Eventually.LIMIT).until(() -> c3.status().caughtUp());
      // Elections are random, so depose leaders until the new member wins one.
      for (LocalProcess old = leader(); !old.id().equals("c3"); old = leader()) {
        old.pause();
        writer.writeAndFindAll();
        old.resume();
        awaitWholeGroup();
      }
      writer.writeAndFindAll();
      assertThat(writer.client.admin().cluster().coordinators())
          .extracting(ClusterStatus.Member::address)
          .containsExactlyElementsOf(Member.addresses(members));
    }
  }

  static String freeAddress() {
    return "127.0.0.1:" + Ports.next(Set.of());
  }
}
