package dev.tidemark.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SearchPoolTest {
  private static final int ROOM = 2 * SearchPool.QUEUED_PER_CORE;

  private final SearchPool pool = new SearchPool("search", 2);
  private final Semaphore heavy = new Semaphore(0);

  @BeforeEach
  void flood() {
    for (int i = 0; i < ROOM + 2; i++) {
      pool.submit("hot", 0, heavy::acquireUninterruptibly);
    }
  }

  @AfterEach
  void close() {
    heavy.release(2 * ROOM);
    pool.close();
  }

  @Test
  void helpersTakeOnlySpareThreadsAndAreToldWhenASearchNeedsOne() {
    var release = new CompletableFuture<Void>();
    var ran = new Semaphore(0);
    Runnable held =
        () -> {
          ran.release();
          release.join();
        };
    try (var wide = new SearchPool("wide", 8)) {
      try {
        wide.submit("heavy", 0, held);
        wide.lend("heavy", 7, held);
        ran.acquireUninterruptibly(5);
        assertThat(wide.spareThreads()).isZero();
        wide.submit("light", 0, held);
        ran.acquireUninterruptibly();
        assertThat(wide.spareThreads()).isNegative();
      } finally {
        release.complete(null);
      }
    }
  }

  @Test
  void aCollectionThatFloodsThePoolHasNoRoomWhileItsNeighbourIsServed() {
    var neighbour =
        CompletableFuture.supplyAsync(() -> "served", task -> pool.submit("quiet", 0, task));
    assertThat(neighbour.join()).isEqualTo("served");
    assertThat(pool.hasRoomFor("hot")).isFalse();
    assertThat(pool.hasRoomFor("quiet")).isTrue();
    assertThat(pool.backlog("hot")).isPositive();
    assertThat(pool.backlog("quiet")).isZero();
  }

  @Test
  void aFewHeavySearchesFillTheRoom() {
    for (int i = 0; i < 4; i++) {
      pool.submit("heavy", 50_000, heavy::acquireUninterruptibly);
    }
    assertThat(pool.hasRoomFor("heavy")).isFalse();
  }

  @Test
  void aSearchThatIsNearlyDoneGoesFirst() {
    var merged = CompletableFuture.supplyAsync(() -> "merged", task -> pool.finish("hot", task));
    heavy.release(2);
    assertThat(merged.join()).isEqualTo("merged");
  }
}
