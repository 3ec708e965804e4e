package dev.tidemark.coordinator.cells;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.util.List;

/** A later cell's line to the first cell's coordinators. One thread uses it. */
final class FirstCell implements AutoCloseable {
  /** In the id of a line, and in no process's. */
  static final String SEPARATOR = "/";

  private final String id;
  private final List<String> addresses;
  private final WireOptions options;
  private Wire wire;
  private CoordinatorLink link;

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
      close();
      wire = new Wire(id, 1, options);
      link = new CoordinatorLink(wire, addresses, _ -> {});
    }
    return Failures.await(link.call(call, timeoutMs));
  }

  @Override
  public void close() {
    link.close();
    wire.close();
  }
}
