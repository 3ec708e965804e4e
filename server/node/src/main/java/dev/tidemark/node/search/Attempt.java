package dev.tidemark.node.search;

import dev.tidemark.engine.Deadline;
import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.engine.IdleCores;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The limits of one attempt at a search, which is made on the thread that runs it.
 *
 * <p>Its turn is counted in CPU time. By the clock, a busy machine ended every turn in which the
 * thread had to wait for a core, and so searched twice just when it could least afford to. See
 * {@code SearchThreadsTest}.
 */
final class Attempt implements Deadline {
  private static final ThreadMXBean CPU = ManagementFactory.getThreadMXBean();

  /** A search that waits for a disk uses no CPU time, and must not keep a loop for that long. */
  static final int CLOCK_OVER_CPU = 10;

  final HeapAllowance heap;
  private final long deadlineNanos;
  private final long turnNanos;
  private final long startCpuNanos = CPU.getCurrentThreadCpuTime();

  /**
   * The earliest that it can be over. Reading the CPU time is a system call, and waits for this.
   */
  private long dueNanos;

  private IdleCores idleCores = IdleCores.NONE;

  /** The CPU time of the threads that help it, as of their last segment. */
  private final AtomicLong helpedNanos = new AtomicLong();

  /** One that may take until the search's own deadline. */
  Attempt(long deadlineNanos, HeapAllowance heap) {
    this(deadlineNanos, Long.MAX_VALUE, heap);
  }

  /** One that a pool runs, and may help with its spare threads. */
  static Attempt inPool(SearchPool pool, String collection, long deadlineNanos, long heapBytes) {
    var attempt = new Attempt(deadlineNanos, new HeapAllowance(heapBytes));
    long startNanos = System.nanoTime();
    attempt.idleCores =
        (most, job) -> {
          // If it has had to wait for a core, other processes use those that seem spare.
          if (2 * attempt.cpuNanos() > System.nanoTime() - startNanos) {
            pool.lend(collection, most, () -> attempt.help(job, pool, heapBytes));
          }
        };
    return attempt;
  }

  private void help(IdleCores.Job job, SearchPool pool, long heapBytes) {
    var own = new Attempt(deadlineNanos, new HeapAllowance(heapBytes));
    var counted = new AtomicLong();
    job.run(
        own,
        own.heap,
        () -> {
          long nanos = own.cpuNanos();
          helpedNanos.addAndGet(nanos - counted.getAndSet(nanos));
          return pool.spareThreads() >= 0;
        });
  }

  /** One turn on an event loop. */
  static Attempt ofTurn(long deadlineNanos, long turnNanos, HeapAllowance heap) {
    long nowNanos = System.nanoTime();
    long longest = Math.min(CLOCK_OVER_CPU * turnNanos, deadlineNanos - nowNanos);
    return new Attempt(nowNanos + longest, turnNanos, heap);
  }

  private Attempt(long deadlineNanos, long turnNanos, HeapAllowance heap) {
    this.deadlineNanos = deadlineNanos;
    this.turnNanos = turnNanos;
    this.heap = heap;
    allow(turnNanos, System.nanoTime());
  }

  IdleCores idleCores() {
    return idleCores;
  }

  long cpuNanos() {
    return CPU.getCurrentThreadCpuTime() - startCpuNanos + helpedNanos.get();
  }

  @Override
  public long nanos() {
    return dueNanos;
  }

  @Override
  public boolean hasPassed() {
    long nowNanos = System.nanoTime();
    if (nowNanos - dueNanos > 0) {
      allow(turnNanos - cpuNanos(), nowNanos);
    }
    return nowNanos - dueNanos > 0;
  }

  private void allow(long leftNanos, long nowNanos) {
    dueNanos = nowNanos + Math.min(leftNanos, deadlineNanos - nowNanos);
  }
}
