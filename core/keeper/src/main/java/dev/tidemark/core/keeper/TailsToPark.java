package dev.tidemark.core.keeper;

import dev.tidemark.model.Piece;
import dev.tidemark.model.TailEntry;
import java.util.List;

/**
 * The lengths of one slice's tail that pinned cursors read, which are to be built into segments on
 * the disk. The slice stays open until that has ended.
 *
 * @param entries those that follow it, cut down to its shards
 * @param slices from the shortest, so that each can build on the one before
 */
public record TailsToPark<S>(
    PinnedSnapshot<S> base, List<TailEntry> entries, List<ParkedSlice> slices) {
  /**
   * One whose marks are being written.
   *
   * @param pieces all that it reads beside the stored ones. Those that the base lacks are in files,
   *     which stay until {@link ViewKeeper.Io#delete}.
   */
  public record Built(ParkedSlice slice, List<Piece> pieces, long marksBytes) {}

  public List<TailEntry> entriesOf(ParkedSlice slice) {
    return entries.subList(0, TailEntry.countThrough(entries, slice.length()));
  }
}
