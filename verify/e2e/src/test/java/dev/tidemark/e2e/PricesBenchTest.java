package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bench.report.Guard;
import dev.tidemark.bench.report.Report;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A very small {@code bench prices}, so that its judge and the real engine are known to agree. */
class PricesBenchTest {
  @Test
  void everyWriteIsServedAndEveryAnswerIsRightThoughANodeIsKilled() {
    Path dir = Clusters.emptyDir("prices");
    Cli.OFFLINE.run(
        "bench",
        "prices",
        "--collections=3",
        "--nodes=3",
        "--writes=60",
        "--searches=40",
        "--warmup=0",
        "--seconds=5",
        "--fault=kill:n2@2+1",
        "--set=cluster.workers=1",
        "--set=cluster.budget_bytes=" + (64 << 20),
        "--set=searches.scanned_share=1",
        "--seed=1",
        "--dir=" + dir,
        "--out=" + dir.resolve("report.json"));

    Report report = Report.read(dir.resolve("report.json"));
    assertThat(report.audit().examples()).isEmpty();
    assertThat(report.audit().scanned()).isPositive();
    assertThat(report.findings()).allMatch(Guard::passed);
    assertThat(report.count(Report.BATCHES_OFFERED))
        .isEqualTo(report.count(Report.BATCHES_SERVED))
        .isEqualTo(report.freshness().all().finished())
        .isBetween(250L, 350L);
    assertThat(report.count(Report.STORE_WRITES)).isPositive();
    assertThat(report.figures()).containsKey("kill n2 at 2 s" + Report.SLOWEST_SAVE);
  }
}
