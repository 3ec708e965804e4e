package dev.tidemark.bench.run;

import dev.tidemark.bench.check.Analyzers;
import dev.tidemark.bench.check.Checker;
import dev.tidemark.bench.check.WriteRecord;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.client.Admin;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.Target;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;

/** One loaded collection during a run: its checker, and where its entries were last seen. */
public final class Subject {
  private final Checker checker;
  private final long id;
  private final Target first;
  private volatile List<String> entries;
  private final AtomicLong entriesReadAt = new AtomicLong(System.nanoTime());

  Subject(Dataset dataset, WriteRecord.Snapshot rows, CollectionStatus status) {
    Analyzers analyzers = status.outdatedIndexes() > 0 ? Analyzers.EITHER : analyzerOf(status);
    this.checker = new Checker(dataset, rows, analyzers);
    this.id = status.id();
    this.first = status.current();
    this.entries = status.entries();
  }

  /** The analyzer that a collection's titles are meant to have. */
  static Analyzers analyzerOf(CollectionStatus status) {
    return settingsOf(Analyzers.ENGLISH).equals(status.indexes().get(Dataset.TITLE))
        ? Analyzers.ENGLISH
        : Analyzers.STANDARD;
  }

  static IndexSettings settingsOf(Analyzers analyzer) {
    return new IndexSettings.Text(analyzer.name().toLowerCase(Locale.ROOT));
  }

  public Checker checker() {
    return checker;
  }

  public Dataset dataset() {
    return checker.dataset();
  }

  public String name() {
    return dataset().name();
  }

  long id() {
    return id;
  }

  /** The version that it had before the run. */
  public Target first() {
    return first;
  }

  public List<String> entries() {
    return entries;
  }

  /** Reads the entries again, unless some thread has begun to within {@code maxAge}. */
  void refreshEntries(Admin admin, Duration maxAge) {
    long readAt = entriesReadAt.get();
    if (Clock.isPast(readAt + maxAge.toNanos())
        && entriesReadAt.compareAndSet(readAt, System.nanoTime())) {
      try {
        List<String> live = admin.status(name()).entries();
        entries = live.isEmpty() ? entries : live;
      } catch (TidemarkException e) {
        // With no coordinator to ask, the last list is still the best one.
      }
    }
  }
}
