package dev.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A call that its caller no longer waits for must not undo that caller's next. */
class GivingUpTest {
  private final CountDownLatch answered = new CountDownLatch(1);
  private final AtomicBoolean ended = new AtomicBoolean();
  private final CompletableFuture<String> call =
      AsyncCall.start(this::await, () -> ended.set(true));

  private String await() {
    try {
      answered.await();
      return "saved";
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @AfterEach
  void answer() {
    answered.countDown();
  }

  static List<Consumer<CompletableFuture<String>>> endings() {
    return List.of(
        future -> future.cancel(false),
        future -> future.complete("never mind"),
        future -> future.orTimeout(1, MILLISECONDS),
        future -> future.completeOnTimeout("never mind", 1, MILLISECONDS));
  }

  @ParameterizedTest
  @MethodSource("endings")
  void theCallEndsBeforeItsFuture(Consumer<CompletableFuture<String>> end) {
    CompletableFuture<Boolean> endedFirst = call.handle((_, _) -> ended.get());
    end.accept(call);
    assertThat(endedFirst.join()).isTrue();
  }

  @ParameterizedTest
  @MethodSource("endings")
  void andBeforeAnyLaterStage(Consumer<CompletableFuture<String>> end) {
    CompletableFuture<String> stage = call.thenApply(String::strip).thenApply(String::strip);
    CompletableFuture<Boolean> endedFirst = stage.handle((_, _) -> ended.get());
    end.accept(stage);

    assertThat(endedFirst.join()).isTrue();
    assertThatThrownBy(call::join).isInstanceOf(CancellationException.class);
  }

  static List<Function<CompletableFuture<String>, CompletableFuture<?>>> joinings() {
    CompletableFuture<String> saved = AsyncCall.start(() -> "saved", () -> {});
    saved.join();
    CompletableFuture<String> open = saved.newIncompleteFuture();
    CompletableFuture<String> failed = saved.thenApply(it -> it.substring(99));
    return List.of(
        it -> saved.thenCombine(it, String::concat),
        it -> saved.thenCombineAsync(it, String::concat).thenApply(String::strip),
        it -> saved.thenAcceptBoth(it, (_, _) -> {}),
        it -> saved.runAfterBoth(saved.runAfterBoth(it, () -> {}), () -> {}),
        it -> open.applyToEither(it, String::strip),
        it -> open.acceptEither(it, _ -> {}),
        it -> open.runAfterEither(it, () -> {}),
        it -> saved.thenCompose(_ -> it),
        it -> saved.thenComposeAsync(_ -> it, Runnable::run),
        it -> failed.exceptionallyCompose(_ -> it));
  }

  @ParameterizedTest
  @MethodSource("joinings")
  void andBeforeAStageThatJoinsItToAnotherCall(
      Function<CompletableFuture<String>, CompletableFuture<?>> join) {
    CompletableFuture<?> stage = join.apply(call);
    CompletableFuture<Boolean> endedFirst = stage.handle((_, _) -> ended.get());
    stage.cancel(false);
    assertThat(endedFirst.join()).isTrue();
  }

  @Test
  void aLaterStageKeepsTheValueThatItWasEndedWith() {
    assertThat(call.thenApply(String::strip).completeOnTimeout("late", 1, MILLISECONDS).join())
        .isEqualTo("late");
  }

  @Test
  void aCopyCanBeEndedAlone() {
    call.copy().cancel(false);
    answer();
    assertThat(call.join()).isEqualTo("saved");
  }

  @Test
  void aKeyStaysUntilItsFenceIsAnswered() {
    var sent = new ArrayList<String>();
    var givenUp =
        new GivenUp(
            (fence, _) -> {
              sent.addAll(fence.keys());
              if (sent.size() == 1) {
                throw new IllegalStateException("a listener has failed");
              }
            });
    givenUp.add("k");

    assertThatThrownBy(() -> givenUp.fence(System.nanoTime())).hasMessageContaining("listener");
    givenUp.fence(System.nanoTime());
    givenUp.fence(System.nanoTime());
    assertThat(sent).containsExactly("k", "k");
  }
}
