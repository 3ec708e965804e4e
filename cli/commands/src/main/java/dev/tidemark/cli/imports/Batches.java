package dev.tidemark.cli.imports;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;

/**
 * Saves rows in batches of neighbouring lines, several at a time. A batch waits for any earlier one
 * that shares an id with it, so the last line for an id wins.
 */
final class Batches {
  private static final int MAX_BYTES = 4 << 20;

  /**
   * A node keeps room for an upsert twice, and twice for the largest row that it could meet. So a
   * batch of this length needs about the room of a full one of whole rows.
   */
  private static final int MAX_UPSERT_BYTES = MAX_BYTES / 8;

  /** Saves JSON Lines as one change, and gives its number. */
  interface Sink {
    CompletableFuture<Long> write(byte[] jsonLines);
  }

  private record Sent(Saved.Lines lines, int rows, CompletableFuture<Long> change) {}

  private record InFlight(Set<String> ids, CompletableFuture<Long> change) {}

  private final Sink sink;
  private final int maxRows;
  private final int parallel;
  private final List<Sent> sent = new ArrayList<>();
  private final Deque<InFlight> inFlight = new ArrayDeque<>();
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private Set<String> ids = new HashSet<>();
  private int rows;
  private long firstLine;
  private long lastLine;
  private boolean hasUpserts;

  /** Whether the lines since the last flush are too many to be saved at one instant. */
  private boolean parted;

  private boolean halted;
  private boolean failed;

  Batches(Sink sink, int maxRows, int parallel) {
    this.sink = sink;
    this.maxRows = maxRows;
    this.parallel = parallel;
  }

  /** Says how much is to come. */
  void expect(long allRows, long jsonBytes) {
    parted = allRows > maxRows || jsonBytes > MAX_BYTES;
  }

  void add(Line line) {
    if (rows++ == 0) {
      firstLine = line.number();
    }
    lastLine = line.number();
    ids.add(line.id());
    body.writeBytes(line.json());
    body.write('\n');
    hasUpserts |= line.upsert();
    if (rows >= maxRows || body.size() >= (parted && hasUpserts ? MAX_UPSERT_BYTES : MAX_BYTES)) {
      parted = true;
      send();
    }
  }

  /** Whether the next line is the first of its batch. */
  boolean isBetweenBatches() {
    return rows == 0;
  }

  /** Saves every row that was added, unless a batch has failed. More may be added afterwards. */
  void flush() {
    if (failed) {
      return;
    }

    if (rows > 0) {
      send();
    }
    parted = false;
    while (!inFlight.isEmpty()) {
      awaitOldest();
    }
  }

  /** Throws if a batch that was acknowledged is {@code lost}, which then counts as refused. */
  synchronized void requireKept(LongPredicate lost) {
    var why =
        new TidemarkException(
            ErrorCode.CONFLICT,
            "the cluster was restored or restarted during the import, and has lost some of its rows");
    boolean any = false;
    for (int at = 0; at < sent.size(); at++) {
      Sent batch = sent.get(at);
      if (batch.change().state() == Future.State.SUCCESS && lost.test(batch.change().resultNow())) {
        sent.set(at, new Sent(batch.lines(), batch.rows(), CompletableFuture.failedFuture(why)));
        any = true;
      }
    }
    if (any) {
      throw why;
    }
  }

  /** Sends nothing more, and says what is saved so far. Any thread may call it. */
  synchronized Saved halt() {
    halted = true;
    long savedRows = 0;
    long newest = 0;
    var saved = new ArrayList<Saved.Lines>();
    var unsure = new ArrayList<Saved.Lines>();
    List<Saved.Lines> previous = null;
    for (Sent batch : sent) {
      List<Saved.Lines> runs = wasRefused(batch.change()) ? new ArrayList<>() : unsure;
      if (batch.change().state() == Future.State.SUCCESS) {
        savedRows += batch.rows();
        newest = Math.max(newest, batch.change().resultNow());
        runs = saved;
      }
      long first = runs.equals(previous) ? runs.removeLast().first() : batch.lines().first();
      runs.add(new Saved.Lines(first, batch.lines().last()));
      previous = runs;
    }
    return new Saved(savedRows, newest, saved, unsure);
  }

  private static boolean wasRefused(CompletableFuture<Long> change) {
    return change.isCompletedExceptionally()
        && change.exceptionNow() instanceof TidemarkException e
        && !e.code().retryable()
        && e.code() != ErrorCode.INTERNAL;
  }

  private void send() {
    while (inFlight.size() >= parallel
        || inFlight.stream().anyMatch(earlier -> !Collections.disjoint(earlier.ids(), ids))) {
      awaitOldest();
    }
    synchronized (this) {
      if (halted) {
        throw new ImportException("the import was stopped");
      }
      CompletableFuture<Long> change = sink.write(body.toByteArray());
      sent.add(new Sent(new Saved.Lines(firstLine, lastLine), rows, change));
      inFlight.add(new InFlight(ids, change));
    }
    body.reset();
    ids = new HashSet<>();
    rows = 0;
    hasUpserts = false;
  }

  private void awaitOldest() {
    try {
      inFlight.remove().change().join();
    } catch (CompletionException e) {
      failed = true;
      // The others' fate belongs in the report.
      inFlight.forEach(other -> other.change().exceptionally(_ -> 0L).join());
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new ImportException("a batch failed: " + cause.getMessage(), cause);
    }
  }
}
