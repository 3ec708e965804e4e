package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bench.report.Guard;
import dev.tidemark.bench.report.Report;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A very small {@code bench prices}, so that its judge and the real engine are known to agree. */
class PricesBenchTest {
  private static Report run(String name, int seconds, String fault) {
    Path dir = Clusters.emptyDir(name);
    Cli.OFFLINE.run(
        "bench",
        "prices",
        "--collections=3",
        "--nodes=3",
        "--writes=60",
        "--searches=40",
        "--warmup=0",
        "--seconds=" + seconds,
        "--fault=" + fault,
        "--set=cluster.workers=1",
        "--set=cluster.budget_bytes=" + (64 << 20),
        "--set=searches.scanned_share=1",
        "--seed=1",
        "--dir=" + dir,
        "--out=" + dir.resolve("report.json"));

    return Report.read(dir.resolve("report.json"));
  }

  @Test
  void everyWriteIsServedAndEveryAnswerIsRightThoughANodeIsKilled() {
    Report report = run("prices", 5, "kill:n2@2+1");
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

  @Test
  @Tag("slow")
  void onlyTheLastSecondsAreLostWithEveryCoordinatorsDisk() {
    Report report = run("prices-wiped", 12, "wipe:coordinators@8+0");

    assertThat(report.audit().examples()).isEmpty();
    assertThat(report.audit().unjudged()).isZero();
    assertThat(report.findings()).allMatch(Guard::passed);
    assertThat(report.count(Report.BATCHES_SAVED)).isEqualTo(report.count(Report.BATCHES_OFFERED));
    assertThat(report.figures()).containsKey("wipe at 8 s" + Report.OLDEST_LOST_WRITE);
  }
}
