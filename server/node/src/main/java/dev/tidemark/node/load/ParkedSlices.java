package dev.tidemark.node.load;

import dev.tidemark.core.keeper.ParkedSlice;
import dev.tidemark.core.keeper.TailsToPark;
import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.engine.LiveRows;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.PatchStore;
import dev.tidemark.engine.Searchable;
import dev.tidemark.engine.tail.BuiltTail;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts the built-in engine's slices on the disk for pinned cursors, and opens them in parts. */
public final class ParkedSlices {
  private static final Logger LOG = LoggerFactory.getLogger(ParkedSlices.class);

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
    return opened instanceof View.Segments view
        ? files.park(slice, view.base().slice().liveRows().allDead())
        : 0;
  }

  /** Builds lengths of a tail on another thread, and gives {@code ended} those that it could. */
  public void parkTails(TailsToPark<View> job, Consumer<List<TailsToPark.Built>> ended) {
    builtIn.parking.execute(
        () -> {
          var built = new ArrayList<TailsToPark.Built>();
          var written = new HashSet<StoredObject>();
          try {
            build(job, toFiles(written), built);
          } catch (IOException | RuntimeException | Error e) {
            LOG.warn("Cannot keep the tail of {} for pinned cursors", job.base().spec().name(), e);
          }
          built.forEach(each -> Piece.objectsOf(each.pieces()).forEach(written::remove));
          written.forEach(loader::unpin);
          ended.accept(built);
        });
  }

  private void build(TailsToPark<View> job, PatchStore store, List<TailsToPark.Built> built)
      throws IOException {
    View.Segments view = (View.Segments) job.base().opened();
    var tail = new BuiltTail(view.base());
    for (ParkedSlice slice : job.slices()) {
      tail = tail.with(job.entriesOf(slice), store);
      LiveRows rows = tail.slice().liveRows();
      List<Piece> pieces =
          Stream.of(view.overtaken().pieces(), tail.pieces(), rows.built())
              .flatMap(List::stream)
              .toList();
      built.add(new TailsToPark.Built(slice, pieces, files.park(slice, rows.allDead())));
    }
  }

  /** A large object is read back from its file, so that a build needs no room in the budget. */
  private PatchStore toFiles(Set<StoredObject> written) {
    return (piece, objects) -> {
      var open = new ArrayList<OpenObject>();
      for (byte[] bytes : objects) {
        StoredObject object = piece.content().objects().get(open.size());
        written.add(object);
        Path file = loader.pin(object, bytes);
        open.add(
            builtIn.engine.open(object.isSmall() ? ByteBuffer.wrap(bytes) : map(file), object));
      }
      return open;
    };
  }

  private static ByteBuffer map(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
    }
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
