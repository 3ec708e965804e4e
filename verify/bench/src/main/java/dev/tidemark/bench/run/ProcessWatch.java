package dev.tidemark.bench.run;

import dev.tidemark.bench.report.ProcessSample;
import dev.tidemark.bench.report.Resources;
import dev.tidemark.local.Role;
import dev.tidemark.model.StoredObject;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads processes from outside: CPU on any system, and memory where there is a {@code /proc}. */
public final class ProcessWatch {
  private static final Set<String> ROLES =
      Stream.of(Role.values()).map(Role::command).collect(Collectors.toSet());
  private static final String OTHER = "other";

  private final Map<Long, Duration> cpuSoFar = new HashMap<>();
  private final Map<Long, String> roles = new HashMap<>();

  /** What those that are alive, and this process, have used since the last call, by role. */
  public Map<String, ProcessSample> sample(List<Long> pids) {
    var byRole = new TreeMap<String, ProcessSample>();
    for (long pid : pids) {
      ProcessHandle.of(pid)
          .ifPresent(
              process -> byRole.merge(roleOf(process), sample(process), ProcessSample::plus));
    }
    byRole.put(Resources.GENERATOR, sample(ProcessHandle.current()));
    return byRole;
  }

  /** How many threads a process has, or 0 where there is no {@code /proc}. */
  public static int threads(long pid) {
    return entries(pid, "task");
  }

  /** How many files and sockets it has open, likewise. */
  public static int openFiles(long pid) {
    return entries(pid, "fd");
  }

  /** How many bytes it has written, to files and sockets, likewise. */
  public static long writtenBytes(long pid) {
    return ProcessHandle.of(pid).map(it -> numberOf(proc(it, "io"), "wchar:")).orElse(0L);
  }

  /** What a server keeps in its {@code --dir}. */
  static long diskBytes(ProcessHandle server) {
    String flag = "--dir=";
    return server.info().arguments().stream()
        .flatMap(Stream::of)
        .filter(argument -> argument.startsWith(flag))
        .mapToLong(argument -> bytesIn(Path.of(argument.substring(flag.length()))))
        .sum();
  }

  /** Unlike a walk with {@link Files}, this passes over what is deleted meanwhile. */
  public static long bytesIn(Path path) {
    File[] children = path.toFile().listFiles();
    return children == null
        ? path.toFile().length()
        : Stream.of(children).mapToLong(child -> bytesIn(child.toPath())).sum();
  }

  private static int entries(long pid, String folder) {
    String[] names = Path.of("/proc", Long.toString(pid), folder).toFile().list();
    return names == null ? 0 : names.length;
  }

  String roleOf(ProcessHandle process) {
    return roles.computeIfAbsent(
        process.pid(),
        _ ->
            process.info().arguments().stream()
                .flatMap(Stream::of)
                .filter(ROLES::contains)
                .findFirst()
                .orElse(OTHER));
  }

  public ProcessSample sample(ProcessHandle process) {
    Duration before = cpuSoFar.getOrDefault(process.pid(), Duration.ZERO);
    Duration now = process.info().totalCpuDuration().orElse(before);
    cpuSoFar.put(process.pid(), now);
    List<String> status = proc(process, "status");
    List<String> maps = proc(process, "maps").stream().filter(ProcessWatch::isData).toList();
    long resident = bytesOf(status, "VmRSS:");
    long mapped = maps.stream().mapToLong(ProcessWatch::lengthOf).sum();
    long copies =
        maps.stream().filter(ProcessWatch::isCopy).mapToLong(ProcessWatch::lengthOf).sum();
    return new ProcessSample(
        1,
        now.minus(before).toNanos() / 1e9,
        resident,
        // ZGC keeps its heap in shared memory.
        bytesOf(status, "RssAnon:") + bytesOf(status, "RssShmem:") - copies,
        maps.size(),
        mapped,
        resident,
        mapped);
  }

  /** A node's copy, or a shared, read-only mapping of a file that is not the JVM's or libc's. */
  private static boolean isData(String mapping) {
    return isCopy(mapping)
        || (mapping.contains(" r--s ")
            && !mapping.endsWith("/lib/modules")
            && !mapping.endsWith("/gconv-modules.cache"));
  }

  /** Read-only anonymous pages, of which the JVM itself has only single ones. Neighbours join. */
  private static boolean isCopy(String mapping) {
    return mapping.stripTrailing().endsWith(" r--p 00000000 00:00 0")
        && lengthOf(mapping) > StoredObject.SMALL_BYTES;
  }

  private static long lengthOf(String mapping) {
    int dash = mapping.indexOf('-');
    return Long.parseUnsignedLong(mapping, dash + 1, mapping.indexOf(' '), 16)
        - Long.parseUnsignedLong(mapping, 0, dash, 16);
  }

  private static long bytesOf(List<String> status, String key) {
    return numberOf(status, key) << 10;
  }

  private static long numberOf(List<String> lines, String key) {
    return lines.stream()
        .filter(line -> line.startsWith(key))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  private static List<String> proc(ProcessHandle process, String file) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), file));
    } catch (IOException goneOrNoProc) {
      return List.of();
    }
  }

  /** Waits through a span of {@link System#nanoTime}, and gives what each role used in it. */
  public static Map<String, ProcessSample> ofServers(List<Long> pids, long start, long end) {
    var watch = new ProcessWatch();
    Clock.sleepUntil(start);
    watch.sample(pids);
    Clock.sleepUntil(end);
    Map<String, ProcessSample> used = watch.sample(pids);
    used.remove(Resources.GENERATOR);
    return used;
  }
}
