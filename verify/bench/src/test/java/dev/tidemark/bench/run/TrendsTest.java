package dev.tidemark.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bench.report.Guard;
import org.junit.jupiter.api.Test;

class TrendsTest {
  @Test
  void aLeakShowsUnderLargerCycles() {
    var trends = new Trends();
    for (int sample = 0; sample < 120; sample++) {
      trends.add("cycles", 100 + 50 * (sample % 17));
      trends.add("leaks", 100 + 50 * (sample % 17) + sample);
    }
    var tally = new Tally(_ -> {}, () -> {});
    trends.conclude(tally, 1.2);
    assertThat(tally.findings()).extracting(Guard::passed).containsExactly(true, false);
  }

  @Test
  void oneFiguresSlackHidesNoLeakOfAnother() {
    var trends = new Trends();
    for (int sample = 0; sample < 20; sample++) {
      trends.add("disks, MiB", 20 + sample, 16);
      trends.add("heaps, MiB", 20 + sample);
    }
    var tally = new Tally(_ -> {}, () -> {});
    trends.conclude(tally, 1.2);
    assertThat(tally.findings()).extracting(Guard::passed).containsExactly(true, false);
  }
}
