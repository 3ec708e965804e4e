package dev.tidemark.node.cells;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.cells.CellProtocol.Home;
import dev.tidemark.node.relay.PauseGuard;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OtherCellsTest {
  private static final Home EAST = Home.in("east");

  private final AtomicLong nowMs = new AtomicLong();
  private final AtomicInteger writes = new AtomicInteger();

  @Test
  void aNodeThatWakesFromALongPauseSendsNoSpareCopyOfAWrite() {
    try (var wire = new Wire("n1", 1, WireOptions.DEFAULT);
        var link = new CoordinatorLink(wire, List.of(listen(wire)), _ -> {})) {
      List<String> gateways = List.of(listen(wire), listen(wire));
      var east = new Cells.Member(new CellId(EAST.cell(), 1, 0), gateways, false);
      link.learn(new Cells(CellId.FIRST, 1, List.of(east)));
      var others = new OtherCells(wire, link, new PauseGuard(wire, nowMs::get));

      assertThatThrownBy(others.write(EAST, "shop", "old", new byte[0])::join)
          .cause()
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
      assertThat(writes).hasValue(1);

      nowMs.addAndGet(TimeUnit.SECONDS.toMillis(20));
      assertThat(others.write(EAST, "shop", "new", new byte[0]).join().change()).isEqualTo(2);
    }
  }

  private String listen(Wire wire) {
    return wire.listen("127.0.0.1:0", new Handlers().serve(CellProtocol.WRITE, (_, _) -> save()));
  }

  /** The sender is paused during the first write, and finds its connection gone. */
  private CompletableFuture<CellProtocol.Saved> save() {
    int number = writes.incrementAndGet();
    if (number == 1) {
      nowMs.addAndGet(TimeUnit.MINUTES.toMillis(11));
      throw new TidemarkException(ErrorCode.UNAVAILABLE, "the connection was lost");
    }
    return CompletableFuture.completedFuture(new CellProtocol.Saved(number, EAST));
  }
}
