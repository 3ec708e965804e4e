package dev.tidemark.node.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SearchPoolTest {
  private final SearchPool pool = new SearchPool(2, () -> true);
  private final Semaphore heavy = new Semaphore(0);

  @AfterEach
  void close() {
    heavy.release(SearchPool.MAX_QUEUED);
    pool.close();
  }

  @Test
  void aCollectionThatFloodsThePoolIsRefusedWhileItsNeighbourIsServed() {
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < SearchPool.MAX_QUEUED; i++) {
                pool.submit("hot", 0, heavy::acquireUninterruptibly);
              }
            })
        .hasMessageContaining("too many searches of hot");

    var neighbour =
        CompletableFuture.supplyAsync(() -> "served", task -> pool.submit("quiet", 0, task));
    assertThat(neighbour.join()).isEqualTo("served");
    assertThat(pool.backlog("hot")).isPositive();
    assertThat(pool.backlog("quiet")).isZero();
  }

  @Test
  void aBurstOfHeavySearchesIsRefusedButOneThatIsNearlyDoneIsNot() {
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 10; i++) {
                pool.submit("hot", SearchPool.MAX_QUEUED_MICROS, heavy::acquireUninterruptibly);
              }
            })
        .hasMessageContaining("too many searches of hot");

    var merged = CompletableFuture.supplyAsync(() -> "merged", task -> pool.finish("hot", task));
    heavy.release(2);
    assertThat(merged.join()).isEqualTo("merged");
  }
}
