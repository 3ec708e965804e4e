package dev.tidemark.node;

import dev.tidemark.core.entry.QueryRouter;
import dev.tidemark.core.keeper.Directory;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Lease;
import dev.tidemark.engine.Engine;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.node.cells.CellRouter;
import dev.tidemark.node.cells.Gateway;
import dev.tidemark.node.http.HttpServer;
import dev.tidemark.node.load.CrashNews;
import dev.tidemark.node.load.Engines;
import dev.tidemark.node.load.EventLog;
import dev.tidemark.node.load.Loader;
import dev.tidemark.node.load.ObjectServer;
import dev.tidemark.node.relay.Forwarder;
import dev.tidemark.node.relay.SmallWrites;
import dev.tidemark.node.relay.WriteRelay;
import dev.tidemark.node.search.EngineMerges;
import dev.tidemark.node.search.SearchService;
import dev.tidemark.node.search.SearchThreads;
import dev.tidemark.node.search.ShardServer;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreConditions;
import dev.tidemark.wire.Addresses;
import dev.tidemark.wire.Closer;
import dev.tidemark.wire.Delivery;
import dev.tidemark.wire.DirectoryLock;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Periodic;
import dev.tidemark.wire.PutBack;
import dev.tidemark.wire.Reach;
import dev.tidemark.wire.StampQuestion;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running query node. */
public final class NodeProcess implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

  /** The entry sends an unanswered confirmation or lease again well before this. */
  private static final long CALL_TIMEOUT_MS = 3_000;

  private final Closer parts;

  private final Loader loader;
  private final SearchThreads threads;
  private final QueryRouter entry;
  private final KeeperShell shell;
  private final Wire wire;
  private final ShardServer shards;
  private final HttpServer http;
  private final String url;
  private final UsageReporter usage;

  /** Starts a node, which joins the cluster as soon as a coordinator leads. */
  public static NodeProcess start(NodeConfig config) throws IOException {
    var parts = new Closer();
    try {
      return new NodeProcess(config, parts);
    } catch (IOException | RuntimeException e) {
      parts.close();
      throw e;
    }
  }

  private NodeProcess(NodeConfig config, Closer parts) throws IOException {
    this.parts = parts;
    parts.own(new DirectoryLock(config.dir()));
    // Searches run on the wire's loops and in the pools, and would crash on an unmapped segment. So
    // the data closes after both have ended. See GracefulStopTest.
    Closer data = parts.own(new Closer());
    wire = parts.own(new Wire(config.id(), Math.ceilDiv(config.cores(), 2), config.wire()));
    ObjectStore store = data.own(ObjectStore.open(config.store()));
    StoreCheck storeCheck = parts.own(new StoreCheck(store));
    wire.health().require(storeCheck::whyNotReady).warn(storeCheck::obstacle).warn(store::trouble);
    wire.faults()
        .watch(
            plan ->
                store.setConditions(StoreConditions.parse(config.storeConditions(), plan.store())));
    var engines = new Engines(Engine.configured(), config.engines(), config.budgetBytes());
    EventLog events = data.own(new EventLog(config.eventLog()));
    loader =
        data.own(new Loader(engines, store, config.dir().resolve("cache"), wire.faults(), events));
    wire.health().warn(loader::damage);
    threads = data.own(new SearchThreads(config.cores()));

    long incarnation = new SecureRandom().nextLong();
    entry = new QueryRouter(config.id(), incarnation, new EntryIo(), wire.nowMs());
    shell =
        parts.own(
            new KeeperShell(
                config, wire, loader, events, engines, entry, incarnation, store.archive()::serve));
    shell.link.keepNotes(store.tenancy()::exchangeNotes);
    Reach.show(Reach.Kind.NODE, wire, shell.link);
    storeCheck.start(wire, shell.link, shell.keeper);
    Directory directory = shell.keeper.directory();
    var merges = new EngineMerges(wire, directory, engines);
    shards =
        new ShardServer(config.id(), shell.keeper, engines, merges, loader.parkedSlices(), threads);
    var forwarder = new Forwarder(wire, shell.link, directory, entry.peers());
    var searches =
        new SearchService(wire, entry, directory, shards, threads, forwarder, shell::watchSearches);

    var writes =
        new WriteRelay(
            wire,
            directory,
            shell.traces,
            new SmallWrites(wire.id(), shell.link, Engine.configured(), shell.traces, wire::level));
    var crashes = new CrashNews(wire, directory, engines);
    var isolation = new Isolation(wire, shell.link, directory);
    var local =
        new NodeService(config, shell, loader, entry, searches, writes, isolation, wire.health());
    String bound =
        wire.listen(
            config.listen(),
            new Gateway(local, writes, shell.link, directory)
                .addTo(isolation.addTo(crashes.addTo(new Handlers())))
                .serve(
                    StampQuestion.METHOD,
                    (_, asked) -> storeCheck.hasStamp(wire.cluster(), asked.stamp()))
                .serve(Delivery.METHOD, (_, delivery) -> loader.receive(delivery))
                .serve(ObjectServer.READ, (_, chunk) -> loader.server().serve(chunk))
                .receive(Forwarder.WITHDRAW, (_, waiter) -> searches.withdraw(waiter))
                .receive(PutBack.TOPIC, (_, lost) -> lost.objects().forEach(loader::restore))
                .serve(ShardServer.SEARCH, (_, request) -> searches.serve(request))
                .serve(EngineMerges.MERGE, (_, request) -> merges.serve(request))
                .serve(ShardServer.LEASE, (_, lease) -> shards.take(lease))
                .serve(Forwarder.FORWARD, (_, request) -> searches.serve(request)));
    String address = Objects.requireNonNullElse(config.advertise(), bound);
    wire.advertise(address);
    var service = new CellRouter(local, wire, shell.link, directory);
    http = parts.own(HttpServer.start(config.http(), wire, service));
    String scheme = wire.tls().isPresent() ? "https://" : "http://";
    url =
        Objects.requireNonNullElse(
            config.url(), scheme + Addresses.format(config.http().host(), http.port()));
    shell.start(address, url);
    usage =
        new UsageReporter(
            config.id(),
            System.currentTimeMillis(),
            shell.keeper.usage(),
            report -> shell.link.call(report, CALL_TIMEOUT_MS));
    var _ =
        Periodic.schedule(
            wire.eventLoop(),
            usage::report,
            UsageReporter.PERIOD_MS,
            UsageReporter.PERIOD_MS,
            TimeUnit.MILLISECONDS);
    wire.health().watchReadiness(() -> service.whyShutOut().or(service::whyNotReady).isEmpty());
    LOG.info("Node {} serves clients at {} and other nodes at {}", config.id(), url, address);
  }

  /** Where clients reach it. */
  public String url() {
    return url;
  }

  int runningSearches() {
    return entry.runningSearches();
  }

  private final class EntryIo implements QueryRouter.Io {
    @Override
    public void confirm(Call.Confirm call, Consumer<Call.Confirmed> reply) {
      var _ = shell.link.call(call, CALL_TIMEOUT_MS).thenAccept(reply);
    }

    @Override
    public void lease(String node, Lease lease, Runnable taken) {
      NodeInfo holder = shell.keeper.directory().node(node);
      if (node.equals(wire.id())) {
        var _ = shards.take(lease).thenRun(taken);
      } else if (holder != null) {
        var _ =
            wire.call(holder.address(), ShardServer.LEASE, lease, CALL_TIMEOUT_MS).thenRun(taken);
      }
    }

    @Override
    public int backlog(String collection) {
      return threads.backlog(collection);
    }
  }

  /** Closes it, once its searches and its clients have gone to other nodes. */
  public void stop() {
    shell.post(shell.keeper::beginStopping);
    try {
      http.drain();
      http.close(); // No search may be answered after the last report.
      usage.finish();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    close();
  }

  @Override
  public void close() {
    parts.close();
  }
}
