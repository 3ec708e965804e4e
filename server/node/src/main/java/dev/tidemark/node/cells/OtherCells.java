package dev.tidemark.node.cells;

import dev.tidemark.api.SearchCall;
import dev.tidemark.core.entry.Patience;
import dev.tidemark.core.entry.PeerHealth;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.node.cells.CellProtocol.Home;
import dev.tidemark.node.http.HttpService;
import dev.tidemark.node.relay.Race;
import dev.tidemark.node.relay.Submission;
import dev.tidemark.wire.Codec;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Lines;
import dev.tidemark.wire.Method;
import dev.tidemark.wire.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reaches other cells through their query nodes: a collection's entries where those are known, and
 * otherwise the cell's gateways. No node talks to another cell's coordinators, so a group's
 * connections do not grow with the service.
 */
final class OtherCells implements HomeFinder.Peers {
  static final long HEDGE_MS = 100;

  /** For a search that waits for a change. */
  private static final long WAITING_HEDGE_MS = 1_000;

  /** For what a node answers from memory. */
  private static final long QUICK_TIMEOUT_MS = 1_000;

  /** Lets the other cell's own refusal, which says more, arrive before the call times out. */
  private static final long GRACE_MS = 200;

  /** Longer than the other cell takes to try a second worker. */
  private static final long WRITE_HEDGE_MS = 2_000;

  private static final long WRITE_BYTES_PER_MS = 250;
  private static final long WRITE_TIMEOUT_MS = 120_000;

  /** Entries may all have moved, so they leave a race's other attempts to the gateways. */
  private static final int ENTRIES_TRIED = 2;

  private final Wire wire;
  private final CoordinatorLink link;
  private final PeerHealth peers = new PeerHealth();
  final Greeter greeter;

  OtherCells(Wire wire, CoordinatorLink link) {
    this.wire = wire;
    this.link = link;
    this.greeter = new Greeter(wire, link, cell -> greet(Home.in(cell)));
  }

  @Override
  public @Nullable Cells cells() {
    return link.cells();
  }

  @Override
  public CompletableFuture<Home> find(String cell, String collection) {
    var find = new CellProtocol.Find(meant(cell), collection);
    return race(Home.in(cell), CellProtocol.FIND, find, HEDGE_MS, QUICK_TIMEOUT_MS);
  }

  /**
   * Asks a cell's leading coordinator, even this node's own. The call is sent once, to a node that
   * has just answered, since of two copies of a drop the second would be refused, and might answer
   * first.
   */
  @Override
  public <R> CompletableFuture<R> ask(Home home, Call<R> call, long timeoutMs) {
    Cells cells = link.cells();
    if (cells == null || cells.isSelf(home.cell())) {
      return link.call(call, timeoutMs);
    }
    var ask = new CellProtocol.Ask(meant(home.cell()), call, timeoutMs);
    return greet(home)
        .thenCompose(address -> wire.call(address, CellProtocol.ASK, ask, timeoutMs + GRACE_MS))
        .thenApplyAsync(Codec.<R>of(call.replyType())::fromBytes, Thread::startVirtualThread);
  }

