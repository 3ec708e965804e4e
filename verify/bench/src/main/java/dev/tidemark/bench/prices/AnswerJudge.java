package dev.tidemark.bench.prices;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.check.Auditor;
import dev.tidemark.bench.check.Auditor.Depth;
import dev.tidemark.bench.check.Violation;
import dev.tidemark.bench.check.Violation.Breach;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.model.status.Target;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Holds one collection's answers to its {@link WriteHistory}.
 *
 * <p>An answer may hold a write whose acknowledgement is still on its way. So it waits until the
 * outcome is known of every write that had been sent when it arrived. A write that was sent later
 * must get a higher number than the answer's {@code through}, and the history checks that it does.
 */
final class AnswerJudge {
  /** A search, from before it is sent. No answer to it may be older than one seen by then. */
  static final class Asked {
    private final ShopSearch search;
    private final Target floor;
    private final long minChange;
    private boolean closed;

    private Asked(ShopSearch search, Target floor, long minChange) {
      this.search = search;
      this.floor = floor;
      this.minChange = minChange;
    }

    SearchRequest.Builder request() {
      return search.request().minVersion(floor.version()).minChange(minChange);
    }
  }

  private record Waiting(Asked asked, Target at, long writesSent, Runnable judgement) {}

  private final Dataset dataset;
  private final WriteHistory history;
  private final Auditor auditor;

  /** From the oldest that is neither judged nor given up. Their floors rise. */
  private final Deque<Asked> open = new ArrayDeque<>();

  private final Deque<Waiting> waiting = new ArrayDeque<>();

  /** Another thread may read it. */
  private volatile Target newest;

  /** Every write up to this change is known. */
  private long knownThrough;

  /** Judges a collection that is known to have been served at {@code first}. */
  AnswerJudge(Dataset dataset, WriteHistory history, Auditor auditor, Target first) {
    this.dataset = dataset;
    this.history = history;
    this.auditor = auditor;
    this.newest = first;
  }

  /** Each call must be followed by {@link #answered} or {@link #unanswered}. */
  Asked ask(ShopSearch search, long minChange) {
    var asked = new Asked(search, newest, minChange);
    open.add(asked);
    return asked;
  }

  void unanswered(Asked asked) {
    asked.closed = true;
  }

  /** Takes an answer that has just arrived. {@code judged} runs once its writes are all known. */
  void answered(Asked asked, SearchResponse response, Depth depth, Runnable judged) {
    Supplier<String> where = describe(asked, response.version(), response.through());
    var at = new Target(response.version(), response.through());
    Runnable judgement;
    try {
      observe(asked, at);
      ShopAnswer answer = ShopAnswer.read(dataset, asked.search, response);
      judgement =
          () -> {
            judge(answer, depth, where);
            judged.run();
          };
    } catch (Violation violation) {
      auditor.report(where.get(), violation);
      judgement = () -> {};
    }
    waiting.add(new Waiting(asked, at, history.sentCount(), judgement));
    catchUp();
  }

  /** Judges what can be judged by now. Call it whenever a write's outcome has become known. */
  void catchUp() {
    while (!waiting.isEmpty() && canJudge(waiting.element())) {
      Waiting next = waiting.remove();
      next.judgement.run();
      next.asked.closed = true;
      knownThrough = Math.max(knownThrough, next.at.through());
    }
    while (!open.isEmpty() && open.element().closed) {
      open.remove();
    }
    long needed = open.isEmpty() ? knownThrough : open.element().floor.through();
    history.forgetThrough(Math.min(knownThrough, needed));
  }

  private boolean canJudge(Waiting answer) {
    return history.hasDecided(answer.writesSent) && history.lost.areKnownAt(answer.at.version());
  }

  long newestVersion() {
    return newest.version();
  }

  /** How many answers wait for the outcome of a write. */
  int unjudged() {
    return waiting.size();
  }

  private void observe(Asked asked, Target seen) {
    if (seen.version() < asked.floor.version()) {
      throw new Violation(Breach.BACKWARDS, "asked after version " + asked.floor.version());
    }
    if (seen.through() < asked.minChange) {
      throw new Violation(Breach.WATERMARK, "it lacks its min_change");
    }
    for (Target other : List.of(asked.floor, newest)) {
      int byThrough = Long.compare(seen.through(), other.through());
      // Only a restore may give a later version fewer writes.
      boolean acrossRestore =
          history.lost.isAfterRestore(seen.version())
              != history.lost.isAfterRestore(other.version());
      if (!acrossRestore
          && byThrough != 0
          && byThrough != Long.compare(seen.version(), other.version())) {
        throw new Violation(Breach.WATERMARK, "another answer had " + other);
      }
    }
    if (seen.version() > newest.version()) {
      newest = seen;
      history.seen(seen.through());
    }
  }

  private void judge(ShopAnswer answer, Depth depth, Supplier<String> where) {
    if (auditor.check(where, () -> answer.checkRows(history)) && depth != Depth.HITS) {
      Stream<Listing> rows = history.rowsAt(answer.through());
      if (depth == Depth.SCAN_NOW) {
        auditor.scan(where, () -> answer.checkAgainst(rows));
      } else {
        auditor.queueScan(where, () -> answer.checkAgainst(rows));
      }
    }
  }

  private Supplier<String> describe(Asked asked, long version, long through) {
    return () -> Auditor.describe(dataset.name(), version, through, asked.request().build());
  }
}
