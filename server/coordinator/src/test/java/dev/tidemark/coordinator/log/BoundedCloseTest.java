package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class BoundedCloseTest {
  @Test
  void aCloseThatIsDeadlockedIsGivenUp() {
    var lock = new Semaphore(0);
    try {
      assertThatThrownBy(
              () -> BoundedClose.close(lock::acquireUninterruptibly, Duration.ofMillis(1)))
          .hasCauseInstanceOf(TimeoutException.class);
    } finally {
      lock.release();
    }
  }

  @Test
  void aCloseThatFailsSaysWhy() {
    Closeable failing =
        () -> {
          throw new IOException("the disk is gone");
        };
    assertThatThrownBy(() -> BoundedClose.close(failing, Duration.ofHours(1)))
        .hasRootCauseMessage("the disk is gone");
  }
}
