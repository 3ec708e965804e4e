package dev.tidemark.coordinator.log;

import dev.tidemark.coordinator.group.GroupRequest;
import dev.tidemark.coordinator.group.Network;
import dev.tidemark.coordinator.group.Roster;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Confirms, with no disk and no clock, that this member still led after a read arrived.
 *
 * <p>Each read takes the next number. A heartbeat stands for the reads that had arrived when it was
 * sent. A member answers it only if it is past its gate and knows of no later term. Once a majority
 * has, no later leader had been elected when the read arrived, so nothing had been committed that
 * this one lacks. {@code verify/spec/group.pml} models it.
 *
 * <p>Ratis has such reads too, but those at one commit index share one round, however long ago it
 * was. A leader that wakes from a pause then confirms at once. See {@code ReadRoundsTest}.
 */
final class ReadRounds {
  private static final long RETRY_MS = 50;

  private record Read(long number, long term, CompletableFuture<Void> confirmed) {}

  /** One heartbeat at a time is out to each member, and the reads meanwhile share the next. */
  private static final class Asked {
    final String id;
    boolean busy;
    long answeredTerm;
    long answeredThrough;

    Asked(String id) {
      this.id = id;
    }
  }

  private final Roster roster;
  private final Network network;
  private final ScheduledExecutorService timer;
  private final LongSupplier leadingTerm;

  // Guarded by this.
  private final List<Asked> others;
  private final Deque<Read> waiting = new ArrayDeque<>();
  private long lastNumber;

  /** {@code leadingTerm} is 0 until this member has committed and applied an entry in its term. */
  ReadRounds(
      Roster roster, Network network, ScheduledExecutorService timer, LongSupplier leadingTerm) {
    this.roster = roster;
    this.network = network;
    this.timer = timer;
    this.leadingTerm = leadingTerm;
    others = roster.others().stream().map(member -> new Asked(member.id())).toList();
  }

  /**
   * Fails with NOT_LEADER unless this member leads in {@code term} until a majority answers. The
   * heartbeats leave from the caller's thread, so one on an event loop wakes no other.
   */
  CompletableFuture<Void> confirm(long term) {
    var confirmed = new CompletableFuture<Void>();
    advance(() -> waiting.add(new Read(++lastNumber, term, confirmed)));
    return confirmed;
  }

  private void advance(Runnable change) {
    var effects = new ArrayList<Runnable>();
    synchronized (this) {
      change.run();
      long term = leadingTerm.getAsLong();
      while (!waiting.isEmpty()) {
        Read read = waiting.getFirst();
        if (term == 0 || read.term() != term) {
          effects.add(() -> read.confirmed().completeExceptionally(notLeader()));
        } else if (isAnswered(read)) {
          effects.add(() -> read.confirmed().complete(null));
        } else {
          others.forEach(member -> askIfDue(member, term, effects));
          break;
        }
        waiting.removeFirst();
      }
    }
    effects.forEach(Runnable::run);
  }

  private boolean isAnswered(Read read) {
    int answers = 0;
    for (Asked member : others) {
      answers +=
          member.answeredTerm == read.term() && member.answeredThrough >= read.number() ? 1 : 0;
    }
    return answers >= others.size() / 2;
  }

  private void askIfDue(Asked member, long term, List<Runnable> effects) {
    long through = lastNumber;
    if (!member.busy && (member.answeredTerm != term || member.answeredThrough < through)) {
      member.busy = true;
      effects.add(() -> ask(member, term, through));
    }
  }

  private void ask(Asked member, long term, long through) {
    byte[] request = new GroupRequest.Confirm(roster.self(), term).encode();
    Runnable answered =
        () -> {
          member.busy = false;
          member.answeredTerm = term;
          member.answeredThrough = through;
        };
    var _ =
        network
            .ask(roster.seat(member.id).address(), request, RatisSettings.ELECTION_MAX_MS)
            .whenComplete(
                (_, refusal) -> {
                  if (refusal == null) {
                    advance(answered);
                  } else {
                    Runnable retry = () -> advance(() -> member.busy = false);
                    var _ = timer.schedule(retry, RETRY_MS, TimeUnit.MILLISECONDS);
                  }
                });
  }

  private static TidemarkException notLeader() {
    return new TidemarkException(ErrorCode.NOT_LEADER, "this coordinator does not lead");
  }
}
