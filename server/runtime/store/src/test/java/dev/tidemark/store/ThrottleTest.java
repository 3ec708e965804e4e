package dev.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThrottleTest {
  private static final int OFFERED = 10_000;

  private long nowMs;
  private final Throttle throttle = new Throttle(() -> nowMs);
  private int sent;
  private int accepted;

  /** Offers a request each millisecond. */
  private void offer(BooleanSupplier accepts) {
    for (int i = 0; i < OFFERED; i++, nowMs++) {
      if (throttle.tryTurn("1/") == 0) {
        sent++;
        if (accepts.getAsBoolean()) {
          accepted++;
          throttle.accepted("1/");
        } else {
          throttle.refused("1/");
        }
      }
    }
  }

  @Test
  void aFolderThatIsRefusedIsOnlyProbedAndHoldsNoOtherBack() {
    offer(() -> false);
    assertThat(sent).isBetween(10, 20);
    assertThat(throttle.tryTurn("1/")).isPositive();
    assertThat(throttle.tryTurn("2/")).isZero();

    offer(() -> true);
    assertThat(accepted).as("all after the next probe").isGreaterThanOrEqualTo(OFFERED - 1_000);
  }

  @Test
  void refusalsOfAThirdLeaveTheRestGoing() {
    var random = new SplittableRandom(1);
    offer(() -> random.nextInt(3) > 0);
    assertThat(sent).isGreaterThan(OFFERED * 9 / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20})
  void aLimitedRateIsUsedUpAndNotFlooded(int gapMs) {
    offer(() -> accepted <= nowMs / gapMs);
    assertThat(accepted).isGreaterThan(OFFERED / gapMs * 9 / 10);
    assertThat(sent).isLessThan(3 * accepted);
  }
}
