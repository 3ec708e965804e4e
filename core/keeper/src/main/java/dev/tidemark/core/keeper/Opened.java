package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.IgnoredLines;
import dev.tidemark.model.Piece;
import java.util.List;

/**
 * A slice that its engine has opened.
 *
 * @param waste the hidden rows of its segments
 * @param liveRows of each of its shards, or none if its engine does not count them
 * @param patched the segments and layers that it reads of those that this node has built from
 *     patches
 */
public record Opened<S>(
    S slice,
    List<ReplicaReport.Waste> waste,
    List<Long> liveRows,
    List<Piece> patched,
    IgnoredLines ignored) {
  /** From an engine that counts no ignored lines. */
  public Opened(
      S slice, List<ReplicaReport.Waste> waste, List<Long> liveRows, List<Piece> patched) {
    this(slice, waste, liveRows, patched, IgnoredLines.NONE);
  }

  /** From an engine that counts no rows, and takes no patches. */
  public Opened(S slice, List<ReplicaReport.Waste> waste) {
    this(slice, waste, List.of(), List.of());
  }
}
