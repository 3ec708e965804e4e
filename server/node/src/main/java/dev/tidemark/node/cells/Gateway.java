package dev.tidemark.node.cells;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tidemark.api.Limits;
import dev.tidemark.core.keeper.Directory;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.cells.CellProtocol.Greeting;
import dev.tidemark.node.cells.CellProtocol.Home;
import dev.tidemark.node.http.HttpService;
import dev.tidemark.node.relay.RowLookup;
import dev.tidemark.node.relay.WriteRelay;
import dev.tidemark.node.search.ClientSearch;
import dev.tidemark.node.search.Waiter;
import dev.tidemark.wire.Codec;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Handlers;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Answers the nodes of other cells as this node answers its own clients. */
public final class Gateway {
  private final HttpService local;
  private final WriteRelay writes;
  private final CoordinatorLink link;
  private final Directory directory;
  private final Shares writeBytes = new Shares(2L * Limits.MAX_WRITE_BYTES);

  public Gateway(HttpService local, WriteRelay writes, CoordinatorLink link, Directory directory) {
    this.local = local;
    this.writes = writes;
    this.link = link;
    this.directory = directory;
  }

  public Handlers addTo(Handlers handlers) {
    return handlers
        .serveAnyCluster(CellProtocol.GREET, (_, cell) -> greet(cell))
        .serveAnyCluster(
            CellProtocol.FIND, (_, find) -> completedFuture(home(find.cell(), find.collection())))
        .serveAnyCluster(CellProtocol.ASK, (_, ask) -> ask(ask))
        .serveAnyCluster(CellProtocol.SEARCH, (_, search) -> search(search))
        .serveAnyCluster(CellProtocol.WRITE, (_, write) -> write(write))
        .serveAnyCluster(CellProtocol.SUBMIT, (_, submit) -> submit(submit));
  }

  /** A node that has lost its coordinators answers late, so that any other is chosen over it. */
  private CompletableFuture<Greeting> greet(Addressee cell) {
    var greeting = new Greeting(requireToBe(cell), link.announced());
    return link.isConnected()
        ? completedFuture(greeting)
        : new CompletableFuture<Greeting>()
            .completeOnTimeout(greeting, 4 * OtherCells.HEDGE_MS, TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<byte[]> ask(CellProtocol.Ask ask) {
    requireToBe(ask.cell());
    return pass(ask.call(), ask.timeoutMs());
  }

  private <R> CompletableFuture<byte[]> pass(Call<R> call, long timeoutMs) {
    return link.call(call, timeoutMs)
        .thenApplyAsync(Codec.<R>of(call.replyType())::toBytes, Thread::startVirtualThread);
  }

  private CompletableFuture<CellProtocol.Searched> search(CellProtocol.Search search) {
    Home home = home(search.cell(), search.collection());
    return Waiter.inTurn(
            waiter -> local.queue(search.collection(), waiter),
            search.search(),
            waitedMs ->
                local.search(
                    new ClientSearch(
                        search.collection(),
                        search.search(),
                        waitedMs,
                        () -> false,
                        search.listsIds())))
        .thenApply(response -> new CellProtocol.Searched(response, home));
  }

  private CompletableFuture<CellProtocol.Saved> write(CellProtocol.Write write) {
    Home home = home(write.cell(), write.collection());
    int bytes = write.rows().body().length;
    if (!writeBytes.tryTakeOrFirst(write.collection(), bytes)) {
      throw new TidemarkException(ErrorCode.OVERLOADED, "too many writes from other cells wait");
    }
    return writes
        .write(write.collection(), write.key(), write.rows(), write.token())
        .whenComplete((_, _) -> writeBytes.release(write.collection(), bytes))
        .thenApply(change -> new CellProtocol.Saved(change, home));
  }

  private CompletableFuture<CellProtocol.Saved> submit(CellProtocol.Submit submit) {
    Home home = home(submit.cell(), submit.collection());
    return writes
        .submit(submit.collection(), submit.change(), submit.token(), new RowLookup(local::search))
        .thenApply(change -> new CellProtocol.Saved(change, home));
  }

  private Home home(Addressee cell, String collection) {
    requireToBe(cell).requireNoClash(collection);
    return new Home(
        cell.cell(),
        directory.entries(collection).stream()
            .map(directory::node)
            .filter(Objects::nonNull)
            .map(node -> new CellProtocol.Entry(node.address(), node.url()))
            .toList());
  }

  private Cells requireToBe(Addressee cell) {
    Cells cells = link.cells();
    if (cells == null || !cell.is(cells) || link.whyShutOut().isPresent()) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, "the node does not serve that cell");
    }
    return cells;
  }
}
