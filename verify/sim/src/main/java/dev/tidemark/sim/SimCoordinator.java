package dev.tidemark.sim;

import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.output.OutputBuffer;
import dev.tidemark.core.planner.Planner;
import dev.tidemark.core.planner.Responder;
import dev.tidemark.core.planner.feed.Floors;
import dev.tidemark.core.planner.state.Adviser;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The shell around the production planner. */
final class SimCoordinator extends SimProcess {
  private static final double SLOW_ADVICE = 0.05;
  private static final int BEHIND_EVERY = 5;

  private final Set<String> connected = new LinkedHashSet<>();

  /** The calls that the planner has not answered. */
  private final Set<Responder<?>> unanswered = new LinkedHashSet<>();

  private @Nullable Planner planner;
  private Floors floors = new Floors();

  /** Counts planners, so that the outcome of a discarded one's append is ignored. */
  private long generation;

  private long turns;

  SimCoordinator(Simulation sim, String name) {
    super(sim, name);
  }

  @Override
  void boot() {
    planner = null;
    floors = new Floors();
    unanswered.clear();
    connected.clear();
    sim.peers.values().stream().filter(SimProcess::up).forEach(peer -> connected.add(peer.name));
  }

  @Override
  void crash() {
    super.crash();
    if (sim.log.leader == this) {
      sim.log.leader = null;
    }
  }

  @Override
  void advance() {
    // In some turns it is told that it is behind, and another then follows.
    boolean behind = planner != null && ++turns % BEHIND_EVERY == 0;
    if (behind) {
      after(1, () -> {});
    }
    tell(
        leader -> {
          if (leader.advance(nowMs(), behind) && !behind) {
            after(0, () -> {});
          }
        });
    if (planner != null) {
      planner.checkInvariants();
    }
  }

  /** Discards the planner, and makes a new one if this member leads. */
  void restartPlanner() {
    long mine = ++generation;
    floors = new Floors();
    planner = null;
    List.copyOf(unanswered).forEach(responder -> responder.refuse(notLeader()));
    if (sim.log.leader == this) {
      sim.trace(name, () -> "starts a planner");
      planner = new Planner(sim.log.catalog, sim.settings, new Io(mine), nowMs());
      connected.forEach(peer -> tell(leader -> leader.connected(peer)));
    }
  }

  @Nullable Planner planner() {
    return planner;
  }

  void stepDownIfDeposed() {
    if (sim.log.leader != this) {
      restartPlanner();
    }
  }

  void connect(String peer) {
    disconnect(peer);
    connected.add(peer);
    tell(leader -> leader.connected(peer));
  }

  void disconnect(String peer) {
    if (connected.remove(peer)) {
      tell(leader -> leader.disconnected(peer));
    }
  }

  void receive(String peer, FromPeer message) {
    if (planner != null && connected.contains(peer)) {
      if (message instanceof FromPeer.Report report) {
        sim.barrier.heard(peer, report);
      }
      tell(leader -> leader.receive(peer, message));
    }
  }

  <R> void call(Call<R> call, Consumer<R> reply, Consumer<TidemarkException> refusal) {
    if (planner == null) {
      refusal.accept(notLeader());
      return;
    }
    var responder =
        new Responder<R>() {
          @Override
          public void reply(R value) {
            answer();
            reply.accept(value);
          }

          @Override
          public void refuse(TidemarkException why) {
            answer();
            refusal.accept(why);
          }

          private void answer() {
            if (!unanswered.remove(this)) {
              throw new Violation(Violation.Kind.PROTOCOL, call + " was answered twice");
            }
          }
        };
    unanswered.add(responder);
    if (call instanceof Call.Confirm confirm) {
      List<Long> seen = confirm.collections().stream().map(sim.history::newestSeen).toList();
      sim.log.confirm(this, leads -> confirmed(confirm, seen, leads, call.replyType(), responder));
    } else {
      tell(leader -> leader.call(call, responder));
    }
  }

