package dev.tidemark.node.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GarbageTest {
  private static final long WORK_BYTES = 20 << 20;

  private long live = 300 << 20;
  private long dead;
  private int collections;
  private final Garbage garbage =
      new Garbage(
          () -> live + dead,
          () -> {
            dead = 0;
            collections++;
          });

  @Test
  void workNeverStartsOnMoreGarbageThanTheBound() {
    assertThat(mostGarbageOf(100)).isLessThanOrEqualTo(Garbage.MAX_BYTES);
    assertThat(collections).as("one for five pieces, whatever is live").isEqualTo(20);
  }

  @Test
  void whatWasLiveOnceIsNoRoomForGarbage() {
    garbage.awaitRoom();
    live = 10 << 20;

    assertThat(mostGarbageOf(100)).isLessThanOrEqualTo(Garbage.MAX_BYTES);
  }

  private long mostGarbageOf(int pieces) {
    long most = 0;
    for (int i = 0; i < pieces; i++) {
      garbage.awaitRoom();
      most = Math.max(most, dead);
      dead += WORK_BYTES;
    }
    return most;
  }
}
