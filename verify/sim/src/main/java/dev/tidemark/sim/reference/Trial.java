package dev.tidemark.sim.reference;

import static dev.tidemark.sim.reference.Request.LIVE;

import dev.tidemark.sim.reference.Action.Read;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * One seed's collection, and its history. A driver has {@link #USERS} users each take the {@link
 * #next} call, carry it out and {@link #end} it, until the round is over. Between rounds it may
 * restore a backup. It is safe to share between threads.
 *
 * <p>A round is a few bursts of concurrent calls. After some, one user waits for the collection to
 * settle and reads it, and after the last it also reads every draft and every checkpoint.
 */
public final class Trial {
  public static final int USERS = 3;

  /** How many bursts there are before the restore, and after it. */
  public static final int FIRST_BURSTS = 4;

  public static final int LATER_BURSTS = 1;

  private static final int BURST = 12;

  private record Planned(String draft, Action action) {}

  private final long seed;
  private final Generator generator;
  private final List<Event> history = new ArrayList<>();
  private final Map<Integer, Integer> sentAt = new HashMap<>();

  /** Calls that are made one at a time, with no user's call beside them. */
  private final Deque<Planned> alone = new ArrayDeque<>();

  private int time;
  private int underWay;
  private int burstsLeft;
  private int callsLeft;
  private boolean switched;
  private boolean broken;

  public Trial(long seed, Set<Feature> possible) {
    this.seed = seed;
    generator = new Generator(seed, possible);
    alone.add(new Planned(LIVE, new Action.Create(generator.shards, isOpaque())));
  }

  public String collection() {
    return "trial-" + seed;
  }

  public boolean isOpaque() {
    return generator.has(Feature.OPAQUE);
  }

  public synchronized void beginRound(int bursts) {
    burstsLeft = bursts;
    generator.beforeNight = false;
  }

  /** One that ends with a compaction, which starts the day of deleted rows' revisions. */
  public synchronized void beginRoundBeforeNight(int bursts) {
    burstsLeft = bursts;
    generator.beforeNight = true;
  }

  /** Notes that over a day has passed between two rounds, and that every process restarted. */
  public synchronized void nightPassed() {
    Request restart = generator.request(LIVE, new Action.Restart());
    sentAt.put(restart.number(), ++time);
    record(restart, Reply.done(0), false);
    generator.nightPassed();
    generator.lateWrites().forEach(write -> alone.add(new Planned(LIVE, write)));
  }

  public synchronized boolean isRoundOver() {
    return underWay == 0 && (broken || (burstsLeft == 0 && callsLeft == 0 && alone.isEmpty()));
  }

  /** A call for this user to make, or null if it must wait for the others or the round is over. */
  public synchronized @Nullable Request next(int user) {
    if (broken || (callsLeft == 0 && underWay > 0) || isRoundOver()) {
      return null;
    }
    Request request;
    if (callsLeft == 0 && !alone.isEmpty()) {
      Planned planned = alone.remove();
      request = generator.request(planned.draft, planned.action);
    } else {
      if (callsLeft == 0) {
        beginBurst();
      }
      callsLeft--;
      // A read soon after each switch keeps a failure close to its cause.
      request = switched ? generator.request(LIVE, Read.READ_SAVED) : generator.next(user);
      switched = false;
    }
    underWay++;
    sentAt.put(request.number(), ++time);
    return request;
  }

  private void beginBurst() {
    callsLeft = BURST;
    if (--burstsLeft == 0 && generator.beforeNight && !isOpaque() && generator.chance(0.8)) {
      alone.add(new Planned(LIVE, Action.Rewrite.COMPACT));
    }
    if (burstsLeft == 0 || generator.chance(0.5)) {
      alone.add(new Planned(LIVE, Read.READ_SETTLED));
    }
    if (burstsLeft == 0 && !generator.beforeNight) {
      generator.draftNames().forEach(draft -> alone.add(new Planned(draft, Read.READ_SAVED)));
      for (String checkpoint : generator.checkpointNames()) {
        alone.add(new Planned(LIVE, new Action.Rollback(checkpoint)));
        alone.add(new Planned(LIVE, isOpaque() ? Read.READ_SETTLED : Read.READ_SAVED));
      }
    }
  }

  /**
   * Records a call's final reply.
   *
   * @param repeated whether an earlier attempt ended without one
   */
  public synchronized void end(Request request, Reply reply, boolean repeated) {
    underWay--;
    Event event = record(request, reply, repeated);
    generator.learn(event);
    broken |= reply.code() == Reply.Code.BROKEN;
    switched |=
        reply.code() == Reply.Code.DONE
            && (request.action() instanceof Action.Publish
                || request.action() instanceof Action.Rollback);
  }

  private Event record(Request request, Reply reply, boolean repeated) {
    int sent = Objects.requireNonNull(sentAt.remove(request.number()));
    history.add(new Event(request, sent, ++time, reply, repeated));
    return history.getLast();
  }

  /** Notes that a backup begins. The driver runs what it returns once the backup has succeeded. */
  public synchronized Runnable beginBackup() {
    Request request = generator.request(LIVE, new Action.Backup());
    sentAt.put(request.number(), ++time);
    return () -> {
      synchronized (this) {
        record(request, Reply.done(0), false);
      }
    };
  }

  /** Notes that the last backup has been restored, between two rounds. */
  public synchronized void restored() {
    int backedUp = 0;
    for (Event event : history) {
      backedUp = event.action() instanceof Action.Backup ? event.ended() : backedUp;
    }
    Request request = generator.request(LIVE, new Action.Restore());
    sentAt.put(request.number(), ++time);
    record(request, Reply.done(0), false);
    alone.add(new Planned(LIVE, Read.READ_SETTLED));
    alone.add(new Planned(LIVE, new Action.Create(generator.shards, isOpaque())));
    for (Event event : history.reversed()) {
      if (event.sent() > backedUp
          && event.action() instanceof Action.Write
          && event.request().isLive()
          && !event.request().reusesKey()
          && event.reply().code() == Reply.Code.DONE) {
        alone.add(new Planned(LIVE, new Action.AwaitLost(event.change())));
        break;
      }
    }
  }

  /** How many calls have been sent. */
  public synchronized int calls() {
    return history.size() + underWay;
  }

  /** Every call that has ended, in the order of sending. */
  public synchronized List<Event> history() {
    return history.stream().sorted(Comparator.comparingInt(Event::sent)).toList();
  }

  /**
   * Says what is wrong with the history, if anything is.
   *
   * @param shown what the driver's answers have for a row of the model, given with its id
   */
  public Verdict check(BiFunction<String, Table.Row, Map<String, String>> shown) {
    List<Event> events = history();
    return verdict(Checker.check(events, shown).map(why -> why.describe(events)).orElse(null));
  }

  /** For a trial that the driver could not finish. */
  public Verdict abandon(String why) {
    return verdict(Failure.lastOf(history()) + "   ^ " + why);
  }

  private Verdict verdict(@Nullable String failure) {
    var calls = new TreeMap<String, Long>();
    history().forEach(event -> calls.merge(event.kind(), 1L, Long::sum));
    String title = "seed %d, with %s:\n".formatted(seed, generator.features);
    return new Verdict(calls, failure == null ? null : title + failure);
  }
}
