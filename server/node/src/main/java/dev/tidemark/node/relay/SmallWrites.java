package dev.tidemark.node.relay;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.core.write.TailWriter;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.tail.TailRows;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.Stage;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Lines;
import dev.tidemark.wire.Outcomes;
import dev.tidemark.wire.TraceNotes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Carries out the {@link TailWriter}'s steps, on the thread that a write came on unless it is
 * heavy.
 */
public final class SmallWrites {
  /** This much JSON is checked in a fraction of a millisecond. */
  private static final int LIGHT_BYTES = 16 << 10;

  /** It outlasts a failover. */
  private static final long TIMEOUT_MS = 10_000;

  private final TailWriter writer = new TailWriter();
  private final CoordinatorLink link;
  private final Engine engine;
  private final String self;
  private final IntSupplier level;
  private final TraceNotebook traces;

  public SmallWrites(
      String self, CoordinatorLink link, Engine engine, TraceNotebook traces, IntSupplier level) {
    this.level = level;
    this.self = self;
    this.traces = traces;
    this.link = link;
    this.engine = engine;
  }

  /** As {@link TailWriter#append}. If its caller fails the result, the write is not sent again. */
  CompletableFuture<Call.Saved> append(
      String collection, String key, Lines rows, WriteToken token) {
    var identity =
        new Call.Write(key, rows.digest(), token, rows.source(), rows.matched(), rows.findsRows());
    var write = new Call.Admit(collection, identity, rows.body().length);
    var steps = new Steps(rows.body());
    var outcome =
        new Outcome<Call.Saved>(
            saved -> {
              traces.relayed(steps.note(collection, saved, rows.receiveMicros()));
              steps.result.complete(saved);
            },
            steps.result::completeExceptionally);
    if (isPaused()) {
      askThenAppend(write, steps, outcome);
    } else {
      writer.append(write, steps, outcome);
    }
    return steps.result;
  }

  private boolean isPaused() {
    return level.getAsInt() < FeatureLevels.THIRD;
  }

  /**
   * The leader's answer brings the present level, which this node may not have heard yet. It also
   * says whether the write was saved before the pause.
   */
  private void askThenAppend(Call.Admit write, Steps steps, Outcome<Call.Saved> outcome) {
    Consumer<Call.Admitted> answered =
        admitted -> {
          if (admitted.saved() != null) {
            outcome.done().accept(admitted.saved());
          } else if (isPaused()) {
            outcome.refused().accept(FeatureLevels.smallWritesPaused());
          } else {
            writer.append(write, steps, outcome);
          }
        };
    steps.call(write, new Outcome<>(answered, outcome.refused()));
  }

  private final class Steps implements TailWriter.Io {
    final CompletableFuture<Call.Saved> result = new CompletableFuture<>();
    private final byte[] body;
    private final long beganAt = TraceNotes.nowMicros();
    private long knownAt = beganAt;
    private long calledAt = beganAt;

    Steps(byte[] body) {
      this.body = body;
    }

    TraceNotes.Relayed note(String collection, Call.Saved saved, long receiveMicros) {
      var held =
          new TraceNotes.Held(
              self,
              List.of(
                  new TraceNotes.Lap(Stage.RULES, knownAt - beganAt),
                  new TraceNotes.Lap(Stage.PARSE, calledAt - knownAt)),
              TraceNotes.nowMicros() - calledAt);
      return new TraceNotes.Relayed(
          collection, saved.change(), body.length, receiveMicros, 0, held.total(), held);
    }

    @Override
    public <R> void call(Call<R> call, Outcome<R> outcome) {
      if (!result.isDone()) {
        calledAt = TraceNotes.nowMicros();
        CompletableFuture<R> reply = link.call(call, TIMEOUT_MS);
        var _ =
            result.whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    reply.completeExceptionally(failure);
                  }
                });
        Outcomes.report(() -> reply, outcome);
      }
    }

    @Override
    public void check(CollectionSpec spec, Outcome<List<ShardLines>> outcome) {
      knownAt = TraceNotes.nowMicros();
      Supplier<List<ShardLines>> check = () -> TailRows.check(engine, spec, body);
      Outcomes.report(
          () ->
              body.length > LIGHT_BYTES
                  ? CompletableFuture.supplyAsync(check)
                  : CompletableFuture.completedFuture(check.get()),
          outcome);
    }
  }
}
