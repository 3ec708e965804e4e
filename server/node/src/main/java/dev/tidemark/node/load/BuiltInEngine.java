package dev.tidemark.node.load;

import dev.tidemark.core.keeper.Append;
import dev.tidemark.core.keeper.Opened;
import dev.tidemark.core.keeper.PinnedSnapshot;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.PatchStore;
import dev.tidemark.engine.Slice;
import dev.tidemark.engine.process.SupervisedEngine.Mender;
import dev.tidemark.engine.tail.BuiltTail;
import dev.tidemark.engine.tail.TailParts;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailSpan;
import dev.tidemark.node.load.ObjectMemory.Held;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The engine in the node's own process. It opens snapshots in lanes by their work, so a seal never
 * waits behind a replica that is opened from nothing, or behind another collection's patches.
 */
final class BuiltInEngine implements ServingEngine {
  /** So few rows open in about the time that waking another thread takes, so the caller does it. */
  private static final long INLINE_ROWS = 256;

  private static final long SMALL_ROWS = 50_000;
  private static final int THREADS_PER_LANE = 4;

  /** The same two, for the lines of a tail. */
  private static final long INLINE_TAIL_BYTES = 16 << 10;

  private static final long SMALL_TAIL_BYTES = 2 << 20;

  private static final Executor INLINE = Runnable::run;

  final Engine engine;
  final ObjectMemory memory;
  private final ExecutorService small = lane("open-small-");
  private final ExecutorService edited = lane("open-edited-");
  private final ExecutorService large = lane("open-large-");
  final ExecutorService parking = lane("park-");
  private final Appender appender = new Appender(small, edited);

  private final long partBytes;

  BuiltInEngine(Engine engine, long budgetBytes) throws IOException {
    this.partBytes = TailSpan.partBytes(budgetBytes);
    this.engine = engine;
    this.memory = ObjectMemory.ofThisProcess(engine);
  }

  private static ExecutorService lane(String name) {
    return Executors.newFixedThreadPool(
        THREADS_PER_LANE, Thread.ofPlatform().daemon().name(name, 0).factory());
  }

  @Override
  public Held load(CollectionSpec spec, StoredObject object, Path file, Mender refetch)
      throws IOException {
    return memory.open(object, file);
  }

  @Override
  public CompletableFuture<Opened<View>> open(
      PinnedSnapshot<View> snapshot,
      @Nullable View base,
      Function<StoredObject, OpenObject> loaded,
      PatchStore patched) {
    View.Segments earlier = base instanceof View.Segments its ? its : null;
    Slice previous = earlier == null ? null : earlier.base().slice();
    TailParts tail =
        TailParts.plan(
            snapshot.spec(),
            snapshot.id().shards(),
            snapshot.entries(),
            earlier == null ? List.of() : List.of(earlier.overtaken()),
            partBytes,
            snapshot.isCramped() ? TailParts.Joins.NONE : TailParts.Joins.ALL);
    Executor lane = laneOf(snapshot, tail, previous);
    PatchStore paced =
        (piece, objects) -> {
          if (piece.content().charge() > StoredObject.SMALL_BYTES && !lane.equals(INLINE)) {
            Garbage.OF_THIS_PROCESS.awaitRoom();
          }
          return patched.keep(piece, objects);
        };
    return CompletableFuture.supplyAsync(
        () -> openNow(snapshot, tail, previous, loaded, paced), lane);
  }

  @Override
  public CompletableFuture<View> append(Append<View> append, boolean mayInline) {
    return appender.append(append, mayInline);
  }

  /**
   * A count of rows says nothing of the work of edits. One id may have 200,000 of them, on a row of
   * 1 MiB, and on the caller's event loop they stopped the whole node ({@code EventLoopTest}).
   */
  private Executor laneOf(PinnedSnapshot<View> snapshot, TailParts tail, @Nullable Slice previous) {
    long newRows = snapshot.newRows();
    if (newRows > SMALL_ROWS || tail.unbuiltBytes() > SMALL_TAIL_BYTES) {
      return large;
    }
    if (tail.hasEdits()) {
      return edited;
    }
    List<Piece> pieces = snapshot.pieces();
    if (pieces.stream().anyMatch(piece -> piece.content().editCount() > 0)) {
      return edited;
    }
    boolean onlyNewRows =
        previous == null
            || (previous.liveRows().built().isEmpty()
                && pieces.stream().anyMatch(previous.liveRows()::precedes));
    return newRows <= INLINE_ROWS && onlyNewRows && tail.unbuiltBytes() <= INLINE_TAIL_BYTES
        ? INLINE
        : small;
  }

  private Opened<View> openNow(
      PinnedSnapshot<View> snapshot,
      TailParts planned,
      @Nullable Slice previous,
      Function<StoredObject, OpenObject> loaded,
      PatchStore patched) {
    List<Piece> pieces = snapshot.pieces();
    TailParts tail;
    try {
      tail = planned.build(engine, snapshot.id().shards(), snapshot.entries(), patched);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<Piece> all = Stream.concat(pieces.stream(), tail.pieces().stream()).toList();
    Slice slice =
        engine.slice(snapshot.spec(), snapshot.id().shards(), all, loaded, previous, patched);
    var waste = new ArrayList<ReplicaReport.Waste>();
    for (Piece piece : pieces) {
      int hidden = slice.hiddenRows(piece.id());
      if (hidden > 0) {
        waste.add(new ReplicaReport.Waste(piece.id(), hidden, slice.hiddenBytes(piece)));
      }
    }
    return new Opened<>(
        new View.Segments(
            new BuiltTail.Base(
                engine, snapshot.spec(), snapshot.id().shards(), all, loaded, slice, partBytes),
            tail),
        waste,
        slice.liveRows().counts(snapshot.id().shards()),
        Stream.concat(tail.pieces().stream(), slice.liveRows().built().stream()).toList(),
        slice.liveRows().ignored());
  }

  /** A slice owns nothing. */
  @Override
  public void close(View view) {}

  @Override
  public void free(StoredObject object, Held held) throws IOException {
    memory.free(object, held);
  }

  /**
   * Waits for the opens and appends that are running, which read loaded objects, and drops the
   * rest.
   */
  @Override
  public void close() {
    for (ExecutorService lane : List.of(small, edited, large, parking)) {
      lane.shutdownNow();
      lane.close();
    }
  }
}
