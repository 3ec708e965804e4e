package dev.tidemark.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tidemark.bench.run.Plan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SizingTest {
  private static final long SEED = 7;

  private static Workload prices(double rowsTimes) {
    return Workloads.of("prices", 0.1, Map.of("data.rows_times", Double.toString(rowsTimes)));
  }

  @Test
  void findsTheRowsThatFillNodesOfAGivenSize() {
    var sizing = new Sizing();
    for (long budget : List.of(32L << 20, 1L << 30)) {
      Workload fitted = prices(sizing.rowsTimes(prices(1), SEED, budget));
      assertThat(sizing.budget(fitted.cluster(), Dataset.allOf(fitted, SEED)))
          .isCloseTo(budget, withinPercentage(2));
    }
  }

  @Test
  void multipliesTheRowsThatWereDrawn() {
    List<Dataset> plain = Dataset.allOf(Workloads.of("prices", 0.1, Map.of()), SEED);
    assertThat(Dataset.allOf(prices(1), SEED)).isEqualTo(plain);
    assertThat(Dataset.allOf(prices(5), SEED).stream().map(Dataset::rows))
        .isEqualTo(plain.stream().map(each -> 5 * each.rows()).toList());
  }

  @Test
  void refusesMoreRowsThanThereAreIds() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Dataset.allOf(prices(1e9), SEED))
        .withMessageContaining("use more collections");
  }

  @Test
  void refusesARecordThatDoesNotFitUntilGeneratorsShareIt() {
    Workload full = Workloads.of("prices-full", null, Map.of("data.rows_times", "5"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Plan(full, SEED, Part.WHOLE).requireRecordFits(1L << 30))
        .withMessageContaining("Use more generators");
    new Plan(full, SEED, new Part(1, 4)).requireRecordFits(1L << 30);
  }
}
