package dev.tidemark.node.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The clock is the test's own, and starting a search takes one millisecond of it. */
class TurnsTest implements Turns.Cores {
  private static final long SEARCH_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private long nowNanos;
  private long usualMicros = 1_000;
  private final Set<String> held = new HashSet<>();
  private final Turns turns = new Turns(() -> nowNanos, this);
  private final List<String> started = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();
  private long lastWaitMs;
  private long countedWaitMs;
  private int unserved;

  @Override
  public boolean haveRoomFor(String collection) {
    return !held.contains(collection);
  }

  @Override
  public long arrived(String collection) {
    unserved++;
    return usualMicros;
  }

  @Override
  public void started(String collection, long waitedMs) {
    unserved--;
    countedWaitMs = waitedMs;
  }

  private void add(String collection, int searches) {
    add(collection, searches, false);
  }

  private void add(String collection, int searches, boolean followsWrite) {
    for (int i = 0; i < searches; i++) {
      turns.add(
          collection,
          new Waiter() {
            @Override
            public boolean followsWrite() {
              return followsWrite;
            }

            @Override
            public void start(long waitedMs) {
              started.add(followsWrite ? collection + " writer" : collection);
              lastWaitMs = waitedMs;
              nowNanos += SEARCH_NANOS;
            }

            @Override
            public void refuse(TidemarkException why) {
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
  void searchesThatWaitOrAreRefusedCountAsHeat() {
    add("shop", 1_100);
    assertThat(unserved).isEqualTo(1_100);

    drain();

    assertThat(unserved).isPositive().isEqualTo(refused.size());
    assertThat(countedWaitMs).isPositive().isEqualTo(lastWaitMs);
  }

  @Test
  void aQueueIsFullAtASecondOfWorkWithinBounds() {
    add("usual", 3_000);
    usualMicros = 500_000;
    add("cold", 3_000);
    usualMicros = 0;
    add("forwarded", 3_000);
    assertThat(turns.waiting("usual")).isEqualTo(1_000);
    assertThat(turns.waiting("cold")).isEqualTo(Turns.SHORTEST_FULL);
    assertThat(turns.waiting("forwarded")).isEqualTo(Turns.SHORTEST_FULL);
  }

  @Test
  void searchesThatRunElsewhereAreBoundedToo() {
    usualMicros = 0;
    add("forwarded", 3_000);
    assertThat(turns.waiting("forwarded")).isEqualTo(2_000);
  }

  @Test
  void collectionsThatFloodTogetherShareTheQueue() {
    for (int i = 0; i < 10_000; i++) {
      add("shop" + i % 9, 1);
    }
    add("quiet", 50);
    assertThat(turns.waiting("shop0")).isEqualTo(200);
    assertThat(turns.waiting("quiet")).isEqualTo(50);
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
  void aWriterReadsItsRowsThroughAFlood() {
    add("hot", 500);
    add("hot", 300, true);
    assertThat(drain()).isEqualTo(Turns.Next.IDLE);
    assertThat(started).hasSize(800).startsWith("hot writer", "hot", "hot writer", "hot");
  }

  @Test
  void aBurstIsWaitedOutEvenThroughAPause() {
    add("shop", 900);
    turns.take();
    nowNanos += TimeUnit.SECONDS.toNanos(30);
    add("shop", 100);
    assertThat(drain()).isEqualTo(Turns.Next.IDLE);
    assertThat(started).hasSize(1_000);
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
    assertThat(lastWaitMs).isLessThan(1_200);

    drain();
    refused.clear();
    add("hot", 900);
    drain();
    assertThat(refused).isEmpty();
  }

  @Test
  void refusalsGoAtOnceUpToARateAndLeaveRoomForOthers() {
    held.add("hot");
    add("hot", 1_000 + Refusals.BURST + 10);
    add("quiet", 1);
    assertThat(drain()).isEqualTo(Turns.Next.REST);
    assertThat(started).containsExactly("quiet");
    assertThat(refused).hasSize(Refusals.BURST);
    nowNanos += 10 * Refusals.SPACING_NANOS;
    drain();
    assertThat(refused).containsOnly("hot").hasSize(Refusals.BURST + 10);
  }

  @Test
  void waitingSearchesAndWaitingRefusalsAreBothBounded() {
    int offered = Turns.MAX_WAITING + Refusals.MAX_WAITING + 10;
    for (int i = 0; i < offered; i++) {
      add("shop" + i % 1_000, 1);
    }
    int keptFree = turns.waiting("shop0"); // As much as the largest share.
    assertThat(keptFree).isEqualTo(17);
    assertThat(refused).hasSize(10 + keptFree);
    drain();
    assertThat(started).hasSize(Turns.MAX_WAITING - keptFree);
    assertThat(refused).hasSize(offered - started.size());
  }

  @Test
  void aCollectionThatWasHeldBackHasSavedUpNoTurns() {
    held.add("hot");
    add("hot", 100);
    add("quiet", 100);
    while (started.size() < 50) {
      turns.take();
    }
    held.clear();
    drain();
    assertThat(started.subList(0, 50)).containsOnly("quiet");
    assertThat(started.subList(50, 60)).filteredOn("quiet"::equals).hasSizeBetween(4, 6);
  }

  @Test
  void waitingCountsAgainstTheTimeout() {
    assertThat(TurnRunner.leftMs(5_000, 4_000)).isEqualTo(1_000);
    assertThatThrownBy(() -> TurnRunner.leftMs(5_000, 4_600))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TIMEOUT);
  }
}
