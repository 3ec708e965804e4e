package dev.tidemark.coordinator.trace;

import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.ChangeTrace;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.SlowChanges;
import dev.tidemark.wire.Periodic;
import dev.tidemark.wire.TraceNotes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs {@link Traces} on a thread of its own. Any thread may tell it what has happened, which costs
 * that thread one reading of the clock and wakes nobody. Traces are in this process's memory only.
 */
public final class Tracer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Tracer.class);
  private static final long PERIOD_MS = 100;
  private static final int MAX_EVENTS = 1 << 18;

  /** An entry may acknowledge a heartbeat late, so a question waits this long for a whole trace. */
  private static final long PATIENCE_MICROS = 1_000_000;

  private static final int MAX_QUESTIONS = 4_096;

  private record Question(Call.Trace call, long until, CompletableFuture<ChangeTrace> answer) {}

  private final Traces traces;
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>(MAX_EVENTS);
  private final List<Question> questions = new ArrayList<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("tracer").factory());

  public Tracer(String self) {
    traces = new Traces(self);
    var _ = Periodic.schedule(thread, this::advance, PERIOD_MS, PERIOD_MS, TimeUnit.MILLISECONDS);
  }

  public void appended(RecordBatch batch, CompletableFuture<Boolean> accepted) {
    long at = TraceNotes.nowMicros();
    CompletableFuture<Long> commit = accepted.thenApply(_ -> TraceNotes.nowMicros());
    note(() -> traces.appended(batch, at, commit));
  }

  /** Follows a call from its arrival, which is now. */
  public CompletableFuture<Call.Saved> submitted(
      Call.Submit call, Supplier<CompletableFuture<Call.Saved>> planner) {
    return call.change() instanceof Change.Seal seal
        ? follow(call.collection(), seal.segments(), false, planner)
        : planner.get();
  }

  /** The same for a small write. */
  public CompletableFuture<Call.Saved> appending(
      Call.Append call, Supplier<CompletableFuture<Call.Saved>> planner) {
    return follow(call.collection(), call.lines(), true, planner);
  }

  private CompletableFuture<Call.Saved> follow(
      String collection,
      List<?> rows,
      boolean inTail,
      Supplier<CompletableFuture<Call.Saved>> planner) {
    long arrivedAt = TraceNotes.nowMicros();
    return planner
        .get()
        .thenApply(
            saved -> {
              long at = TraceNotes.nowMicros();
              note(() -> traces.saved(collection, rows, inTail, saved.change(), arrivedAt, at));
              return saved;
            });
  }

  public void sent(String peer, ToPeer message) {
    long at = TraceNotes.nowMicros();
    note(() -> traces.sent(peer, message, at));
  }

  public void heard(String node, TraceNotes notes) {
    long at = TraceNotes.nowMicros();
    note(() -> traces.heard(node, notes, at));
  }

  public void heard(String node, FromPeer.TailReport report) {
    long at = TraceNotes.nowMicros();
    note(() -> traces.heard(node, report, at));
  }

  /** An event with no room is dropped, which spoils a few traces and delays no seal. */
  private void note(Runnable event) {
    var _ = events.offer(event);
  }

  private void advance() {
    try {
      for (int left = events.size(); left > 0; left--) {
        events.remove().run();
      }
      long now = TraceNotes.nowMicros();
      traces.advance(now);
      questions.removeIf(question -> answer(question, now));
    } catch (RuntimeException e) {
      LOG.error("Tracing failed, and goes on with the next event", e);
    }
  }

  public CompletableFuture<ChangeTrace> trace(Call.Trace call) {
    var question =
        new Question(call, TraceNotes.nowMicros() + PATIENCE_MICROS, new CompletableFuture<>());
    thread.execute(
        () -> {
          if (questions.size() >= MAX_QUESTIONS) {
            question
                .answer()
                .completeExceptionally(
                    new TidemarkException(ErrorCode.OVERLOADED, "too many calls wait for a trace"));
          } else {
            questions.add(question);
          }
        });
    return question.answer();
  }

  private boolean answer(Question question, long now) {
    Call.Trace call = question.call();
    Optional<Traced> found = traces.archive.find(call.collection(), call.change());
    if (found.isEmpty()) {
      found = traces.unfinished(call.collection(), call.change(), now);
      if (found.isPresent() && now < question.until()) {
        return false;
      }
    }
    found.ifPresentOrElse(
        traced -> question.answer().complete(traced.seenAt(now)),
        () ->
            question
                .answer()
                .completeExceptionally(
                    new TidemarkException(
                        ErrorCode.NOT_FOUND,
                        "there is no trace of change %d of %s: only writes have one, and it is kept while they are recent or among the last hour's slowest, until another coordinator leads"
                            .formatted(call.change(), call.collection()))));
    return true;
  }

  public CompletableFuture<SlowChanges> slowest() {
    return ask(
        now ->
            SlowChanges.of(
                Stream.concat(
                        traces.archive.slowestFirst().limit(SlowChanges.MOST), traces.waiting(now))
                    .map(traced -> traced.seenAt(now))));
  }

  public CompletableFuture<LastMinute> lastMinute() {
    return ask(traces.archive::lastMinute);
  }

  public CompletableFuture<CollectionStatus> withFreshness(CollectionStatus status) {
    return ask(_ -> status.withFreshness(traces.archive.freshnessOf(status.name())));
  }

  private <T> CompletableFuture<T> ask(LongFunction<T> question) {
    return CompletableFuture.supplyAsync(() -> question.apply(TraceNotes.nowMicros()), thread);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
