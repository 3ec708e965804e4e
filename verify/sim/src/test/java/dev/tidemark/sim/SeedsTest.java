package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SeedsTest {
  @Test
  void randomSeedsKeepEveryPromise() {
    var failures = new TreeMap<Long, Throwable>();
    Seeds.run(
        Long.getLong("sim.first", 0),
        Long.getLong("sim.seeds", 100),
        Seeds.Kind.WITHOUT_TAILS,
        Runtime.getRuntime().availableProcessors(),
        outcome -> {
          if (outcome.failure() != null) {
            failures.put(outcome.seed(), outcome.failure());
          }
        });

    assertThat(failures)
        .as("replay one with: tidemark simulate --no-tails --trace --seed SEED")
        .isEmpty();
  }

  @Test
  void packedNodesComeToRestWithTails() {
    Seeds.run(
        0,
        4,
        Seeds.Kind.PACKED_TAILS,
        4,
        outcome -> assertThat(outcome.failure()).as("seed %d", outcome.seed()).isNull());
  }

  @ParameterizedTest
  @EnumSource(names = {"CALLS", "TAIL_CALLS"})
  void lateAndRepeatedCallsUndoNothing(Seeds.Kind kind) {
    Seeds.run(
        0,
        80,
        kind,
        4,
        outcome -> assertThat(outcome.failure()).as("seed %d", outcome.seed()).isNull());
  }

  @ParameterizedTest
  @EnumSource(names = {"TAILS", "SLEEPERS"})
  void tailsKeepEveryPromise(Seeds.Kind kind) {
    Seeds.run(
        0,
        60,
        kind,
        4,
        outcome -> assertThat(outcome.failure()).as("seed %d", outcome.seed()).isNull());
  }

  @Test
  void mostUsualSeedsUseTails() {
    assertThat(LongStream.range(0, 100).mapToObj(seed -> Seeds.resolve(seed, Seeds.Kind.USUAL)))
        .contains(Seeds.Kind.FAULTS, Seeds.Kind.LOADED, Seeds.Kind.PACKED, Seeds.Kind.PACKED_TAILS)
        .filteredOn(Seeds.Kind.TAILS::equals)
        .hasSizeGreaterThan(70);
  }

  @ParameterizedTest
  @EnumSource(names = {"WITHOUT_TAILS", "TAILS"})
  void aSeedReplaysExactly(Seeds.Kind kind) {
    for (long seed = 0; seed < 10; seed++) {
      var first = new ArrayList<Integer>();
      var second = new ArrayList<Integer>();

      Seeds.Outcome outcome = Seeds.run(seed, kind, line -> first.add(line.hashCode()));

      assertThat(Seeds.run(seed, kind, line -> second.add(line.hashCode()))).isEqualTo(outcome);
      assertThat(second).isEqualTo(first).isNotEmpty();
      assertThat(Seeds.run(seed, kind, null)).as("without a trace").isEqualTo(outcome);
    }
  }

  /** The full sizes run under {@code tidemark simulate --cluster}. */
  @Test
  void aSmallTidewellStaysFresh() {
    Tidewell.Result result = new Tidewell(12, 48, 16).run(1, 20);

    assertThat(result.fill()).isBetween(0.84, 0.86);
    assertThat(result.refusals() + result.refusedSeals()).isZero();
    assertThat(result.p99Ms()).isLessThanOrEqualTo(500);
    assertThat(result.failoverMs()).isLessThanOrEqualTo(3_000);
  }
}
