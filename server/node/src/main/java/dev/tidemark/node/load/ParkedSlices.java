package dev.tidemark.node.load;

import dev.tidemark.core.keeper.ParkedSlice;
import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.engine.Searchable;
import dev.tidemark.model.Piece;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Puts the built-in engine's slices on the disk for pinned cursors, and opens them in parts. */
public final class ParkedSlices {
  private final Loader loader;
  private final ParkedMarks files;
  private final BuiltInEngine builtIn;

  ParkedSlices(Loader loader, ParkedMarks files, BuiltInEngine builtIn) {
    this.loader = loader;
    this.files = files;
    this.builtIn = builtIn;
  }

  /** Returns the bytes that its marks will take. An own engine's slice has none. */
  public long park(ParkedSlice slice, View opened) {
    return opened instanceof View.InProcess view
        ? files.park(slice, view.slice().liveRows().allDead())
        : 0;
  }

  public void unpark(ParkedSlice slice) {
    if (!slice.spec().opaque()) {
      files.unpark(slice);
    }
  }

  public boolean opensInParts() {
    return builtIn.engine.searchesInParts();
  }

  /** Gives the way to open some loaded pieces of a slice, once its marks have been written. */
  public CompletableFuture<Function<HeapAllowance, Searchable>> opener(
      ParkedSlice slice, List<Piece> pieces) {
    return files
        .marksOf(slice)
        .thenApply(
            marks ->
                heap ->
                    builtIn.engine.part(
                        slice.spec(),
                        slice.id().shards(),
                        pieces,
                        loader::get,
                        segment -> marks.read(segment, heap)));
  }
}
