package dev.tidemark.bench.run;

import dev.tidemark.bench.workload.Workload;
import dev.tidemark.local.Role;
import dev.tidemark.store.ArchiveStore;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Guards, in a long run of {@code prices}, that nothing grows on this machine's servers. Unlike the
 * drill {@code soak} it never has a heap collected, which would show in the timings.
 *
 * @param dir the cluster's, if it is known
 */
public record GrowthWatch(
    Workload workload, Schedule schedule, Supplier<List<Long>> pids, @Nullable Path dir) {
  /** In a shorter run, heaps and caches are still finding their size. */
  private static final int SHORTEST_RUN_SECONDS = 600;

  /** Coordinators remember each write's key for this long, and so grow until then. */
  private static final int KEY_SECONDS = 1_200;

  private static final int SAMPLE_SECONDS = 15;
  private static final double GROWTH = 1.2;

  /** What grew evenly from the start would gain a fifth between those quarters of ten minutes. */
  private static final double LATE_GROWTH = 1.1;

  /** A busy worker had between 80 and 101. */
  private static final double THREAD_SLACK = 16;

  /**
   * At 40 writes a second, a log went from 5 to 9 MiB between snapshots that were further apart
   * than a quarter. At 15,000, four bytes for each write are more than this.
   */
  private static final double LOG_SLACK_MIB = 16;

  private static final String THREADS = "threads";
  private static final String DISKS = "disks, MiB";
  private static final double MIB = 0x1p20;

  /** Returns once the schedule is over, and its findings are in the tally. */
  public void watch(Tally tally) {
    if (workload.prices() == null || workload.seconds() < SHORTEST_RUN_SECONDS) {
      return;
    }
    boolean outlastsKeys = workload.seconds() >= KEY_SECONDS + SHORTEST_RUN_SECONDS;
    var trends = new Trends();
    var late = new Trends();
    for (int second = 0; schedule.reachSecond(second); second += SAMPLE_SECONDS) {
      sample(Role.NODE, trends);
      sample(Role.WORKER, trends);
      if (dir != null) {
        // The archive has the coordinators' keys, and so grows for as long as their disks do.
        double archive =
            ProcessWatch.bytesIn(dir.resolve("store").resolve(ArchiveStore.DATA)) / MIB;
        trends.add("store, MiB", ProcessWatch.bytesIn(dir.resolve("store")) / MIB - archive);
        if (outlastsKeys && second >= KEY_SECONDS) {
          late.add("archive, MiB", archive, LOG_SLACK_MIB);
        }
      }
      if (outlastsKeys && second >= KEY_SECONDS) {
        sample(Role.COORDINATOR, late);
      }
    }
    trends.conclude(tally, GROWTH);
    late.conclude(tally, LATE_GROWTH);
  }

  private void sample(Role role, Trends trends) {
    var watch = new ProcessWatch();
    List<ProcessHandle> processes =
        pids.get().stream()
            .flatMap(pid -> ProcessHandle.of(pid).stream())
            .filter(process -> watch.roleOf(process).equals(role.command()))
            .toList();
    var figures = new LinkedHashMap<String, ToDoubleFunction<ProcessHandle>>();
    figures.put(THREADS, process -> ProcessWatch.threads(process.pid()));
    figures.put(DISKS, process -> ProcessWatch.diskBytes(process) / MIB);
    if (role == Role.NODE) {
      figures.put("anonymous memory, MiB", process -> watch.sample(process).anonymousBytes() / MIB);
    } else {
      // Their collector keeps memory that it does not use. Most of a node's open files are the
      // generator's connections.
      figures.put("heaps, MiB", process -> Heaps.usedBytes(process.pid()) / MIB);
      figures.put("open files", process -> ProcessWatch.openFiles(process.pid()));
    }
    Map<String, Double> slacks =
        Map.of(THREADS, THREAD_SLACK, DISKS, role == Role.COORDINATOR ? LOG_SLACK_MIB : 0);
    figures.forEach(
        (name, figure) -> {
          try {
            processes.stream()
                .mapToDouble(figure)
                .average()
                .ifPresent(
                    mean ->
                        trends.add(
                            role.command() + " " + name, mean, slacks.getOrDefault(name, 0.0)));
          } catch (IllegalStateException killedOrPaused) {
            // The trend has a gap.
          }
        });
  }
}
