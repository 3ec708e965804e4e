package dev.tidemark.bench.run;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.check.Question;
import dev.tidemark.bench.check.Violation;
import dev.tidemark.bench.check.WriteRecord;
import dev.tidemark.bench.report.Report;
import dev.tidemark.bench.report.Stopwatch;
import dev.tidemark.bench.report.Timings;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Query;
import dev.tidemark.bench.workload.Write;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.TidemarkException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Saves batches and times their freshness.
 *
 * <p>Once a batch is acknowledged, each of the collection's entries is sent a look-up of one of its
 * rows with {@code min_change}, which the entry holds until it serves that seal. Freshness ends
 * with the last answer, so it includes one search. These probes are checked like any answer and
 * their CPU counts against the system, but they don't count as searches.
 */
public final class Writer {
  /** A probe gives up this soon, to notice that its entry has gone. */
  private static final int PROBE_TIMEOUT_MS = 500;

  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
  private static final Duration RECHECK_ENTRIES = Duration.ofMillis(250);
  private static final int ENTRY_READS_PER_SECOND = 100;

  private final Run run;
  private final Duration entriesMaxAge;
  private final Stopwatch saves;
  private final Stopwatch freshness;
  final Series entries = new Series();
  private final Stopwatch savedToServed;
  private volatile Set<String> passedOver = Set.of();

  Writer(Run run) {
    this.run = run;
    int collections = run.plan().workload().data().collections();
    this.entriesMaxAge = Duration.ofSeconds(Math.max(5, collections / ENTRY_READS_PER_SECOND));
    this.saves = run.meters().saves();
    this.freshness = run.meters().freshness();
    this.savedToServed = new Stopwatch(run.schedule().origin());
  }

  /** The part of freshness that follows the acknowledgement, by when that came. */
  public Timings savedToServed() {
    return savedToServed.timings();
  }

  /** From now on, freshness does not wait for the entries at these URLs. */
  public void passOver(Set<String> urls) {
    passedOver = urls;
  }

  /** Saves a body exactly once, however often it has to be sent. */
  public static long save(
      TidemarkClient client, Dataset dataset, byte[] body, BooleanSupplier giveUp) {
    String key = UUID.randomUUID().toString();
    while (true) {
      try {
        return client.write(dataset.name(), body, key);
      } catch (TidemarkException e) {
        if (!e.code().retryable() || giveUp.getAsBoolean()) {
          throw e;
        }
        Clock.sleep(RETRY_PAUSE);
      }
    }
  }

  public void drawAndWrite(Subject subject, long due, RandomGenerator random) {
    write(subject, Write.draw(subject.dataset(), run.plan().workload().seals(), random), due);
  }

  /** Hands a batch over at {@code due}, and returns whether every entry came to serve it. */
  public boolean write(Subject subject, Write write, long due) {
    Optional<WriteRecord.Batch> begun = begin(subject, write);
    if (begun.isEmpty()) {
      shed(subject, due);
      return false;
    }
    run.tally().count(Report.BATCHES_OFFERED);
    String kind = write.shape().label();
    var attempts = new Setbacks(run.tally(), "write", due);
    var probes = new Setbacks(run.tally(), "probe", due);
    OptionalLong change = attempts.during(() -> save(subject, begun.get(), kind, due));
    long savedAt = System.nanoTime();
    Optional<String> lastEntry =
        change.isPresent()
            ? awaitEntries(subject, begun.get().firstRow(), change.getAsLong(), probes)
            : Optional.empty();
    if (lastEntry.isPresent()) {
      freshness.finished(subject.name(), kind, due);
      savedToServed.finished(subject.name(), kind, savedAt);
      run.tally().count(Report.BATCHES_SERVED);
      run.stages()
          .served(
              subject.name(),
              change.getAsLong(),
              write.shape(),
              due,
              savedAt,
              lastEntry.get(),
              Stream.concat(attempts.kept().stream(), probes.kept().stream()).toList());
      subject.refreshEntries(run.testbed().admin(), entriesMaxAge);
      entries.note(subject.name(), run.schedule().second(), subject.entries().size());
    } else {
      freshness.neverFinished(subject.name(), kind, due);
    }
    return lastEntry.isPresent();
  }

  /** Waits for a free row, since unsaved batches can hold every row of a small collection. */
  private Optional<WriteRecord.Batch> begin(Subject subject, Write write) {
    while (true) {
      Optional<WriteRecord.Batch> begun = subject.checker().writes().begin(write);
      if (begun.isPresent() || run.schedule().isGraceOver()) {
        return begun;
      }
      Clock.sleep(RETRY_PAUSE);
    }
  }

  /** Counts a batch for which the generator had no room. */
  void shed(Subject subject, long due) {
    run.tally().count(Report.BATCHES_OFFERED);
    freshness.neverFinished(subject.name(), "shed", due);
  }

  private OptionalLong save(Subject subject, WriteRecord.Batch batch, String kind, long due) {
    byte[] body = batch.body();
    if (Clock.isPast(due)) {
      run.tally().count("batches made late");
    }
    Clock.sleepUntil(due);
    try {
      long change =
          save(run.testbed().client(), subject.dataset(), body, run.schedule()::isGraceOver);
      saves.finished(subject.name(), kind, due);
      run.tally().count(Report.BATCHES_SAVED);
      subject.checker().writes().saved(batch, change);
      return OptionalLong.of(change);
    } catch (TidemarkException e) {
      saves.neverFinished(subject.name(), kind, due);
      run.tally().failed("write", e);
    } catch (Violation violation) {
      run.auditor().report(subject.name(), violation);
    }
    return OptionalLong.empty();
  }

  /** Returns the entry that answered last, once all have. */
  private Optional<String> awaitEntries(Subject subject, int row, long change, Setbacks probes) {
    var answered = new ConcurrentLinkedDeque<String>();
    long start = System.nanoTime();
    while (!run.schedule().isGraceOver()) {
      List<String> waiting =
          subject.entries().stream()
              .filter(url -> !answered.contains(url) && !passedOver.contains(url))
              .toList();
      if (waiting.isEmpty() && !answered.isEmpty()) {
        return Optional.of(answered.getLast());
      }
      List<Boolean> results =
          Parallel.map(
              waiting,
              waiting.size(),
              url -> probes.during(() -> probe(subject, url, row, change)) && answered.add(url));
      if (results.isEmpty() || results.contains(false)) {
        // A twentieth of the wait so far, so that probes don't feed an overload.
        Clock.sleep(RETRY_PAUSE.plusNanos((System.nanoTime() - start) / 20));
        subject.refreshEntries(run.testbed().admin(), RECHECK_ENTRIES);
      }
    }
    return Optional.empty();
  }

  private boolean probe(Subject subject, String entry, int row, long change) {
    Question question = subject.checker().ask(Query.lookup(List.of(row))).including(change);
    SearchRequest.Builder request = question.query().request(subject.dataset());
    request.minVersion(question.floor()).minChange(change).timeoutMs(PROBE_TIMEOUT_MS);
    run.tally().count("probes");
    try {
      SearchResponse answer = run.testbed().direct(entry).search(subject.name(), request.build());
      run.auditor().submit(subject.checker(), question, answer, false);
      return true;
    } catch (TidemarkException e) {
      return false;
    }
  }
}
