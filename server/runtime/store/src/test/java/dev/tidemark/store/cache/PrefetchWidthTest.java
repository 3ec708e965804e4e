package dev.tidemark.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrefetchWidthTest {
  private final PrefetchWidth width = new PrefetchWidth();
  private long nowMs;

  /** Its widths over a minute, beside some loads on a link that so many streams would fill. */
  private IntSummaryStatistics run(int loads, double linkStreams) {
    var widths = new IntSummaryStatistics();
    for (int i = 0; i < 300; i++, nowMs += 200) {
      int running = nowMs == 0 ? 0 : width.get();
      int streams = loads + running;
      width.review(
          streams == 0
              ? OptionalDouble.empty()
              : OptionalDouble.of(Math.min(1, linkStreams / streams)),
          running,
          nowMs);
      widths.accept(width.get());
    }
    return widths;
  }

  @Test
  void slowRequestsOnAFreeLinkAllRunAtOnce() {
    assertThat(run(2, 1_000).getAverage()).isGreaterThan(0.95 * PrefetchWidth.MOST);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 12, 32})
  void loadsKeepMostOfAFullLink(int loads) {
    assertThat(run(loads, 1).getAverage()).isLessThan(loads / 4.0);
  }

  @Test
  void anIdleLinkIsUsedHoweverSlowAndGivenBackToALoad() {
    assertThat(run(0, 0.1).getMin()).isOne();
    assertThat(run(1, 0.1).getAverage()).isLessThan(0.1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void aDipOnAFreeLinkIsMadeUpForWithinASecond(int readings) {
    for (int i = 0; i < 3 + readings + 5; i++, nowMs += 200) {
      double speed = i >= 3 && i < 3 + readings ? 0.4 : 1;
      width.review(OptionalDouble.of(speed), i == 0 ? 0 : width.get(), nowMs);
    }
    assertThat(width.get()).isEqualTo(PrefetchWidth.MOST);
  }
}
