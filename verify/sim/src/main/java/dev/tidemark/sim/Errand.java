package dev.tidemark.sim;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.CallToken;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call of a client, which hedges to another node when the last is silent, and soon gives up.
 *
 * <p>With a token it is a client library, whose attempts may be held up anywhere. Without one it is
 * {@code curl} in a loop: each attempt is on a connection of its own, which the node can see it
 * close, and each attempt to change a definition is a call of its own.
 */
final class Errand<R> {
  private static final long HEDGE_MS = 700;
  private static final int MAX_ATTEMPTS = 8;

  /** What a node does with an attempt. */
  interface Request<R> {
    void serve(SimRelay node, Arrival arrival, Outcome<R> outcome);
  }

  private final Simulation sim;
  private final List<SimRelay> nodes;
  private final @Nullable CallToken token;
  private final Supplier<CommandCheck.Command> commandOfAttempt;
  private final Request<R> request;
  private final BiConsumer<SimRelay, R> answered;
  private final List<CommandCheck.Command> commands = new ArrayList<>();
  private Runnable atEnd = () -> {};
  private boolean ended;

  Errand(
      Simulation sim,
      List<SimRelay> nodes,
      @Nullable CallToken token,
      Supplier<CommandCheck.Command> commandOfAttempt,
      Request<R> request,
      BiConsumer<SimRelay, R> answered) {
    this.sim = sim;
    this.nodes = nodes;
    this.token = token;
    this.commandOfAttempt = commandOfAttempt;
    this.request = request;
    this.answered = answered;
  }

  /** Has {@code task} run once the call is answered or given up. */
  Errand<R> atEnd(Runnable task) {
    atEnd = task;
    return this;
  }

  void start(long patienceMs) {
    sim.clock.after(patienceMs, this::giveUp);
    hedge();
  }

  private void hedge() {
    if (!ended) {
      attempt(sim.dice.pick(nodes));
      sim.clock.after(HEDGE_MS, this::hedge);
    }
  }

  private void attempt(SimRelay node) {
    if (commands.size() == MAX_ATTEMPTS) {
      return;
    }
    CommandCheck.Command command = commandOfAttempt.get();
    commands.add(command);
    WriteToken borne = token == null ? null : token.forAttempt();
    sim.trace("client", () -> "sends " + command + " to " + node + " with " + borne);
    var answer =
        new SimRelay.FirstAnswer<R>(
            new Outcome<>(value -> done(node, value), why -> refused(node, borne, why)));
    // The end of the stream may be held up behind the request, so that the first look misses it.
    var looks = new AtomicInteger(sim.dice.between(0, 1));
    BooleanSupplier hungUp = () -> looks.getAndIncrement() > 0 && ended;
    Consumer<Outcome<R>> serve =
        reply -> request.serve(node, node.arrival(command.key, borne, hungUp), reply);
    if (token != null) {
      answer.ask(sim.client, node, serve);
    } else {
      // A node that wakes reads its sockets in any order, so it may hear the news first.
      long lagMs = node.running() ? 0 : sim.dice.between(0, 100);
      node.handle(() -> node.after(lagMs, () -> serve.accept(answer.replyTo(sim.client, node))));
    }
  }

  private void done(SimRelay node, R value) {
    if (!ended) {
      end();
      answered.accept(node, value);
    }
  }

  private void refused(SimRelay node, @Nullable WriteToken borne, TidemarkException why) {
    try {
      if (!ended && token != null && borne != null && token.renew(borne, why)) {
        attempt(node);
      } else if (!why.code().retryable()) {
        end();
      }
    } catch (TidemarkException _) {
      end(); // It is in doubt for good.
    }
  }

  /** A client library fences what it gives up. */
  private void giveUp() {
    if (!ended && token != null && token.isInDoubt()) {
      CommandCheck.Command command = commands.getFirst();
      sim.client.call(
          new Call.Fence(command.collection, List.of(command.key)),
          _ -> command.fenced = true,
          why -> command.fenced |= why.code() == ErrorCode.NOT_FOUND);
    }
    end();
  }

  private void end() {
    ended = true;
    commands.forEach(sim.commands::end);
    atEnd.run();
  }
}
