package dev.tidemark.node.cells;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.UploadEpoch;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.cells.CellProtocol.Home;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OtherCellsTest {
  private static final Home EAST = Home.in("east");

  private final Wire wire = new Wire("n1", 1, WireOptions.DEFAULT);
  private final CoordinatorLink link = new CoordinatorLink(wire, List.of(), _ -> {});
  private final List<Long> stamps = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> awake = new CompletableFuture<>();
  private volatile long epoch = 3;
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
  }

  @Test
  void aWriteIsRefusedUntilItsCellHasAnswered() {
    assertThatThrownBy(others.write(EAST, "shop", "k", new byte[0])::join)
        .cause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    assertThat(stamps).isEmpty();
    assertThat(others.epochs.askedAll()).isFalse();
  }

  @Test
  void aSpareCopyOfAWriteBearsTheEpochOfTheFirst() {
    awake.complete(null);
    greet().join();
    assertThat(others.write(EAST, "shop", "k", new byte[0]).join().change()).isEqualTo(2);
    assertThat(stamps).containsExactly(3L, 3L);
  }

  private CompletableFuture<?> greet() {
    return others.ask(EAST, new Call.Cluster(), 10_000).exceptionally(_ -> null);
  }

  private String listen() {
    return wire.listen(
        "127.0.0.1:0",
        new Handlers()
            .serve(
                CellProtocol.GREET,
                (_, _) ->
                    awake.thenApply(
                        _ -> new CellProtocol.Greeting(cells, new UploadEpoch(epoch, 1))))
            .serve(CellProtocol.WRITE, (_, write) -> save(write)));
  }

  /** The sender is paused for many epochs during the first copy, and hears of them on waking. */
  private CompletableFuture<CellProtocol.Saved> save(CellProtocol.Write write) {
    stamps.add(write.epoch());
    if (stamps.size() > 1) {
      return completedFuture(new CellProtocol.Saved(stamps.size(), EAST));
    }
    epoch = 40;
    return greet()
        .thenApply(
            _ -> {
              throw new TidemarkException(ErrorCode.UNAVAILABLE, "the connection was lost");
            });
  }
}
