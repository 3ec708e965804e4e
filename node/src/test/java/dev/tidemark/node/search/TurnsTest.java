package dev.tidemark.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The clock is the test's own, and starting a search takes one millisecond of it. */
class TurnsTest {
  private static final long SEARCH_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private long nowNanos;
  private boolean warm = true;
  private final Turns turns = new Turns(() -> nowNanos, () -> warm);
  private final List<String> started = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();
  private long lastWaitNanos;

  private void add(String collection, int searches) {
    long addedNanos = nowNanos;
    for (int i = 0; i < searches; i++) {
      turns.add(
          collection,
          new Turns.Waiter() {
            @Override
            public void start() {
              started.add(collection);
              lastWaitNanos = nowNanos - addedNanos;
              nowNanos += SEARCH_NANOS;
            }

            @Override
            public void refuse() {
              refused.add(collection);
            }
          });
    }
  }

  private Turns.Next drain() {
    Turns.Next next = turns.take();
    while (next == Turns.Next.ANOTHER_TURN) {
      next = turns.take();
    }
    return next;
  }

  @Test
  void aColdNodeWaitsOutWhatAWarmOneRefuses() {
    warm = false;
    add("shop", 4_000);
    drain();
    assertThat(refused).isEmpty();

    warm = true;
    add("shop", 4_000);
    drain();
    assertThat(refused).isNotEmpty();
  }

  @Test
  void aNeighbourDoesNotWaitBehindAFlood() {
    add("hot", 500);
    assertThat(turns.take()).isEqualTo(Turns.Next.ANOTHER_TURN);
    add("quiet", 1);
    turns.take();
    assertThat(started).containsExactly("hot", "quiet");
  }

  @Test
  void aBurstIsWaitedOutEvenThroughAPause() {
    add("shop", 900);
    turns.take();
    nowNanos += TimeUnit.SECONDS.toNanos(30);
    assertThat(drain()).isEqualTo(Turns.Next.IDLE);
    assertThat(started).hasSize(900);
    assertThat(refused).isEmpty();
  }

  @Test
  void pastSaturationOnlyTheFloodsExcessIsRefusedAndThenItRecovers() {
    for (int turn = 0; turn < 3_000; turn++) {
      add("hot", 3);
      add("quiet", turn % 10 == 0 ? 1 : 0);
      turns.take();
    }
    assertThat(started).hasSize(3_000).filteredOn("quiet"::equals).hasSize(300);
    assertThat(refused).containsOnly("hot");
    assertThat(lastWaitNanos).isLessThanOrEqualTo(Turns.MAX_WAIT_NANOS);

    drain();
    refused.clear();
    add("hot", 900);
    drain();
    assertThat(refused).isEmpty();
  }

  @Test
  void aFullQueueRefusesAtOnceAndLeavesRoomForOthers() {
    add("hot", Turns.MAX_WAITING);
    add("quiet", 1);
    assertThat(refused).containsOnly("hot").hasSize(Turns.MAX_WAITING * 3 / 4);
  }

  @Test
  void aRestingCollectionHoldsUpNoOther() {
    turns.rest("hot");
    add("hot", 1);
    add("quiet", 1);
    assertThat(drain()).isEqualTo(Turns.Next.REST);
    assertThat(started).containsExactly("quiet");
    nowNanos += Turns.REST_NANOS;
    assertThat(drain()).isEqualTo(Turns.Next.IDLE);
    assertThat(started).containsExactly("quiet", "hot");
  }
}
