package dev.tidemark.node.load;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.wire.Failures;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SearchWindowTest {
  private final SearchWindow window = new SearchWindow("sales", 1);
  private final CompletableFuture<String> slow = new CompletableFuture<>();

  @Test
  void aSearchWhoseTurnDoesNotComeNeverReachesTheEngine() {
    var _ = window.run(10, _ -> slow);

    assertThatThrownBy(() -> Failures.await(window.run(10, _ -> completedFuture("sent"))))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED)
        .hasMessageContaining("sales");
  }

  @Test
  void aSearchThatCannotBeStartedKeepsNoPlace() {
    CompletableFuture<String> refused =
        window.run(
            10,
            _ -> {
              throw new IllegalStateException("its pipe is closed");
            });

    assertThat(refused).isCompletedExceptionally();
    assertThat(window.run(10, _ -> completedFuture("sent")).join()).isEqualTo("sent");
  }

  @Test
  void aSearchThatFailsGivesItsPlaceToOneThatWaits() {
    var _ = window.run(10, _ -> slow);
    CompletableFuture<String> next = window.run(600_000, _ -> completedFuture("sent"));
    assertThat(next).isNotDone();

    slow.completeExceptionally(new IllegalStateException("it exited"));

    assertThat(next.join()).isEqualTo("sent");
  }
}
