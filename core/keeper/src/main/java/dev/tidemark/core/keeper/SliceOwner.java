package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.Piece;
import org.jspecify.annotations.Nullable;

/** Whoever decides a {@link PinnedSnapshot}'s life, as its open and its readers see that. */
interface SliceOwner<S> {
  LocalCollection<S> collection();

  void built(PinnedSnapshot<S> opening, Piece piece);

  void opened(PinnedSnapshot<S> snapshot, Opened<S> opened, long nowMs);

  void openFailed(PinnedSnapshot<S> snapshot, ReplicaReport.@Nullable Trouble trouble, long nowMs);

  /** Any thread may call it. */
  void lastReleased(PinnedSnapshot<S> snapshot);
}
