package dev.tidemark.bench.check;

import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Kind;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Runs the checks without holding up the load. Versions and hits are checked on the caller's
 * thread. Scans run on its own threads, and are skipped, and counted, when those fall behind. An
 * answer that may hold a batch whose acknowledgement is still on its way waits for it.
 */
public final class Auditor implements AutoCloseable {
  private static final int MAX_WAITING = 200_000;
  private static final int MAX_QUEUED_SCANS = 1_000;
  private static final long RETRY_MS = 50;

  private final ScheduledExecutorService threads;
  private final Future<?> retries;
  private final ConcurrentLinkedQueue<Case> waiting = new ConcurrentLinkedQueue<>();
  private final Semaphore waitingRoom = new Semaphore(MAX_WAITING);
  private final Semaphore scanRoom = new Semaphore(MAX_QUEUED_SCANS);
  private final LongAdder checked = new LongAdder();
  private final LongAdder scanned = new LongAdder();
  private final LongAdder unjudged = new LongAdder();
  private final LongAdder scansSkipped = new LongAdder();
  private final LongAdder recalls = new LongAdder();
  private final DoubleAdder recallSum = new DoubleAdder();
  private final Map<String, Long> wrong = new TreeMap<>();
  private final List<String> examples = new ArrayList<>();

  /** How much work an answer is worth. All have their version and every hit checked. */
  public enum Depth {
    HITS,
    /** It is also compared with a scan of every row, unless scanning has fallen behind. */
    SCAN,
    SCAN_NOW
  }

  private record Case(Checker checker, Question question, SearchResponse answer, Depth depth) {}

  public Auditor(int threadCount) {
    threads =
        Executors.newScheduledThreadPool(
            threadCount, Thread.ofPlatform().name("audit-", 0).daemon().factory());
    retries = threads.scheduleWithFixedDelay(this::retry, 0, RETRY_MS, TimeUnit.MILLISECONDS);
  }

  /** Takes an answer that has just arrived. A look-up is scanned whatever {@code scan} says. */
  public void submit(Checker checker, Question question, SearchResponse answer, boolean scan) {
    take(new Case(checker, question, answer, scan ? Depth.SCAN : Depth.HITS));
  }

  private void take(Case it) {
    if (!passes(() -> describe(it), () -> it.checker().observe(it.question(), it.answer()))) {
      return;
    }
    if (it.checker().canJudge(it.answer())) {
      judge(it);
    } else if (waitingRoom.tryAcquire()) {
      waiting.add(it);
    } else {
      unjudged.increment();
    }
  }

  /** Scans an answer on the caller's thread, so that it cannot be skipped. */
  public void scanNow(Checker checker, Question question, SearchResponse answer) {
    take(new Case(checker, question, answer, Depth.SCAN_NOW));
  }

  /** Counts a violation that was found elsewhere. */
  public synchronized void report(String where, Violation violation) {
    wrong.merge(violation.breach().label(), 1L, Long::sum);
    if (examples.size() < Audit.EXAMPLES) {
      examples.add(where + ": " + violation.getMessage());
    }
  }

  /** The findings so far. They are complete after {@link #close}. */
  public synchronized Audit audit() {
    return new Audit(
        checked.sum(),
        scanned.sum(),
        unjudged.sum() + MAX_WAITING - waitingRoom.availablePermits(),
        scansSkipped.sum(),
        new TreeMap<>(wrong),
        List.copyOf(examples),
        recalls.sum(),
        recallSum.sum());
  }

  /** Finishes every check that can be made. */
  @Override
  public void close() {
    retries.cancel(false);
    retry();
    threads.close();
  }

  private void retry() {
    synchronized (waiting) {
      for (Iterator<Case> cases = waiting.iterator(); cases.hasNext(); ) {
        Case it = cases.next();
        if (it.checker().canJudge(it.answer())) {
          cases.remove();
          waitingRoom.release();
          judge(it);
        }
      }
    }
  }

  private void judge(Case it) {
    Supplier<String> where = () -> describe(it);
    if (!check(where, () -> it.checker().checkHits(it.question(), it.answer()))) {
      return;
    }
    Runnable scan = () -> it.checker().scan(it.question(), it.answer()).ifPresent(this::addRecall);
    if (it.depth() == Depth.SCAN_NOW) {
      scan(where, scan);
    } else if (it.question().query().kind() == Kind.LOOKUP) {
      passes(where, scan);
    } else if (it.depth() == Depth.SCAN) {
      queueScan(where, scan);
    }
  }

  /** Counts an answer as checked, and returns whether its check threw no {@link Violation}. */
  public boolean check(Supplier<String> where, Runnable check) {
    checked.increment();
    return passes(where, check);
  }

  /** Runs a scan on the auditor's threads, unless too many wait already. */
  public void queueScan(Supplier<String> where, Runnable scan) {
    if (threads.isShutdown() || !scanRoom.tryAcquire()) {
      scansSkipped.increment();
      return;
    }
    threads.execute(
        () -> {
          scanRoom.release();
          scan(where, scan);
        });
  }

  /** Runs a scan on the caller's thread. */
  public void scan(Supplier<String> where, Runnable scan) {
    passes(where, scan);
    scanned.increment();
  }

  /** Counts answers that could not be judged. */
  public void passOver(int answers) {
    unjudged.add(answers);
  }

  /** Names an answer in the report of a violation. */
  public static String describe(
      String collection, long version, long through, SearchRequest request) {
    return "%s at version %d through %d, %.1000s"
        .formatted(collection, version, through, Json.MAPPER.writeValueAsString(request));
  }

  private static String describe(Case it) {
    Dataset dataset = it.checker().dataset();
    SearchRequest request = it.question().query().request(dataset).build();
    return describe(dataset.name(), it.answer().version(), it.answer().through(), request)
        + (it.question().previous() == null ? "" : ", a later page");
  }

  private void addRecall(double recall) {
    recalls.increment();
    recallSum.add(recall);
  }

  private boolean passes(Supplier<String> where, Runnable check) {
    try {
      check.run();
      return true;
    } catch (Violation violation) {
      report(where.get(), violation);
      return false;
    }
  }
}
