package dev.tidemark.bench.feed;

import dev.tidemark.bench.report.Distribution;
import dev.tidemark.bench.report.ProcessSample;
import dev.tidemark.bench.report.Stopwatch;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Parallel;
import dev.tidemark.bench.run.ProcessWatch;
import dev.tidemark.bench.workload.Zipf;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * Writers that each replace one row, wait for its acknowledgement, and go on to the next. Each has
 * rows of its own, so every row's last revision is known, and all are read back at the end.
 */
public final class Feed {
  /** The writers together look for this many of their writes each second. */
  private static final int PROBES_PER_SECOND = 20;

  /** The system under test, with its rows loaded at revision 0. */
  public interface Target {
    int rows();

    /** Saves a revision of a row, and returns what waits until a search has found it. */
    Runnable write(int writer, int row, int rev);

    /** Searches for rows like this one. */
    void search(int row);

    /** The revision that each row has now, or -1 where it is missing. */
    int[] revisions();
  }

  /**
   * One step's figures.
   *
   * @param fresh from when a write was sent until a search found it, of a sample
   * @param wrongRows those that did not have their last acknowledged revision afterwards
   */
  public record Result(
      int writers,
      double writesPerSecond,
      double writesPerCpuSecond,
      Map<String, Double> cpuMicrosPerWrite,
      Distribution save,
      Distribution fresh,
      Distribution search,
      long wrongRows) {}

  private final Target target;
  private final List<Long> pids;
  private final long seed;
  private final AtomicIntegerArray revisions;

  public Feed(Target target, List<Long> pids, long seed) {
    this.target = target;
    this.pids = pids;
    this.seed = seed;
    this.revisions = new AtomicIntegerArray(target.rows());
  }

  public Result run(int writers, int searchesPerSecond, Duration warmup, Duration timed) {
    if (writers < 1 || writers > target.rows()) {
      throw new IllegalArgumentException("there must be from 1 to " + target.rows() + " writers");
    }
    long origin = Clock.after(warmup);
    long end = origin + timed.toNanos();
    var saves = new Stopwatch(origin);
    var fresh = new Stopwatch(origin);
    var used = CompletableFuture.supplyAsync(() -> ProcessWatch.ofServers(pids, origin, end));
    var searches =
        CompletableFuture.supplyAsync(
            () -> search(searchesPerSecond, origin, end), Thread::startVirtualThread);
    var popularity = new Zipf(target.rows() / writers, 1, 10);
    Parallel.forEach(
        IntStream.range(0, writers).boxed().toList(),
        writers,
        writer -> {
          var random = new SplittableRandom(seed + 31L * writers + writer);
          long probeGap = 1_000_000_000L * writers / PROBES_PER_SECOND;
          long probeAt = System.nanoTime() + random.nextLong(probeGap);
          while (!Clock.isPast(end)) {
            int row = popularity.draw(random) * writers + writer;
            long sent = System.nanoTime();
            Runnable found = target.write(writer, row, revisions.incrementAndGet(row));
            saves.finished("", "", sent);
            if (sent - probeAt >= 0) {
              found.run();
              fresh.finished("", "", sent);
              probeAt += probeGap;
            }
          }
        });
    return result(
        writers, timed, used.join(), saves.timings().all(), fresh.timings().all(), searches.join());
  }

  /** One search at a time, each timed from when it was sent. */
  private Distribution search(int perSecond, long origin, long end) {
    var searches = new Stopwatch(origin);
    var random = new SplittableRandom(seed);
    while (perSecond > 0 && !Clock.isPast(end)) {
      long sent = System.nanoTime();
      target.search(random.nextInt(target.rows()));
      searches.finished("", "", sent);
      Clock.sleepUntil(sent + 1_000_000_000L / perSecond);
    }
    return searches.timings().all();
  }

  private Result result(
      int writers,
      Duration timed,
      Map<String, ProcessSample> used,
      Distribution save,
      Distribution fresh,
      Distribution search) {
    double writes = (double) save.count();
    double cpu = used.values().stream().mapToDouble(ProcessSample::cpuSeconds).sum();
    var micros = new TreeMap<String, Double>();
    used.forEach((role, sample) -> micros.put(role, 1e6 * sample.cpuSeconds() / writes));
    int[] found = target.revisions();
    long wrong = IntStream.range(0, found.length).filter(i -> found[i] != revisions.get(i)).count();
    return new Result(
        writers,
        1e3 * writes / timed.toMillis(),
        cpu == 0 ? 0 : writes / cpu,
        micros,
        save,
        fresh,
        search,
        wrong);
  }
}
