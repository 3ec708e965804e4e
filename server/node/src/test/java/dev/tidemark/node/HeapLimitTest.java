package dev.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class HeapLimitTest implements HeapLimit.Heap {
  private static final long FIRST_BYTES = 500 << 20;
  private static final Duration PAUSE = HeapLimit.POLL;

  private long committed = FIRST_BYTES;
  private long charged;
  private int collections;
  private final HeapLimit limit = new HeapLimit(this, () -> charged);

  @Test
  void aHeapIsCollectedOnlyOnceItOutgrowsItsFirstSizeAndItsObjects() {
    charged = 10 << 20;
    committed = FIRST_BYTES + HeapLimit.GROWTH_BYTES + charged;
    limit.check();
    assertThat(collections).isZero();

    charged--;
    limit.check();
    assertThat(collections).isOne();
  }

  @Test
  void aHeapThatCannotShrinkIsLeftToWorkMostOfTheTime() {
    committed = FIRST_BYTES + HeapLimit.GROWTH_BYTES + 1;
    check(2 * HeapLimit.REST_PER_PAUSE);
    assertThat(collections).isEqualTo(2);
  }

  @Test
  void aHeapFarPastItsLimitIsCollectedSooner() {
    committed = 2 * FIRST_BYTES;
    check(2 * HeapLimit.URGENT_REST_PER_PAUSE);
    assertThat(collections).isEqualTo(2);
  }

  @Test
  void largeSearchesWaitForGarbageToGoButNotForWhatIsLive() {
    committed = FIRST_BYTES + 2 * HeapLimit.GROWTH_BYTES;
    assertThat(limit.isOverdue()).isFalse();
    committed = 2 * FIRST_BYTES;
    assertThat(limit.isOverdue()).isTrue();

    limit.check();
    assertThat(limit.isOverdue()).isFalse();
    committed += HeapLimit.GROWTH_BYTES + 1;
    assertThat(limit.isOverdue()).isTrue();
  }

  private void check(int times) {
    for (int i = 0; i < times; i++) {
      limit.check();
    }
  }

  @Override
  public long committedBytes() {
    return committed;
  }

  @Override
  public Duration collect() {
    collections++;
    return PAUSE;
  }
}
