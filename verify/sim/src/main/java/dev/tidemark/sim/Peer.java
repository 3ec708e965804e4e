package dev.tidemark.sim;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A process that talks to the coordinator with the highest term it has heard of. */
abstract class Peer extends SimProcess {
  private static final long CALL_TIMEOUT_MS = 2_000;

  long term;
  private @Nullable SimCoordinator leader;

  Peer(Simulation sim, String name) {
    super(sim, name);
  }

  @Override
  void boot() {
    term = 0;
    leader = null;
    reconnect();
  }

  /** Makes new connections to the coordinators. */
  void reconnect() {
    sim.coordinators.forEach(to -> to.after(1, () -> to.connect(name)));
  }

  /** Ends the process and closes its connections, which {@link #crash} alone leaves hanging. */
  void kill() {
    crash();
    sim.coordinators.forEach(to -> to.after(1, () -> to.disconnect(name)));
  }

  void receive(SimCoordinator from, ToPeer message) {
    sim.traceMessage(from.name, name, message);
    if (message instanceof ToPeer.Leading leading && leading.term() > term) {
      term = leading.term();
      leader = from;
    }
  }

  void sendToLeader(FromPeer message) {
    if (leader != null) {
      sendTo(leader, message);
    }
  }

  void sendTo(SimCoordinator to, FromPeer message) {
    sim.traceMessage(name, to.name, message);
    sim.network.tap.fromPeer(
        name,
        to.name,
        message,
        sent ->
            sim.network.send(
                this,
                to,
                () -> to.handle(() -> to.receive(name, Encoded.sent(sent, FromPeer.class)))));
  }

  /** Calls the leader. As messages are lost and repeated, any number of answers may come. */
  <R> void callOnce(Call<R> call, Consumer<R> reply, Consumer<TidemarkException> refusal) {
    SimCoordinator to = leader;
    if (to == null) {
      return;
    }
    long life = incarnation();
    Consumer<Runnable> back = answer -> sim.network.send(to, this, () -> handleIn(life, answer));
    Runnable serve =
        () ->
            to.call(
                Encoded.sent(call, Call.class),
                value -> back.accept(() -> reply.accept(Encoded.sent(value, call.replyType()))),
                why -> back.accept(() -> refusal.accept(why)));
    sim.network.send(this, to, () -> to.handle(serve));
  }

  /** Repeats a call until a leader answers or refuses it. */
  <R> void call(Call<R> call, Consumer<R> reply, Consumer<TidemarkException> refusal) {
    new Object() {
      boolean ended;

      void attempt() {
        if (!ended) {
          after(leader == null ? Timing.TICK_MS : CALL_TIMEOUT_MS, this::attempt);
          callOnce(call, value -> end(() -> reply.accept(value)), this::refused);
        }
      }

      void refused(TidemarkException why) {
        if (why.code() == ErrorCode.INTERNAL) {
          throw why;
        } else if (why.code() != ErrorCode.NOT_LEADER) {
          sim.trace(name, () -> call.getClass().getSimpleName() + " refused: " + why.getMessage());
          end(() -> refusal.accept(why));
        }
      }

      void end(Runnable outcome) {
        if (!ended) {
          ended = true;
          outcome.run();
        }
      }
    }.attempt();
  }
}
