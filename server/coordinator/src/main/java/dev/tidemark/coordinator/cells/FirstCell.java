package dev.tidemark.coordinator.cells;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellReport;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A later cell's line to the first cell's coordinators. One thread uses it.
 *
 * <p>A line opens the first cell's {@link CellFence}, even that of one that has been restored
 * elsewhere meanwhile. So a cell closes that fence again when it leaves for another first cell.
 * Only a leader has a line, or a follower with the old address would undo that.
 */
final class FirstCell implements AutoCloseable {
  /** In the id of a line, and in no process's. */
  static final String SEPARATOR = "/";

  private final String id;
  private final List<String> addresses;
  private final WireOptions options;
  private Wire wire;
  private CoordinatorLink link;
  private volatile boolean closed;

  /**
   * Starts to connect.
   *
   * @param member with its cell and its cluster, since a restored cell has the ids of the old one
   */
  FirstCell(String cell, long cluster, String member, List<String> addresses, WireOptions options) {
    this.id = lineId(cell, cluster, member);
    this.addresses = addresses;
    this.options = options;
    wire = new Wire(id, 1, options);
    link = new CoordinatorLink(wire, addresses, _ -> {});
  }

  /** What a coordinator is called in another cell. */
  static String lineId(String cell, long cluster, String member) {
    return String.join(SEPARATOR, cell, Long.toHexString(cluster), member);
  }

  Cells call(Call.OnCells call, long timeoutMs) {
    if (link.isAmongStrangers()) {
      // The first cell has been made anew at the same addresses, as for a restore.
      hangUp();
      wire = new Wire(id, 1, options);
      link = new CoordinatorLink(wire, addresses, _ -> {});
    }
    return Failures.await(link.call(call, timeoutMs));
  }

  /**
   * Fences the first cell that this one has left, and blocks for one attempt. Silence does not keep
   * the cell from moving, since lost machines stay silent, but they are tried until this is closed.
   */
  void leave(Coordinators former) {
    var tried = new CompletableFuture<Boolean>();
    Thread.startVirtualThread(
        () -> {
          try (var apart = new Wire(id, 1, options)) {
            while (!closed && !Predecessors.fence(apart, former)) {
              tried.complete(true);
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(CellReport.PERIOD_MS));
            }
          } finally {
            tried.complete(true);
          }
        });
    tried.join();
  }

  @Override
  public void close() {
    closed = true;
    hangUp();
  }

  private void hangUp() {
    link.close();
    wire.close();
  }
}