  /** The shell answers this from the committed catalog, without the planner. */
  private <R> void confirmed(
      Call.Confirm call, List<Long> seen, boolean leads, Class<R> type, Responder<R> to) {
    if (unanswered.contains(to)) {
      if (leads) {
        Call.Confirmed answer = floors.applyTo(call, sim.log.catalogAt(this).confirm(call));
        for (int at = 0; at < seen.size() && !sim.restored; at++) {
          long floor = answer.versions().get(at);
          if (floor != 0 && floor < seen.get(at)) {
            throw new Violation(
                Violation.Kind.WENT_BACKWARDS,
                call + " got " + answer + " after answers at " + seen);
          }
        }
        to.reply(type.cast(answer));
      } else {
        to.refuse(notLeader());
      }
    }
  }

  private void tell(Consumer<Planner> event) {
    if (planner != null) {
      long startNanos = System.nanoTime();
      event.accept(planner);
      sim.tally.plannerNanos += System.nanoTime() - startNanos;
      compute(sim.costs.eventMicros());
    }
  }

  private static TidemarkException notLeader() {
    return new TidemarkException(ErrorCode.NOT_LEADER, "this coordinator does not lead");
  }

  private final class Io implements Planner.Io {
    private final long owner;
    private final Outcomes batches = new Outcomes(Planner::committed);
    private final Outcomes rounds = new Outcomes(Planner::confirmed);

    /** Tells the planner of each success in order, and discards it at the first failure. */
    private final class Outcomes {
      private final Consumer<Planner> success;
      private final Set<Long> succeeded = new HashSet<>();
      private long begun;
      private long told;

      Outcomes(Consumer<Planner> success) {
        this.success = success;
      }

      Consumer<Boolean> next() {
        long number = begun++;
        return good -> {
          if (owner == generation && good) {
            succeeded.add(number);
            while (succeeded.remove(told)) {
              told++;
              tell(success);
            }
          } else if (owner == generation) {
            restartPlanner();
          }
        };
      }
    }

    Io(long owner) {
      this.owner = owner;
    }

    @Override
    public void append(RecordBatch batch) {
      if (batches.begun - batches.told >= OutputBuffer.MAX_IN_FLIGHT) {
        throw new Violation(Violation.Kind.PROTOCOL, "too many batches are in flight");
      }
      sim.log.append(SimCoordinator.this, batch, batches.next());
    }

    /** An adviser mostly answers at once. Now and then it takes long enough for much to change. */
    @Override
    public void consult(Adviser.Question question) {
      question.think();
      after(
          sim.dice.chance(SLOW_ADVICE) ? sim.dice.spread(1, 200) : 0,
          () -> {
            if (owner == generation) {
              tell(_ -> question.conclude());
            }
          });
    }

    @Override
    public void keepsFloors(Floors its) {
      floors = its;
    }

    @Override
    public void confirm() {
      sim.log.confirm(SimCoordinator.this, rounds.next());
    }

    @Override
    public void send(String to, ToPeer message) {
      if (message instanceof ToPeer.Prefetch && !sim.sendsHints) {
        return; // A simulated node has no use for this hint, and its delay would shift every later
        // draw.
      }
      if (message instanceof ToPeer.Command command) {
        sim.lengths.sent(command);
        // What a deposed planner hears does not keep its successor from finding a node silent.
        if (sim.log.leader == SimCoordinator.this) {
          sim.barrier.answered(to, command.session());
        }
        for (Assignment assignment : command.assignments()) {
          sim.log
              .catalog
              .collection(assignment.collection())
              .ifPresent(state -> compute(sim.costs.planMicros(state)));
        }
      }
      Peer peer = sim.peers.get(to);
      if (peer != null && connected.contains(to)) {
        sim.network.tap.toPeer(name, to, message, sent -> carry(peer, sent));
      }
    }

    private void carry(Peer peer, ToPeer message) {
      SimCoordinator self = SimCoordinator.this;
      sim.network.send(
          self,
          peer,
          () -> peer.handle(() -> peer.receive(self, Encoded.sent(message, ToPeer.class))));
    }
  }
}
