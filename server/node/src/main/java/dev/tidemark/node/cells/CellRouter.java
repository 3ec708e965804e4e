package dev.tidemark.node.cells;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tidemark.core.keeper.Directory;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.CellReport;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.node.cells.CellProtocol.Home;
import dev.tidemark.node.http.ClusterName;
import dev.tidemark.node.http.HttpService;
import dev.tidemark.node.http.Vitals;
import dev.tidemark.node.relay.BodyRelay;
import dev.tidemark.node.relay.Submission;
import dev.tidemark.node.search.ClientSearch;
import dev.tidemark.node.search.Waiter;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Lines;
import dev.tidemark.wire.Wire;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends each call about a collection to that collection's cell.
 *
 * <p>A node that has heard of no cells answers by itself. If that was a mistake, the call is
 * refused by coordinators that have by then told the node of the cells, and it is routed again.
 */
public final class CellRouter implements HttpService {
  private static final String FIRST = CellId.FIRST.name();

  /** A name moves within two of its old cell's reports, if that cell is up. */
  private static final long NAME_MOVE_MS = 20 * CellReport.PERIOD_MS;

  private static final long NAME_RETRY_MS = 200;

  private final HttpService local;
  private final CoordinatorLink link;
  private final Directory directory;
  private final OtherCells others;
  private final HomeFinder homes;
  private final Wire wire;

  private record Named(long cluster, long service, @Nullable Cells cells, ClusterName name) {}

  private volatile Named named = new Named(Wire.NO_CLUSTER, 0, null, ClusterName.UNKNOWN);

  public CellRouter(HttpService local, Wire wire, CoordinatorLink link, Directory directory) {
    this.local = local;
    this.wire = wire;
    this.link = link;
    this.directory = directory;
    this.others = new OtherCells(wire, link);
    this.homes = new HomeFinder(directory, others);
  }

  @Override
  public void queue(String collection, Waiter search) {
    local.queue(collection, search);
  }

  @Override
  public CompletableFuture<byte[]> search(ClientSearch search) {
    String collection = search.collection();
    return route(
        collection,
        () -> local.search(search),
        home ->
            noting(
                    collection,
                    () ->
                        others.search(
                            home,
                            collection,
                            search.request(),
                            search.waitedMs(),
                            search.listsIds()),
                    CellProtocol.Searched::home)
                .thenApply(CellProtocol.Searched::response));
  }

  @Override
  public @Nullable BodyRelay relayAhead(String collection, long length) {
    return local.relayAhead(collection, length);
  }

  @Override
  public CompletableFuture<Long> write(String collection, Lines rows, Arrival arrival) {
    return route(
        collection,
        () -> afterNews(local.write(collection, rows, arrival)),
        home ->
            saveIn(
                home,
                collection,
                arrival,
                token -> others.write(home, collection, arrival.key(), rows, token)),
        left -> requireUnsaved(left, collection, rows, arrival));
  }

  /** The attempt that found no collection may have repeated one that was saved before its drop. */
  private CompletableFuture<?> requireUnsaved(
      Home left, String collection, Lines rows, Arrival arrival) {
    var write = new Call.Write(arrival.key(), rows.digest(), WriteToken.FIRST.lentTo(arrival.id()));
    return ask(left, new Call.Admit(collection, write, 0))
        .handle(
            (_, failure) -> {
              if (failure != null && isNotFound(failure)) {
                return true;
              }
              throw new TidemarkException(
                  ErrorCode.UNAVAILABLE,
                  "the write may have been saved before %s left cell %s"
                      .formatted(collection, left.cell()));
            });
  }

  @Override
  public CompletableFuture<Long> submit(String collection, Submission change, Arrival arrival) {
    return route(
        collection,
        () -> afterNews(local.submit(collection, change, arrival)),
        home ->
            saveIn(
                home,
                collection,
                arrival,
                token -> others.submit(home, collection, change, token)));
  }

