package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The {@code up} command as a script meets it: a process, a signal and {@code cluster.json}. */
class UpTest {
  private final Path dir = Clusters.emptyDir("up and down");
  private final List<Process> started = new ArrayList<>();

  @TempDir Path elsewhere;

  @AfterEach
  void stop() throws InterruptedException {
    for (Process process : started) {
      process.destroy();
      process.waitFor();
    }
  }

  @Test
  void stopsOnASignalAndBringsTheDataBack() throws Exception {
    Process up = up();
    ClusterFile first = ClusterFile.read(dir);
    assertThat(first.processes())
        .extracting(ClusterFile.Entry::id)
        .containsExactly("c1", "c2", "c3", "w1", "n1", "n2");
    assertThat(first.processes())
        .allSatisfy(each -> assertThat(each.command()).containsSequence("-Dfirst=1", "-Dsecond=2"));
    Shop shop;
    long version;
    try (var client = TidemarkClient.connect(first.url())) {
      shop = new Shop(client, "shop", 2).write(3);
      version = shop.checkWhole(client).version();
    }

    ClusterFile.Entry n2 = first.processes().getLast();
    ProcessHandle.of(n2.pid()).orElseThrow().destroyForcibly();
    Eventually.holds(() -> assertThat(log()).content().contains("node n2 has stopped"));
    Process again =
        new ProcessBuilder(n2.command())
            .directory(elsewhere.toFile())
            .redirectErrorStream(true)
            .redirectOutput(elsewhere.resolve("n2.log").toFile())
            .start();
    started.add(again);
    Eventually.holds(
        () -> assertThat(ClusterFile.read(dir).processes().getLast().pid()).isEqualTo(again.pid()));

    up.destroy();
    up.waitFor();
    assertThat(again.waitFor(Eventually.LIMIT)).isTrue();
    assertThat(first.processes()).allSatisfy(p -> assertThat(ProcessHandle.of(p.pid())).isEmpty());
    assertThat(dir.resolve("cluster.json")).doesNotExist();

    up();
    try (var client = TidemarkClient.connect(ClusterFile.read(dir).url())) {
      assertThat(shop.checkWhole(client).version()).isGreaterThanOrEqualTo(version);
    }
  }

  @Test
  void itsProcessesRestartInTurnWhileItServes() throws Exception {
    up();
    ClusterFile before = ClusterFile.read(dir);
    List<String> nodes = before.processes().stream().skip(4).map(ClusterFile.Entry::url).toList();
    try (var client = TidemarkClient.builder(nodes).build()) {
      Shop shop = new Shop(client, "shop", 2).write(3);
      shop.whileSearching(
          () -> Cli.OFFLINE.ok("restart", "--dir=" + dir, "--role=node", "--url=" + before.url()));
    }
    for (ClusterFile.Entry process : before.processes()) {
      assertThat(process.running().isEmpty()).isEqualTo(nodes.contains(process.url()));
    }
  }

  /** Without the whole store, a group that has restarted gives its nodes nothing to load. */
  @ParameterizedTest
  @CsvSource({"store/1, n1, Cannot load 1/", "store, c1, has no mark of this cluster"})
  void whoeverCannotReadTheStoreSaysSoInItsLog(String gone, String id, String words)
      throws Exception {
    Process up = up();
    try (var client = TidemarkClient.connect(ClusterFile.read(dir).url())) {
      new Shop(client, "shop", 2).write(1).checkWhole(client);
      client.admin().compact("shop"); // A small seal is in the log until it is compacted.
      Eventually.settled(client, "shop");
    }
    up.destroy();
    up.waitFor();
    // With its disk, n2 would give n1 the files.
    for (String folder : List.of(gone, "n1", "n2")) {
      Files.move(dir.resolve(folder), dir.resolve(folder.replace("/", "") + ".gone"));
    }
    started.add(Cli.process(log(), "up", "--dir=" + dir, "--port=0", "--nodes=2").start());
    Eventually.holds(
        () -> assertThat(dir.resolve("logs/" + id + ".log")).content().contains(words));
  }

  @Test
  void anEngineStartsWhereTheCommandWasTyped() throws IOException {
    Files.writeString(elsewhere.resolve("engine.sh"), "echo found it >&2; exec cat >/dev/null");
    started.add(
        Cli.process(log(), "up", "--dir=" + dir, "--port=0", "--nodes=1", "--engine=e=sh engine.sh")
            .directory(elsewhere.toFile())
            .start());
    Eventually.holds(
        () -> assertThat(dir.resolve("logs/n1.log")).content().contains("Engine e: found it"));
  }

  @Test
  void aFailedStartSaysWhy() {
    assertThat(
            Cli.OFFLINE.fails(
                "up", "--dir=" + dir, "--port=0", "--nodes=1", "--store=ftp://nowhere"))
        .contains("stopped while starting", "a store is a directory or s3://");
  }

  private Process up() throws IOException {
    ProcessBuilder command =
        Cli.process(log(), "up", "--dir=" + dir, "--port=0", "--nodes=2", "--memory=32m");
    command.environment().put("TIDEMARK_JAVA_OPTS", " -Dfirst=1  -Dsecond=2");
    Process up = command.start();
    started.add(up);
    Eventually.holds(
        () -> assertThat(!up.isAlive() || Files.exists(dir.resolve("cluster.json"))).isTrue());
    assertThat(up.isAlive()).as(Files.readString(log())).isTrue();
    return up;
  }

  private Path log() {
    return elsewhere.resolve("up.log");
  }
}
