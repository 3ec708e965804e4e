package dev.tidemark.coordinator.cells;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Lineage;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Method;
import dev.tidemark.wire.PeerServer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * How a first cell finds out whether it has been replaced. A restore puts that in the other cells'
 * logs, and they answer from there, so no restart or stale address brings their word back
 * (FirstCellTest). {@link Lineage} says whose word counts.
 */
public final class Vouching {
  /** To a cluster's leader. It answers with its list of cells. */
  public static final Method<Notice, Cells> TELL = Method.of(16, Notice.class, Cells.class);

  /** Over a cell's line: whether that group may still be the first cell. */
  private static final Method<Long, Boolean> VOUCH = Method.of(7, Long.class, Boolean.class);

  private static final long TIMEOUT_MS = 1_000;

  /**
   * From a restore.
   *
   * @param to the group that is meant, since another may have its addresses
   * @param replaced none, to ask for the list alone
   */
  public record Notice(long to, List<Long> replaced) {}

  private Vouching() {}

  static Handlers addTo(
      Handlers handlers, LongSupplier group, CellHeartbeat.Planner planner, CellFence fence) {
    return handlers.serveAnyCluster(
        TELL,
        (_, notice) -> {
          if (notice.to() != group.getAsLong()) {
            throw new TidemarkException(
                ErrorCode.CONFLICT, "these are another cell's coordinators");
          }
          if (fence.isDismissed() || fence.whyReplaced() != null) {
            // Its list lacks the cells that came after it.
            throw new TidemarkException(ErrorCode.CONFLICT, "this cell may have been replaced");
          }
          return planner.call(new Call.NoteReplaced(notice.replaced()));
        });
  }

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
    var vouching = new HashSet<Map.Entry<String, Long>>();
    CompletableFuture<?>[] answers =
        peers.peers().stream()
            .filter(CellHeartbeat::isAnotherCell)
            .map(
                line ->
                    peers
                        .ask(line, VOUCH, group, TIMEOUT_MS)
                        .thenAccept(
                            vouches -> {
                              synchronized (vouching) {
                                if (!vouches) {
                                  replaced.run();
                                  verdict.complete(false);
                                } else if (vouching.add(FirstCell.cellOf(line))
                                    && cells.isVouchedFor(vouching)) {
                                  verdict.complete(true);
                                }
                              }
                            }))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(answers).whenComplete((_, _) -> verdict.complete(false));
    return verdict.join();
  }
}
