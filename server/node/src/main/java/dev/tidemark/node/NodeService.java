package dev.tidemark.node;

import dev.tidemark.api.Checks;
import dev.tidemark.core.entry.QueryRouter;
import dev.tidemark.core.keeper.Directory;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.node.http.HttpService;
import dev.tidemark.node.http.Vitals;
import dev.tidemark.node.load.Loader;
import dev.tidemark.node.relay.BodyRelay;
import dev.tidemark.node.relay.RowLookup;
import dev.tidemark.node.relay.Submission;
import dev.tidemark.node.relay.WriteRelay;
import dev.tidemark.node.search.ClientSearch;
import dev.tidemark.node.search.SearchService;
import dev.tidemark.node.search.Waiter;
import dev.tidemark.wire.Health;
import dev.tidemark.wire.Lines;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Directs the HTTP server's calls to the parts of the node that answer them. */
record NodeService(
    NodeConfig config,
    KeeperShell shell,
    Loader loader,
    QueryRouter entry,
    SearchService searches,
    WriteRelay writes,
    Isolation isolation,
    Health health)
    implements HttpService {

  @Override
  public void queue(String collection, Waiter search) {
    searches.queue(collection, search);
  }

  @Override
  public CompletableFuture<byte[]> search(ClientSearch search) {
    return searches.search(search);
  }

  @Override
  public CompletableFuture<CollectionStatus> create(
      Call.Create create, @Nullable String cell, Arrival arrival) {
    CollectionSpec spec = create.spec();
    if (spec.opaque()
        && config.engines().stream().noneMatch(it -> it.name().equals(spec.engine()))) {
      throw Checks.bad(
          "engine: this node runs no such engine; start every node with --engine "
              + spec.engine()
              + "=COMMAND");
    }
    return HttpService.super.create(create, cell, arrival);
  }

  @Override
  public @Nullable BodyRelay relayAhead(String collection, long length) {
    return writes.relayAhead(collection, length);
  }

  @Override
  public CompletableFuture<Long> write(String collection, Lines rows, Arrival arrival) {
    return send(collection, arrival, token -> writes.write(collection, arrival.key(), rows, token));
  }

  @Override
  public CompletableFuture<Long> submit(String collection, Submission change, Arrival arrival) {
    return send(
        collection,
        arrival,
        token -> writes.submit(collection, change, token, new RowLookup(this::search)));
  }

  @Override
  public CompletableFuture<Call.Fenced> afterFences(String collection) {
    return shell.tokens.afterFences(collection);
  }

  @Override
  public WriteToken writeToken(String collection) {
    return shell.tokens.latest();
  }

  @Override
  public <R> CompletableFuture<R> change(Call<R> call, Arrival arrival) {
    return send(Call.collectionOf(call), arrival, token -> call(arrival.guard(call, token)));
  }

  private <R> CompletableFuture<R> send(
      String collection, Arrival arrival, Function<WriteToken, CompletableFuture<R>> attempt) {
    return shell.tokens.send(
        collection, arrival, attempt, key -> call(new Call.Fence(collection, List.of(key))));
  }

  @Override
  public <R> CompletableFuture<R> call(Call<R> call) {
    return callOwn(call, HttpService.timeoutMs(call));
  }

  @Override
  public <R> CompletableFuture<R> callOwn(Call<R> call, long timeoutMs) {
    return shell.link.call(call, timeoutMs);
  }

  @Override
  public List<String> entries(String collection) {
    Directory directory = shell.keeper.directory();
    var urls = new ArrayList<String>();
    for (String id : directory.entries(collection)) {
      NodeInfo node = directory.node(id);
      if (node != null) {
        urls.add(node.url());
      }
    }
    return urls;
  }

  @Override
  public Optional<String> whyShutOut() {
    return shell.link.whyShutOut();
  }

  @Override
  public Optional<String> whyNotReady() {
    FromPeer.Phase phase = shell.keeper.phase();
    if (phase == FromPeer.Phase.STOPPING) {
      return Optional.of("it is stopping");
    }
    Optional<String> unhealthy = health.whyNotReady();
    if (unhealthy.isPresent()) {
      return unhealthy;
    }
    if (isolation.isIsolated()) {
      return Optional.of("it is cut off from the leading coordinator");
    }
    if (shell.keeper.caughtUp() && shell.tokens.isReady()) {
      return phase == FromPeer.Phase.SERVING
          ? Optional.empty()
          : Optional.of("waiting for missing copies to load, so that another node may stop");
    }
    return Optional.of(
        shell.link.isConnected()
            ? "loading its copies; if this lasts, the collections' status says why"
            : "waiting for a leading coordinator");
  }

  @Override
  public Vitals vitals() {
    return new Vitals(
        config.budgetBytes(),
        shell.keeper.memory(),
        loader.chargedHeapBytes() + shell.keeper.lineBytes(),
        entry.oldestPinMs(),
        shell.keeper.parkedBytes());
  }
}
