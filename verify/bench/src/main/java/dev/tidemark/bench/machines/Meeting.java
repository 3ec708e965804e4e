package dev.tidemark.bench.machines;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidemark.api.Json;
import dev.tidemark.bench.report.Report;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.local.Topology;
import dev.tidemark.local.Topology.Machine;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where a run's machines learn its seed, agree on its start and hand in their reports. The first
 * machine that generates load holds it. Times are sent as waits, so no clocks need agree.
 */
final class Meeting implements AutoCloseable {
  /** Long enough for every machine to ask once more. */
  private static final Duration NOTICE = Duration.ofSeconds(4);

  private static final Duration POLL = Duration.ofMillis(100);

  /**
   * What a machine says, each time that it calls.
   *
   * @param caller a number that the calling process drew
   * @param loaded whether it is ready for the load to start
   * @param report what it measured, once it has finished
   */
  record Word(String machine, long caller, boolean loaded, @Nullable Report report) {}

  /**
   * What it is told.
   *
   * @param startsInMs is known once every machine is ready
   */
  record Notice(Workload workload, long seed, @Nullable Long startsInMs) {}

  private final Topology topology;
  private final Workload workload;
  private final long seed;
  private final HttpServer server;
  private final Map<String, Long> loaded = new ConcurrentHashMap<>();
  private final Map<String, Report> reports = new ConcurrentHashMap<>();
  private @Nullable Long start;

  Meeting(Topology topology, Workload workload, long seed) throws IOException {
    this.workload = workload;
    this.topology = topology;
    this.seed = seed;
    var address = new InetSocketAddress(topology.listenHost(), host(topology).meetingPort());
    server = HttpServer.create(address, 1_024, "/", this::handle);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  static Machine host(Topology topology) {
    return topology.machines().stream()
        .filter(machine -> machine.generators() > 0)
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("no machine of the topology has generators"));
  }

  private void handle(HttpExchange call) throws IOException {
    try (call) {
      byte[] notice = Json.write(hear(Json.REPLIES.readValue(call.getRequestBody(), Word.class)));
      call.sendResponseHeaders(200, notice.length);
      call.getResponseBody().write(notice);
    }
  }

  private synchronized Notice hear(Word word) {
    String name = topology.machine(word.machine()).name();
    // A machine that only watches ends first. If it went straight on to the next run, it would be
    // given this run's start, and replace its own report (TopologyTest).
    if (start != null && !Long.valueOf(word.caller()).equals(loaded.get(name))) {
      throw new IllegalStateException("the connection is closed, and " + name + " calls again");
    }
    if (word.report() != null) {
      reports.put(name, word.report());
    } else if (word.loaded()) {
      loaded.put(name, word.caller());
    }
    if (start == null && loaded.size() == topology.machines().size()) {
      start = Clock.after(NOTICE);
    }
    return new Notice(
        workload, seed, start == null ? null : (start - System.nanoTime()) / 1_000_000);
  }

  /** The machines that have yet to say that they are ready. */
  List<String> notLoaded() {
    return names(machine -> !loaded.containsKey(machine.name()));
  }

  /** Waits for some machines' reports, and names those that did not come in time. */
  List<String> awaitReports(Predicate<Machine> wanted, Duration limit) {
    Predicate<Machine> missing = wanted.and(machine -> !reports.containsKey(machine.name()));
    Clock.await(limit, POLL, () -> names(missing).isEmpty());
    return names(missing);
  }

  Report merged() {
    return topology.machines().stream()
        .map(Machine::name)
        .filter(reports::containsKey)
        .map(reports::get)
        .reduce(Report::plus)
        .orElseThrow();
  }

  private List<String> names(Predicate<Machine> which) {
    return topology.machines().stream().filter(which).map(Machine::name).toList();
  }

  @Override
  public void close() {
    server.stop(1);
  }
}
