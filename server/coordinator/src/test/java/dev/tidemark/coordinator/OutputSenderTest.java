package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class OutputSenderTest {
  @Test
  void aCallerWithTimeRunsItsOwnErrands() {
    var ranOn = new CompletableFuture<Thread>();
    try (var sender = new OutputSender(ranOn::completeExceptionally)) {
      sender.execute(() -> ranOn.complete(Thread.currentThread()));
      sender.dispatch(true);

      assertThat(ranOn).isCompletedWithValue(Thread.currentThread());
    }
  }

  @Test
  void itsErrandsNeverOvertakeThoseOnTheThread() {
    List<String> ran = new CopyOnWriteArrayList<>();
    var first = new CompletableFuture<String>();
    var done = new CompletableFuture<Boolean>();
    try (var sender = new OutputSender(done::completeExceptionally)) {
      sender.execute(() -> ran.add(first.join()));
      sender.dispatch(false);
      sender.execute(() -> done.complete(ran.add("second")));
      sender.dispatch(true);
      first.complete("first");
      done.join();

      assertThat(ran).containsExactly("first", "second");
    }
  }
}
