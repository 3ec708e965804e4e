package dev.tidemark.sim;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.core.write.DelayedTokenSource;
import dev.tidemark.model.WriteToken;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The part of a query node that passes calls on: the production {@link DelayedTokenSource} and
 * {@link Arrival}. Its clock stops while it is paused, as a frozen machine's does.
 */
final class SimRelay extends Peer {
  private static final long HEDGE_MS = 1_000;

  private final List<SimSealer> sealers;
  private final boolean appends;
  private long ranMs;
  private SimAppender appender = new SimAppender(this);
  private DelayedTokenSource known = newTokenSource();

  /**
   * Unless it {@code appends}, small writes go to workers too, as they do when their exact size
   * matters.
   */
  SimRelay(Simulation sim, String name, List<SimSealer> sealers, boolean appends) {
    super(sim, name);
    this.sealers = sealers;
    this.appends = appends;
  }

  private DelayedTokenSource newTokenSource() {
    return new DelayedTokenSource(
        new DelayedTokenSource.Clock() {
          @Override
          public long nowMs() {
            return ranMs;
          }

          @Override
          public void after(long delayMs, Runnable task) {
            SimRelay.this.after(delayMs, task);
          }
        });
  }

  @Override
  void boot() {
    super.boot();
    ranMs = 0;
    appender = new SimAppender(this);
    known = newTokenSource();
    count();
  }

  private void count() {
    ranMs += tickMs();
    after(tickMs(), this::count);
  }

  @Override
  void advance() {}

  @Override
  void receive(SimCoordinator from, ToPeer message) {
    super.receive(from, message);
    if (message instanceof ToPeer.Leading news) {
      known.heard(news.now(), news.epochMs());
    }
  }

  WriteToken latest() {
    return known.latest();
  }

  /** A call on a new connection, which the node has only now accepted. */
  Arrival arrival(String key, @Nullable WriteToken token, BooleanSupplier hungUp) {
    return new Arrival(
        sim.nextId(),
        key,
        0,
        token,
        ranMs,
        ranMs,
        new Arrival.Caller() {
          @Override
          public void hasHungUp(Consumer<Boolean> answer) {
            after(0, () -> answer.accept(hungUp.getAsBoolean()));
          }

          @Override
          public void closeAfterReply() {}
        });
  }

  <R> void change(Call<R> call, Arrival arrival, Outcome<R> outcome) {
    arrival.send(
        known,
        (token, ended) ->
            call(new Call.Guarded<>(call, arrival.key(), token), ended.done(), ended.refused()),
        fence(Call.collectionOf(call)),
        stop(Call.collectionOf(call)),
        outcome);
  }

  /** Appends a small write to its tail, and has any other sealed. */
  void write(String collection, List<Row> rows, Arrival arrival, Outcome<Call.Saved> outcome) {
    arrival.send(
        known,
        (token, ended) -> {
          var identity = new Call.Write(arrival.key(), rows.getFirst().write(), token);
          var batch = new SimSealer.Batch(collection, identity, rows);
          if (appends) {
            appender.write(batch, ended, () -> seal(batch, ended));
          } else {
            seal(batch, ended);
          }
        },
        fence(collection),
        stop(collection),
        outcome);
  }

  /** Sends a write to one worker, and to the next if that one is slow. */
  private void seal(SimSealer.Batch batch, Outcome<Call.Saved> ended) {
    var first = new FirstAnswer<>(ended);
    for (int turn = 0; turn < sealers.size(); turn++) {
      SimSealer to =
          sealers.get(Math.floorMod(batch.collection().hashCode() + turn, sealers.size()));
      after(turn * HEDGE_MS, () -> first.ask(this, to, reply -> to.seal(batch, reply)));
    }
  }

  private BiConsumer<String, Outcome<Call.Fenced>> fence(String collection) {
    return (key, ended) ->
        call(new Call.Fence(collection, List.of(key)), ended.done(), ended.refused());
  }

  /** A node repeats this fence if it fails. The checks must hold even if it does not. */
  private Consumer<String> stop(String collection) {
    return key -> fence(collection).accept(key, new Outcome<>(_ -> {}, _ -> {}));
  }

  /** Keeps the first of any number of answers. */
  static final class FirstAnswer<R> {
    private final Outcome<R> outcome;
    private boolean ended;

    FirstAnswer(Outcome<R> outcome) {
      this.outcome = outcome;
    }

    /** Sends a request over the network, unless there is an answer already. */
    void ask(SimProcess from, SimProcess to, Consumer<Outcome<R>> serve) {
      if (!ended) {
        Outcome<R> reply = replyTo(from, to);
        from.sim.network.send(from, to, () -> to.handle(() -> serve.accept(reply)));
      }
    }

    Outcome<R> replyTo(SimProcess asker, SimProcess server) {
      long life = asker.incarnation();
      Consumer<Runnable> back =
          answer ->
              asker.sim.network.send(server, asker, () -> asker.handleIn(life, () -> end(answer)));
      return new Outcome<>(
          value -> back.accept(() -> outcome.done().accept(value)),
          why -> back.accept(() -> outcome.refused().accept(why)));
    }

    private void end(Runnable answer) {
      if (!ended) {
        ended = true;
        answer.run();
      }
    }
  }
}
