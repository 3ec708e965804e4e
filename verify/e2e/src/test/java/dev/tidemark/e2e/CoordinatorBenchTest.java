package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bench.coordinators.CoordinatorBenchmark;
import dev.tidemark.bench.workload.Workloads;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A very small {@code bench coordinators}, so that its stand-ins keep up with the protocol. */
@EnabledOnOs(OS.LINUX)
class CoordinatorBenchTest {
  @Test
  void everyWriteIsOfferedAndReachesItsCopies() throws IOException {
    Map<String, String> settings =
        Map.of(
            "cluster.nodes", "6",
            "cluster.workers", "1",
            "cluster.budget_bytes", Long.toString(64 << 20),
            "cluster.fill", "0.3",
            "data.collections", "6",
            "seals.rate", "300",
            "warmup_seconds", "0",
            "seconds", "4");

    CoordinatorBenchmark.Result result =
        new CoordinatorBenchmark(Workloads.of("prices-full", null, settings), 1, _ -> {})
            .run(Clusters.emptyDir("coordinator-bench"));

    assertThat(result.faults()).isEmpty();
    assertThat(result.saved())
        .isBetween(1_100L, 1_300L)
        .isEqualTo(result.saves().all().finished())
        .isEqualTo(result.freshness().all().finished());
  }
}
