package dev.tidemark.bench.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** Reads how much of a virtual machine's CPU time its host gave to others. */
final class StealWatch {
  /** The first line of {@code /proc/stat} has this many kinds of time, and steal is the last. */
  private static final int KINDS = 8;

  private long[] before = ticks();

  /** The share since the last call, or 0 where there is no {@code /proc}. */
  double sample() {
    long[] now = ticks();
    long all = Arrays.stream(now).sum() - Arrays.stream(before).sum();
    long stolen = now[KINDS - 1] - before[KINDS - 1];
    before = now;
    return (double) stolen / Math.max(1, all);
  }

  private static long[] ticks() {
    try {
      String[] words = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +", -1);
      return Stream.of(words).skip(1).limit(KINDS).mapToLong(Long::parseLong).toArray();
    } catch (IOException noProc) {
      return new long[KINDS];
    }
  }
}
