package dev.tidemark.bench.big;

import dev.tidemark.bench.report.ProcessSample;
import dev.tidemark.bench.run.ProcessWatch;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The most that one process of each role has held with its engine, as Linux counts it. */
final class PeakMemory implements AutoCloseable {
  private final ProcessWatch watch = new ProcessWatch();
  private final Map<Role, Long> resident = new ConcurrentHashMap<>();
  private final Map<Role, Long> anonymous = new ConcurrentHashMap<>();
  private final Map<Role, Long> mapped = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  PeakMemory(LocalCluster cluster) {
    var _ =
        timer.scheduleWithFixedDelay(
            () -> cluster.processes().stream().filter(LocalProcess::isAlive).forEach(this::sample),
            0,
            250,
            TimeUnit.MILLISECONDS);
  }

  long residentBytes(Role role) {
    return resident.getOrDefault(role, 0L);
  }

  long anonymousBytes(Role role) {
    return anonymous.getOrDefault(role, 0L);
  }

  long mappedBytes(Role role) {
    return mapped.getOrDefault(role, 0L);
  }

  private void sample(LocalProcess process) {
    ProcessHandle.of(process.pid()).stream()
        .flatMap(
            it ->
                process.role() == Role.NODE
                    ? Stream.concat(Stream.of(it), it.descendants())
                    : Stream.of(it))
        .map(watch::sample)
        .reduce(ProcessSample::plus)
        .ifPresent(
            sum -> {
              resident.merge(process.role(), sum.residentBytes(), Math::max);
              anonymous.merge(process.role(), sum.anonymousBytes(), Math::max);
              mapped.merge(process.role(), sum.mappedBytes(), Math::max);
            });
  }

  @Override
  public void close() {
    timer.close();
  }
}
