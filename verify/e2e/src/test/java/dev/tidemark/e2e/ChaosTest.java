package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** A short chaos run at 85% memory keeps every promise. */
@Execution(ExecutionMode.CONCURRENT)
class ChaosTest {
  @Test
  void aShortRunKeepsEveryPromise() {
    Path dir = Clusters.emptyDir("chaos");

    JsonNode verdict =
        run(
            dir,
            "kill,pause,empty_disk,old_disk,kill_all,partition,one_way,delay,clock_jump,store,"
                + "failing_frees,full_disk,slow_log,outage,lost_rows,lost_index");

    assertThat(verdict.path("passed").asBoolean()).isTrue();
    assertThat(verdict.path("checked").path("faults").asInt()).isGreaterThan(3);
    assertThat(verdict.path("checked").path("frees").asInt()).isPositive();
    assertThat(Cli.OFFLINE.json("chaos", "check", dir)).isEqualTo(verdict);
  }

  @Test
  void soDoesOneWithAStrangerAndNodesThatStopOrPause() {
    JsonNode verdict = run(Clusters.emptyDir("chaos-stranger"), "reused_address,stop,pause");

    assertThat(verdict.path("passed").asBoolean()).isTrue();
    assertThat(
            List.of("reused addresses", "graceful stops", "drops", "racing batches", "publishes"))
        .allMatch(what -> verdict.path("checked").path(what).asInt() > 0);
  }

  @Test
  void soDoesOneInWhichADeposedLeaderInstallsASnapshot() {
    JsonNode verdict = run(Clusters.emptyDir("chaos-snapshot"), "left_behind");

    assertThat(verdict.path("passed").asBoolean()).isTrue();
    assertThat(verdict.path("checked").path("installed snapshots").asInt()).isPositive();
  }

  private static JsonNode run(Path dir, String faults) {
    return Cli.OFFLINE.json(
        "chaos",
        "--seed=1",
        "--rounds=1",
        "--seconds=20",
        "--nodes=4",
        "--memory=16m",
        "--collections=3",
        "--rate=40",
        "--faults=" + faults,
        "--dir=" + dir);
  }

  @Test
  void anEmptyHistoryProvesNothing() {
    assertThat(Cli.OFFLINE.run("chaos", "check", "src").exitCode()).isOne();
  }
}
