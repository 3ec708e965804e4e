package dev.tidemark.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The future of an {@link AsyncCall}, or a stage made by its methods. Ending it early stops every
 * call that it waits for, also those that were combined or composed with it ({@code GivingUpTest}).
 */
final class CallStage<T> extends CompletableFuture<T> {
  private volatile AwaitedCalls calls;

  CallStage(AwaitedCalls calls) {
    this.calls = calls;
  }

  @Override
  public boolean complete(T value) {
    return calls.stopAnd(() -> super.complete(value));
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    return calls.stopAnd(() -> super.completeExceptionally(failure));
  }

  @Override
  public boolean cancel(boolean mayInterrupt) {
    return calls.stopAnd(() -> super.cancel(mayInterrupt));
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new CallStage<>(calls);
  }

  /** A copy is made so that its holder cannot end the original. */
  @Override
  public CompletableFuture<T> copy() {
    return completedFuture(true).thenCompose(_ -> this);
  }

  /** Makes a stage that waits for this one's calls, and for those that {@code make} adds. */
  private <U> CompletableFuture<U> joining(Function<AwaitedCalls, CompletableFuture<U>> make) {
    var all = new AwaitedCalls(null);
    all.add(calls);
    var stage = (CallStage<U>) make.apply(all);
    stage.calls = all;
    var _ = stage.whenComplete((_, _) -> all.clear());
    return stage;
  }

  private static <U> CompletionStage<U> addTo(AwaitedCalls all, CompletionStage<U> other) {
    if (other instanceof CallStage<U> stage) {
      all.add(stage.calls);
    }
    return other;
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombine(
      CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> then) {
    return joining(all -> super.thenCombine(addTo(all, other), then));
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombineAsync(
      CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> then) {
    return joining(all -> super.thenCombineAsync(addTo(all, other), then));
  }

  @Override
  public <U, V> CompletableFuture<V> thenCombineAsync(
      CompletionStage<? extends U> other,
      BiFunction<? super T, ? super U, ? extends V> then,
      Executor executor) {
    return joining(all -> super.thenCombineAsync(addTo(all, other), then, executor));
  }

  @Override
  public <U> CompletableFuture<Void> thenAcceptBoth(
      CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> then) {
    return joining(all -> super.thenAcceptBoth(addTo(all, other), then));
  }

  @Override
  public <U> CompletableFuture<Void> thenAcceptBothAsync(
      CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> then) {
    return joining(all -> super.thenAcceptBothAsync(addTo(all, other), then));
  }

  @Override
  public <U> CompletableFuture<Void> thenAcceptBothAsync(
      CompletionStage<? extends U> other,
      BiConsumer<? super T, ? super U> then,
      Executor executor) {
    return joining(all -> super.thenAcceptBothAsync(addTo(all, other), then, executor));
  }

  @Override
  public CompletableFuture<Void> runAfterBoth(CompletionStage<?> other, Runnable then) {
    return joining(all -> super.runAfterBoth(addTo(all, other), then));
  }

  @Override
  public CompletableFuture<Void> runAfterBothAsync(CompletionStage<?> other, Runnable then) {
    return joining(all -> super.runAfterBothAsync(addTo(all, other), then));
  }

  @Override
  public CompletableFuture<Void> runAfterBothAsync(
      CompletionStage<?> other, Runnable then, Executor executor) {
    return joining(all -> super.runAfterBothAsync(addTo(all, other), then, executor));
  }

  @Override
  public <U> CompletableFuture<U> applyToEither(
      CompletionStage<? extends T> other, Function<? super T, U> then) {
    return joining(all -> super.applyToEither(addTo(all, other), then));
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> then) {
    return joining(all -> super.applyToEitherAsync(addTo(all, other), then));
  }

  @Override
  public <U> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> then, Executor executor) {
    return joining(all -> super.applyToEitherAsync(addTo(all, other), then, executor));
  }

  @Override
  public CompletableFuture<Void> acceptEither(
      CompletionStage<? extends T> other, Consumer<? super T> then) {
    return joining(all -> super.acceptEither(addTo(all, other), then));
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> then) {
    return joining(all -> super.acceptEitherAsync(addTo(all, other), then));
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> then, Executor executor) {
    return joining(all -> super.acceptEitherAsync(addTo(all, other), then, executor));
  }

  @Override
  public CompletableFuture<Void> runAfterEither(CompletionStage<?> other, Runnable then) {
    return joining(all -> super.runAfterEither(addTo(all, other), then));
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable then) {
    return joining(all -> super.runAfterEitherAsync(addTo(all, other), then));
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(
      CompletionStage<?> other, Runnable then, Executor executor) {
    return joining(all -> super.runAfterEitherAsync(addTo(all, other), then, executor));
  }

  @Override
  public <U> CompletableFuture<U> thenCompose(
      Function<? super T, ? extends CompletionStage<U>> next) {
    return joining(all -> super.thenCompose(it -> addTo(all, next.apply(it))));
  }

  @Override
  public <U> CompletableFuture<U> thenComposeAsync(
      Function<? super T, ? extends CompletionStage<U>> next) {
    return joining(all -> super.thenComposeAsync(it -> addTo(all, next.apply(it))));
  }

  @Override
  public <U> CompletableFuture<U> thenComposeAsync(
      Function<? super T, ? extends CompletionStage<U>> next, Executor executor) {
    return joining(all -> super.thenComposeAsync(it -> addTo(all, next.apply(it)), executor));
  }

  @Override
  public CompletableFuture<T> exceptionallyCompose(
      Function<Throwable, ? extends CompletionStage<T>> next) {
    return joining(all -> super.exceptionallyCompose(it -> addTo(all, next.apply(it))));
  }

  @Override
  public CompletableFuture<T> exceptionallyComposeAsync(
      Function<Throwable, ? extends CompletionStage<T>> next) {
    return joining(all -> super.exceptionallyComposeAsync(it -> addTo(all, next.apply(it))));
  }

  @Override
  public CompletableFuture<T> exceptionallyComposeAsync(
      Function<Throwable, ? extends CompletionStage<T>> next, Executor executor) {
    return joining(
        all -> super.exceptionallyComposeAsync(it -> addTo(all, next.apply(it)), executor));
  }
}