  private CompletableFuture<Long> saveIn(
      Home home,
      String collection,
      Arrival arrival,
      Function<WriteToken, CompletableFuture<CellProtocol.Saved>> attempt) {
    return noting(
            collection,
            () -> others.send(home, collection, arrival, attempt),
            CellProtocol.Saved::home)
        .thenApply(CellProtocol.Saved::change);
  }

  @Override
  public CompletableFuture<Call.Fenced> afterFences(String collection) {
    return route(
        collection,
        () -> local.afterFences(collection),
        home -> others.greeter.tokens(home.cell()).afterFences(collection));
  }

  @Override
  public WriteToken writeToken(String collection) {
    Cells cells = link.cells();
    return cells == null
        ? local.writeToken(collection)
        : homes.tokenOf(
            cells,
            collection,
            cell ->
                cells.isSelf(cell)
                    ? local.writeToken(collection)
                    : others.greeter.tokens(cell).latest());
  }

  /** A worker's NOT_FOUND says nothing of cells, so a node that knows of none asks for itself. */
  private CompletableFuture<Long> afterNews(CompletableFuture<Long> saved) {
    return saved.exceptionallyCompose(
        failure ->
            isNotFound(failure) && link.cells() == null
                ? local.call(new Call.Confirm(List.of())).thenCompose(_ -> saved)
                : saved);
  }

  private <T> CompletableFuture<T> noting(
      String collection, Supplier<CompletableFuture<T>> call, Function<T, Home> home) {
    Cells asked = Objects.requireNonNull(link.cells());
    return call.get()
        .thenApply(
            reply -> {
              homes.remember(asked, collection, home.apply(reply));
              return reply;
            });
  }

  @Override
  public <R> CompletableFuture<R> call(Call<R> call) {
    if (!(call instanceof Call.About about)) {
      return local.call(call);
    }

    CompletableFuture<R> answer =
        route(
            about.collection(),
            () -> local.call(call).thenApply(reply -> labelled(call, reply, ownName())),
            home -> ask(home, call));
    return call instanceof Call.Fence
        ? ifNotFound(
            answer, () -> link.cells() == null ? answer : fenceUnused(about.collection(), call))
        : answer;
  }

  /**
   * The first cell gives the fence to every home that it names from now on. A create may be on its
   * way to the home that it named before, so that is told next ({@code MovedCollectionTest}).
   */
  private <R> CompletableFuture<R> fenceUnused(String name, Call<R> fence) {
    return ifNotFound(
        naming(FIRST, ask(Home.in(FIRST), fence)),
        () -> homes.lookUp(name).thenCompose(home -> naming(home.cell(), ask(home, fence))));
  }

  private static <T> CompletableFuture<T> ifNotFound(
      CompletableFuture<T> call, Supplier<CompletableFuture<T>> next) {
    return call.exceptionallyCompose(
        failure -> isNotFound(failure) ? next.get() : failedFuture(failure));
  }

  @Override
  public <R> CompletableFuture<R> change(Call<R> call, Arrival arrival) {
    if (!(call instanceof Call.About about)) {
      return local.change(call, arrival);
    }
    return route(
        about.collection(),
        () -> local.change(call, arrival).thenApply(reply -> labelled(call, reply, ownName())),
        home -> changeIn(home, call, arrival));
  }

  @Override
  public <R> CompletableFuture<R> changeCell(String cell, Call<R> call, Arrival arrival) {
    return cell.equals(FIRST) || cells().contains(cell)
        ? changeIn(Home.in(cell), call, arrival)
        : failedFuture(new TidemarkException(ErrorCode.NOT_FOUND, "there is no cell " + cell));
  }

  private <R> CompletableFuture<R> changeIn(Home home, Call<R> call, Arrival arrival) {
    return link.cells() == null || home.cell().equals(ownName())
        ? local.change(call, arrival).thenApply(reply -> labelled(call, reply, ownName()))
        : others.send(
            home, Call.collectionOf(call), arrival, token -> ask(home, arrival.guard(call, token)));
  }

