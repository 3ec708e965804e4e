package dev.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TroubleTest {
  private final AtomicLong nowMs = new AtomicLong();
  private final Trouble trouble = new Trouble(nowMs::get);

  @Test
  void aFailureOutlastsTheNextSuccessAndThenPassesWithNoRequest() {
    trouble.failed("down", false);
    trouble.succeeded();
    assertThat(trouble.reason()).contains("down");
    trouble.failed("down", false);
    nowMs.addAndGet(Trouble.SHOWN_MS);
    assertThat(trouble.reason()).isEmpty();
  }

  @Test
  void aFailedSweepIsShownUntilOneSucceeds() {
    trouble.failed("cannot delete", true);
    nowMs.addAndGet(100 * Trouble.SHOWN_MS);
    assertThat(trouble.reason()).contains("cannot delete");
    trouble.succeeded();
    assertThat(trouble.reason()).isEmpty();
  }

  @Test
  void aRequestThatHangsIsShownWhileItDoes() {
    try (Trouble.Request _ = trouble.begin(2_000)) {
      assertThat(trouble.reason()).isEmpty();
      nowMs.addAndGet(2_001);
      assertThat(trouble.reason()).contains("it does not answer");
    }
    assertThat(trouble.reason()).isEmpty();
  }
}
