package dev.tidemark.coordinator.cells;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Method;
import dev.tidemark.wire.PeerServer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * How a first cell that has been down finds out whether it was replaced on the operator's word,
 * with no note in its store. A cell that joins the replacement logs that, and answers from its log,
 * so no restart or stale address brings its word back (FirstCellTest).
 */
final class Vouching {
  /** Over a cell's line: whether that group may still be the first cell. */
  private static final Method<Long, Boolean> VOUCH = Method.of(7, Long.class, Boolean.class);

  private static final long TIMEOUT_MS = 1_000;

  private Vouching() {}

  /**
   * For a line. A leader that was deposed in its sleep may have missed a notice, so it confirms.
   */
  static Handlers ofLine(CellHeartbeat.Planner planner, CellFence fence) {
    return new Handlers()
        .serve(
            VOUCH,
            (_, group) ->
                planner
                    .call(new Call.Confirm(List.of()))
                    .thenApply(_ -> !fence.hasReplaced(group)));
  }

  /**
   * Asks every cell that has a line, and blocks. Their reports would not do, since those may have
   * waited in a socket while this member slept.
   *
   * @param replaced runs if a cell says so, even after others have vouched
   */
  static boolean isVouchedFor(PeerServer peers, Cells cells, long group, Runnable replaced) {
    var verdict = new CompletableFuture<Boolean>();
    CompletableFuture<?>[] answers =
        peers.peers().stream()
            .filter(CellHeartbeat::isAnotherCell)
            .map(
                line ->
                    peers
                        .ask(line, VOUCH, group, TIMEOUT_MS)
                        .thenAccept(
                            vouches -> {
                              Map.Entry<String, Long> cell = FirstCell.cellOf(line);
                              if (!vouches) {
                                replaced.run();
                                verdict.complete(false);
                              } else if (cells.lists(cell.getKey(), cell.getValue())) {
                                verdict.complete(true);
                              }
                            }))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(answers).whenComplete((_, _) -> verdict.complete(false));
    return verdict.join();
  }
}