  @Override
  public CompletableFuture<CollectionStatus> create(
      Call.Create create, @Nullable String cell, Arrival arrival) {
    if (link.cells() == null) {
      return local
          .create(create, cell, arrival)
          .exceptionallyCompose(
              failure ->
                  link.cells() == null ? failedFuture(failure) : create(create, cell, arrival));
    }
    return createAtHome(create, cell, arrival, wire.nowMs() + NAME_MOVE_MS);
  }

  /** Waits while the name moves between cells, and asks again if that has voided its home. */
  private CompletableFuture<CollectionStatus> createAtHome(
      Call.Create create, @Nullable String cell, Arrival arrival, long deadlineMs) {
    String name = create.spec().name();
    var bind = new Call.Bind(name, cell, create.expectedBytes() * create.spec().copies());
    CompletableFuture<Call.Home> bound = naming(FIRST, ask(Home.in(FIRST), bind));
    return bound
        .handle((_, failure) -> Optional.ofNullable(failure).map(Failures::refusal))
        .thenCompose(
            refusal ->
                refusal.isPresent()
                    ? refuse(create, arrival, refusal.get())
                    : createIn(bound.resultNow(), create, arrival))
        .exceptionallyCompose(
            failure ->
                Failures.refusal(failure).code() == ErrorCode.BEHIND && wire.nowMs() < deadlineMs
                    ? new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, NAME_RETRY_MS, TimeUnit.MILLISECONDS)
                        .thenCompose(_ -> createAtHome(create, cell, arrival, deadlineMs))
                    : failedFuture(failure));
  }

  private CompletableFuture<CollectionStatus> createIn(
      Call.Home home, Call.Create create, Arrival arrival) {
    return naming(
        home.cell(), changeIn(homes.bound(create.spec().name(), home), create.at(home), arrival));
  }

  /**
   * The directory's refusal stands only once the create is fenced, and no twin came before. One
   * that was held up would otherwise take effect when the name is free ({@code
   * MovedCollectionTest}).
   */
  private CompletableFuture<CollectionStatus> refuse(
      Call.Create create, Arrival arrival, TidemarkException refusal) {
    if (!refusal.code().judgesTheCall() || arrival.keyIsPrivate()) {
      return failedFuture(refusal);
    }

    String name = create.spec().name();
    return ifNotFound(
            call(new Call.Fence(name, List.of(arrival.key()))),
            () -> CompletableFuture.completedFuture(new Call.Fenced()))
        .thenCompose(_ -> homes.lookUp(name))
        .thenCompose(home -> changeIn(home, create, arrival.asQuestion()))
        .exceptionallyCompose(
            failure ->
                failedFuture(
                    isNotFound(failure) || Failures.refusal(failure).code() == ErrorCode.STALE_TOKEN
                        ? refusal
                        : failure));
  }

  private <R> CompletableFuture<R> ask(Home home, Call<R> call) {
    return others
        .ask(home, call, HttpService.timeoutMs(call))
        .thenApply(reply -> labelled(call, reply, home.cell()));
  }

  private static <R> R labelled(Call<R> call, R reply, @Nullable String cell) {
    return cell != null && reply instanceof CollectionStatus status
        ? call.replyType().cast(status.in(cell))
        : reply;
  }

  private @Nullable String ownName() {
    Cells cells = link.cells();
    return cells == null ? null : cells.self().name();
  }

  private <T> CompletableFuture<T> route(
      String collection,
      Supplier<CompletableFuture<T>> here,
      Function<Home, CompletableFuture<T>> there) {
    return route(collection, here, there, _ -> CompletableFuture.completedFuture(true));
  }

  /** The call goes on from a cell that lacks its collection only if {@code leave} succeeds. */
  private <T> CompletableFuture<T> route(
      String collection,
      Supplier<CompletableFuture<T>> here,
      Function<Home, CompletableFuture<T>> there,
      Function<Home, CompletableFuture<?>> leave) {
    Cells cells = link.cells();
    if (cells == null) {
      return directory.holders(collection).isEmpty()
          ? here.get()
              .exceptionallyCompose(
                  failure ->
                      isNotFound(failure) && link.cells() != null
                          ? route(collection, here, there)
                          : failedFuture(failure))
          : here.get();
    }
    try {
      cells.requireNoClash(collection);
    } catch (TidemarkException clash) {
      return failedFuture(clash);
    }
    Function<Home, CompletableFuture<T>> send =
        home -> cells.isSelf(home.cell()) ? here.get() : naming(home.cell(), there.apply(home));
    return homes.find(cells, collection).thenCompose(hint -> follow(collection, hint, send, leave));
  }

  /** That a cell lacks the collection is believed only if the directory names that cell. */
  private <T> CompletableFuture<T> follow(
      String collection,
      Home hint,
      Function<Home, CompletableFuture<T>> send,
      Function<Home, CompletableFuture<?>> leave) {
    Function<Throwable, CompletableFuture<T>> check =
        missing ->
            homes
                .lookUp(collection)
                .thenCompose(
                    home ->
                        home.cell().equals(hint.cell())
                            ? failedFuture(missing)
                            : leave.apply(hint).thenCompose(_ -> send.apply(home)));
    return send.apply(hint)
        .exceptionallyCompose(
            failure -> {
              if (isOutage(Failures.refusal(failure))) {
                homes.doubt(collection);
              }
              return isNotFound(failure) ? check.apply(failure) : failedFuture(failure);
            });
  }

  /** Has an outage say which cell it is in. */
  private static <T> CompletableFuture<T> naming(String cell, CompletableFuture<T> call) {
    return call.exceptionallyCompose(
        failure -> {
          TidemarkException refusal = Failures.refusal(failure);
          return failedFuture(
              isOutage(refusal)
                  ? new TidemarkException(
                      refusal.code(), "cell " + cell + ": " + refusal.getMessage())
                  : refusal);
        });
  }

  private static boolean isOutage(TidemarkException refusal) {
    return refusal.code() == ErrorCode.UNAVAILABLE || refusal.code() == ErrorCode.TIMEOUT;
  }

  private static boolean isNotFound(Throwable failure) {
    return Failures.unwrap(failure) instanceof TidemarkException refusal
        && refusal.code() == ErrorCode.NOT_FOUND;
  }

  @Override
  public List<String> cells() {
    Cells cells = link.cells();
    if (cells == null) {
      return List.of();
    }
    return cells.all().isEmpty()
        ? List.of(FIRST, cells.self().name())
        : cells.all().stream().map(Cells.Member::name).toList();
  }

  @Override
  public <R> CompletableFuture<R> callOwn(Call<R> call, long timeoutMs) {
    return local.callOwn(call, timeoutMs);
  }

  @Override
  public <R> CompletableFuture<R> callCell(String cell, Call<R> call, long timeoutMs) {
    return others.ask(Home.in(cell), call, timeoutMs);
  }

  @Override
  public List<String> entries(String collection) {
    Home home = homes.remembered(link.cells(), collection);
    return home == null || home.cell().equals(ownName())
        ? local.entries(collection)
        : home.entries().stream().map(CellProtocol.Entry::url).toList();
  }

  @Override
  public Optional<String> whyNotReady() {
    Cells cells = link.cells();
    if (cells != null && cells.all().isEmpty()) {
      return Optional.of("waiting for its cell to join the first cell");
    }
    return local
        .whyNotReady()
        .or(
            () ->
                others.greeter.isReady()
                    ? Optional.empty()
                    : Optional.of("greeting the other cells"));
  }

  @Override
  public Optional<String> whyShutOut() {
    return local.whyShutOut();
  }

  @Override
  public ClusterName cluster() {
    Named last = named;
    long cluster = wire.cluster();
    Cells cells = link.cells();
    var leader = link.announced();
    long service = Cells.serviceOf(cells, leader.ancestor(), leader.replaces(), cluster);
    if (last.cluster() != cluster
        || last.service() != service
        || !Objects.equals(last.cells(), cells)) {
      last = new Named(cluster, service, cells, ClusterName.of(cluster, service, cells));
      named = last;
    }
    return last.name();
  }

  @Override
  public Vitals vitals() {
    return local.vitals();
  }
}
