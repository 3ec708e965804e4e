package dev.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.UploadEpoch;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KnownEpochTest {
  private static final long HALF_MS = KnownEpoch.DRAIN_MS / 2;

  private final EmbeddedChannel time = new EmbeddedChannel();
  private final KnownEpoch epoch = new KnownEpoch(time.eventLoop());

  @BeforeEach
  void stopTheClock() {
    time.freezeTime();
  }

  @Test
  void theFirstNewsIsUsedAtOnceAndOldNewsNever() {
    assertThat(epoch.stamp()).isNull();
    hear(5);
    assertThat(epoch.stamp()).isEqualTo(5);
    hear(4);
    pass(HALF_MS);
    pass(HALF_MS);
    assertThat(epoch.stamp()).isEqualTo(5);
  }

  @Test
  void whatIsReadOnWakingBearsTheEpochFromBeforeThePause() {
    hear(5);
    hear(20);
    pass(HALF_MS);
    assertThat(epoch.latest().number()).isEqualTo(20);
    assertThat(epoch.stamp()).isEqualTo(5);
    pass(HALF_MS);
    assertThat(epoch.stamp()).isEqualTo(20);
  }

  @Test
  void aSecondPauseDoesNotCountAsTimeToRead() {
    hear(5);
    hear(20);
    pass(100 * HALF_MS);
    assertThat(epoch.stamp()).isEqualTo(5);
  }

  private void hear(long number) {
    epoch.heard(new UploadEpoch(number, 60_000));
  }

  private void pass(long ms) {
    time.advanceTimeBy(ms, TimeUnit.MILLISECONDS);
    time.runScheduledPendingTasks();
  }
}
