package dev.tidemark.node.cells;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.node.cells.CellProtocol.Home;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Lines;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OtherCellsTest implements Arrival.Caller {
  private static final Home EAST = Home.in("east");
  private static final long CREATED = 7;

  private final Wire wire = new Wire("n1", 1, WireOptions.DEFAULT);
  private final List<Wire> listeners = new ArrayList<>();
  private final CoordinatorLink link = new CoordinatorLink(wire, List.of(), _ -> {});
  private final List<WriteToken> tokens = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> awake = new CompletableFuture<>();
  private volatile long epoch = 3;
  private volatile boolean hungUp;
  private volatile boolean closed;
  private OtherCells others;
  private Cells cells;

  @BeforeEach
  void start() {
    var east = new Cells.Member(new CellId(EAST.cell(), 1, 0), List.of(listen(), listen()), false);
    cells = new Cells(CellId.FIRST, 1, List.of(east));
    link.learn(cells);
    others = new OtherCells(wire, link);
  }

  @AfterEach
  void stop() {
    link.close();
    wire.close();
    listeners.forEach(Wire::close);
  }

  @Test
  void aWriteBearsTheFirstEpochUntilItsCellHasAnswered() {
    assertThat(epochOf(arrival())).isZero();
    assertThat(others.greeter.isReady()).isFalse();
  }

  @Test
  void everyCopyOfAWriteBearsTheEpochOfTheFirst() throws InterruptedException {
    awaitReady();
    assertThat(write().join().change()).isEqualTo(3);
    assertThat(tokens)
        .containsExactly(new WriteToken(3, 0), new WriteToken(3, 0), new WriteToken(3, CREATED));
  }

  @Test
  void aWriteWhoseCallerHasHungUpIsNotSent() throws InterruptedException {
    awaitReady();
    hungUp = true;
    assertThatThrownBy(write()::join).hasMessageContaining("hung up");
    assertThat(tokens).isEmpty();
  }

  @Test
  void aWriteGoesByItsHeadOrAfterAnAbsenceByItsConnection() throws InterruptedException {
    awaitReady();
    long early = wire.nowMs();
    closed = false;
    epoch = 4;
    awaitReady();
    assertThat(epochOf(new Arrival(1, "k", 0, null, early, early, this))).isEqualTo(3);
    assertThat(epochOf(new Arrival(1, "k", 0, null, early, wire.nowMs(), this))).isEqualTo(4);
    assertThat(closed).isFalse();
    epoch = 12;
    awaitReady();
    closed = false;
    assertThat(epochOf(new Arrival(1, "k", 0, null, early, wire.nowMs(), this))).isEqualTo(3);
    assertThat(closed).isTrue();
  }

  private void awaitReady() throws InterruptedException {
    awake.complete(null);
    do {
      Thread.sleep(50);
      greet().join();
    } while (epochOf(arrival()) != epoch);
  }

  private long epochOf(Arrival arrival) {
    return others.send(EAST, "shop", arrival, token -> completedFuture(token.epoch())).join();
  }

  private CompletableFuture<CellProtocol.Saved> write() {
    return others.send(
        EAST,
        "shop",
        arrival(),
        token -> others.write(EAST, "shop", "k", Lines.of(new byte[0]), token));
  }

  private Arrival arrival() {
    return new Arrival(1, "k", 0, null, wire.nowMs(), wire.nowMs(), this);
  }

  @Override
  public void hasHungUp(Consumer<Boolean> answer) {
    answer.accept(hungUp);
  }

  @Override
  public void closeAfterReply() {
    closed = true;
  }

  private CompletableFuture<?> greet() {
    return others.ask(EAST, new Call.Cluster(), 10_000).exceptionally(_ -> null);
  }

  private String listen() {
    Supplier<CellProtocol.Greeting> greeting =
        () -> new CellProtocol.Greeting(cells, new ToPeer.Leading(1, new WriteToken(epoch, 0), 1));
    listeners.add(new Wire("east-" + listeners.size(), 1, WireOptions.DEFAULT));
    return listeners
        .getLast()
        .listen(
            "127.0.0.1:0",
            new Handlers()
                .serve(CellProtocol.GREET, (_, _) -> awake.thenApply(_ -> greeting.get()))
                .serve(CellProtocol.WRITE, (_, write) -> save(write)));
  }

  /** The sender is paused for many epochs during the first copy, and hears of them on waking. */
  private CompletableFuture<CellProtocol.Saved> save(CellProtocol.Write write) {
    tokens.add(write.token().forRequest(0));
    if (tokens.size() > 1 && write.token().revision() < CREATED) {
      throw TidemarkException.withToken(
          ErrorCode.STALE_TOKEN, "created again", new WriteToken(write.token().epoch(), CREATED));
    } else if (tokens.size() > 1) {
      return completedFuture(new CellProtocol.Saved(tokens.size(), EAST));
    }
    epoch = 40;
    return greet()
        .thenApply(
            _ -> {
              throw new TidemarkException(ErrorCode.UNAVAILABLE, "the connection was lost");
            });
  }
}