  /** Passes a client's call on to another cell, with a token of that cell. */
  <R> CompletableFuture<R> send(
      Home home,
      String collection,
      Arrival arrival,
      Function<WriteToken, CompletableFuture<R>> attempt) {
    Function<String, CompletableFuture<Call.Fenced>> fence =
        key -> {
          var call = new Call.Fence(collection, List.of(key));
          return ask(home, call, HttpService.timeoutMs(call));
        };
    return greeter
        .tokens(home.cell())
        .send(collection, arrival, attempt, fence)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                greeter.greetSoon(home.cell());
              }
            });
  }

  /** Gives the address of a node that has just answered. */
  private CompletableFuture<String> greet(Home home) {
    return race(home, (address, _) -> greet(address, home.cell()), HEDGE_MS, QUICK_TIMEOUT_MS);
  }

  private CompletableFuture<String> greet(String address, String cell) {
    return wire.call(address, CellProtocol.GREET, meant(cell), QUICK_TIMEOUT_MS)
        .thenApply(
            theirs -> {
              if (cell.equals(CellId.FIRST.name())) {
                link.learn(theirs.cells());
              }
              greeter.heard(cell, theirs.announced());
              return address;
            });
  }

  CompletableFuture<CellProtocol.Searched> search(
      Home home, String collection, SearchCall given, long waitedMs, boolean listsIds) {
    SearchCall request = given.withTimeoutMs((int) Math.max(1, given.timeoutMs() - waitedMs));
    return race(
        home,
        CellProtocol.SEARCH,
        new CellProtocol.Search(meant(home.cell()), collection, request, listsIds),
        request.minChange() == 0 ? HEDGE_MS : WAITING_HEDGE_MS,
        request.timeoutMs());
  }

  CompletableFuture<CellProtocol.Saved> write(
      Home home, String collection, String key, Lines rows, WriteToken token) {
    return change(
        home,
        CellProtocol.WRITE,
        new CellProtocol.Write(meant(home.cell()), collection, key, token, rows),
        WRITE_HEDGE_MS + rows.body().length / WRITE_BYTES_PER_MS);
  }

  CompletableFuture<CellProtocol.Saved> submit(
      Home home, String collection, Submission change, WriteToken token) {
    var submit = new CellProtocol.Submit(meant(home.cell()), collection, token, change);
    return change(home, CellProtocol.SUBMIT, submit, 5 * WRITE_HEDGE_MS);
  }

  /** A node that answers a greeting is awake, and finds its own way round a worker that is not. */
  private <Q, R> CompletableFuture<R> change(
      Home home, Method<Q, R> method, Q request, long hedgeMs) {
    var rules =
        new Race.Rules<R>(
            address -> wire.call(address, method, request, WRITE_TIMEOUT_MS),
            new Patience(hedgeMs, 5 * hedgeMs),
            OtherCells::isAboutTheNode);
    Race.Probe awake = address -> greet(address, home.cell()).thenApply(_ -> true);
    return among(home, candidates -> Race.change(wire, peers, candidates, rules, awake));
  }

  private <R> CompletableFuture<R> among(
      Home home, Function<List<String>, CompletableFuture<R>> race) {
    List<String> candidates = candidates(home);
    return candidates.isEmpty()
        ? CompletableFuture.failedFuture(
            new TidemarkException(
                ErrorCode.UNAVAILABLE, "no query node of cell " + home.cell() + " is known yet"))
        : race.apply(candidates);
  }

  private <Q, R> CompletableFuture<R> race(
      Home home, Method<Q, R> method, Q request, long hedgeMs, long timeoutMs) {
    return race(
        home,
        (address, leftMs) -> wire.call(address, method, request, leftMs + GRACE_MS),
        hedgeMs,
        timeoutMs);
  }

  private <R> CompletableFuture<R> race(
      Home home,
      BiFunction<String, Long, CompletableFuture<R>> call,
      long hedgeMs,
      long timeoutMs) {

    long deadlineMs = wire.nowMs() + timeoutMs;
    var rules =
        new Race.Rules<R>(
            address -> call.apply(address, Math.max(1, deadlineMs - wire.nowMs())),
            new Patience(hedgeMs, timeoutMs / 2),
            code -> isAboutTheNode(code) && wire.nowMs() < deadlineMs);
    return among(home, candidates -> Race.run(wire, peers, candidates, rules));
  }

  private Addressee meant(String cell) {
    return Addressee.of(link.cells(), cell);
  }

  private static boolean isAboutTheNode(ErrorCode code) {
    return code.httpStatus() == 503 && code != ErrorCode.NO_ROOM;
  }

  private List<String> candidates(Home home) {
    var addresses = new LinkedHashSet<String>();
    shuffled(home.entries()).stream()
        .limit(ENTRIES_TRIED)
        .forEach(entry -> addresses.add(entry.address()));
    Optional.ofNullable(link.cells())
        .flatMap(cells -> cells.find(home.cell()))
        .ifPresent(member -> addresses.addAll(shuffled(member.gateways())));
    return List.copyOf(addresses);
  }

  private static <T> List<T> shuffled(List<T> list) {
    var copy = new ArrayList<>(list);
    Collections.shuffle(copy, ThreadLocalRandom.current());
    return copy;
  }
}
