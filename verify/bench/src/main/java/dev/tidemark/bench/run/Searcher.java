package dev.tidemark.bench.run;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.check.Question;
import dev.tidemark.bench.report.Stopwatch;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Kind;
import dev.tidemark.bench.workload.Queries;
import dev.tidemark.bench.workload.Query;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.TidemarkException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Makes one arrival's searches, times them from when they were due, and has them checked. */
final class Searcher {
  private final Run run;
  private final Workload.Searches settings;
  private final Queries queries;
  private final Stopwatch latency;
  private final Stopwatch lateness;
  final Series underWayWhenShed = new Series();
  private final Map<String, LongAdder> underWay = new ConcurrentHashMap<>();

  /** Only the thread that offers searches uses it. */
  private int lastShedIn = Integer.MIN_VALUE;

  Searcher(Run run) {
    this.run = run;
    this.settings = run.plan().workload().searches();
    this.queries = new Queries(settings);
    this.latency = run.meters().searches();
    this.lateness = run.meters().lateness();
  }

  /** Whether a collection's paged searches hold their version, and so delay freeing. */
  static boolean pins(Workload.Searches settings, Dataset dataset) {
    return settings.pinEvery() > 0 && dataset.number() % settings.pinEvery() == 0;
  }

  void search(Subject subject, long due, RandomGenerator random) {
    Query query = queries.draw(subject.dataset(), random);
    boolean paged = query.kind() == Kind.PAGE;
    boolean pin = paged && pins(settings, subject.dataset());
    lateness.finished(subject.name(), "search", due);
    SearchResponse page = ask(subject, subject.checker().ask(query), pin, due, random);
    for (int n = 1; paged && n < settings.pages() && page != null && page.cursor() != null; n++) {
      Clock.sleep(Duration.ofMillis((long) (settings.pagePauseMs() * random.nextDouble(0.5, 1.5))));
      Question next = subject.checker().ask(query).after(page, pin);
      page = ask(subject, next, pin, System.nanoTime(), random);
    }
  }

  /** Counts an arrival for which the generator had no room. */
  void shed(Subject subject, long due) {
    latency.neverFinished(subject.name(), "shed", due);
    int second = run.schedule().second();
    if (second != lastShedIn) {
      lastShedIn = second;
      underWay.entrySet().stream()
          .max(Comparator.comparingLong(each -> each.getValue().sum()))
          .ifPresent(
              most -> underWayWhenShed.note(most.getKey(), second, most.getValue().intValue()));
    }
  }

  private @Nullable SearchResponse ask(
      Subject subject, Question question, boolean pin, long due, RandomGenerator random) {
    SearchResponse previous = question.previous();
    SearchRequest.Builder request = question.query().request(subject.dataset()).pin(pin);
    request.cursor(previous == null ? null : previous.cursor());
    boolean versioned = random.nextDouble() >= settings.unversionedShare();
    if (versioned && !question.pinned()) {
      // The probes see versions too, through clients of their own.
      request.minVersion(question.floor());
    }
    TidemarkClient client = versioned ? run.testbed().client() : run.testbed().unversioned();
    String kind = question.query().kind().label();
    LongAdder searches = underWay.computeIfAbsent(subject.name(), _ -> new LongAdder());
    searches.increment();
    try {
      SearchResponse answer =
          new Setbacks(run.tally(), "search", due)
              .during(() -> client.search(subject.name(), request.build()));
      latency.finished(subject.name(), kind, due);
      boolean scan = random.nextDouble() < settings.scannedShare();
      run.auditor().submit(subject.checker(), question, answer, scan);
      return answer;
    } catch (TidemarkException e) {
      latency.neverFinished(subject.name(), kind, due);
      run.tally().failed(versioned ? "search" : "unversioned search", e);
      return null;
    } finally {
      searches.decrement();
    }
  }
}
