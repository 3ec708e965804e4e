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
  private final SearchPool pool = new SearchPool(2);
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
                pool.submit("hot", heavy::acquireUninterruptibly);
              }
            })
        .hasMessageContaining("too many searches of hot");

    var neighbour =
        CompletableFuture.supplyAsync(() -> "served", task -> pool.submit("quiet", task));
    assertThat(neighbour.join()).isEqualTo("served");
    assertThat(pool.backlog()).isPositive();
  }
}
