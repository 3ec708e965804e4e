package dev.tidemark.bench.prices;

import dev.tidemark.bench.check.Auditor;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.model.status.Target;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One collection during a run. While the load lasts, only its {@link Lane}'s thread uses it. */
final class ShopState {
  /** As often as the clients ask. */
  private static final Duration ENTRIES_MAX_AGE = Duration.ofSeconds(1);

  final Dataset dataset;
  final PriceFeed feed;
  final WriteHistory history;
  final AnswerJudge judge;
  final String rowsPath;
  final String searchPath;
  private List<String> entries;
  private long entriesAskedAt = System.nanoTime();
  private long savedWrites;
  private volatile long lastSaved;

  /** A collection that has been loaded, and is served at {@code current} by these entries. */
  ShopState(
      Dataset dataset, Workload workload, Auditor auditor, Target current, List<String> entries) {
    this.dataset = dataset;
    this.feed = new PriceFeed(dataset, workload);
    this.history = new WriteHistory(dataset, current.through());
    this.judge = new AnswerJudge(dataset, history, auditor, current);
    this.rowsPath = "/v1/collections/" + dataset.name() + "/rows";
    this.searchPath = "/v1/collections/" + dataset.name() + "/search";
    this.entries = entries;
  }

  String name() {
    return dataset.name();
  }

  /** The URLs of its entries, as a node last gave them. */
  List<String> entries() {
    return entries;
  }

  /** Whether it is time to ask for the entries again, which the caller then does. */
  boolean takeTurnToAskForEntries() {
    boolean due = Clock.isPast(entriesAskedAt + ENTRIES_MAX_AGE.toNanos());
    if (due) {
      entriesAskedAt = System.nanoTime();
    }
    return due;
  }

  void learnEntries(@Nullable String header) {
    if (header != null && !header.isBlank()) {
      entries = List.of(header.split(" ", -1));
    }
  }

  void countSavedWrite(long change) {
    savedWrites++;
    lastSaved = change;
  }

  /** The change number that was acknowledged last. Any thread may ask. */
  long lastSaved() {
    return lastSaved;
  }

  long savedWrites() {
    return savedWrites;
  }
}
