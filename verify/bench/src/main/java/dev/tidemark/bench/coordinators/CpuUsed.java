package dev.tidemark.bench.coordinators;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** The CPU time of a process, and of its thread that runs the planner, in microseconds. */
record CpuUsed(long process, long planner) {
  private static final String PLANNER = "(planner) ";

  /** Linux counts a thread's time in hundredths of a second. */
  private static final long TICK_MICROS = 10_000;

  /** Among the fields that follow a thread's name. The system's time comes next. */
  private static final int USER_TIME = 11;

  static CpuUsed by(long pid) {
    Duration all =
        ProcessHandle.of(pid).flatMap(it -> it.info().totalCpuDuration()).orElse(Duration.ZERO);
    try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
      return new CpuUsed(all.toNanos() / 1_000, threads.mapToLong(CpuUsed::ofPlanner).sum());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the threads of process " + pid, e);
    }
  }

  private static long ofPlanner(Path thread) {
    String stat;
    try {
      stat = Files.readString(thread.resolve("stat"));
    } catch (IOException _) {
      return 0; // The thread has ended.
    }
    int name = stat.indexOf(PLANNER);
    if (name < 0) {
      return 0;
    }
    String[] fields = stat.substring(name + PLANNER.length()).split(" ", -1);
    return TICK_MICROS
        * (Long.parseLong(fields[USER_TIME]) + Long.parseLong(fields[USER_TIME + 1]));
  }

  CpuUsed since(CpuUsed earlier) {
    return new CpuUsed(process - earlier.process, planner - earlier.planner);
  }
}
