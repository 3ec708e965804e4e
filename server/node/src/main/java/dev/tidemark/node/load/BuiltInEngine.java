package dev.tidemark.node.load;

import dev.tidemark.core.keeper.Opened;
import dev.tidemark.core.keeper.PinnedSnapshot;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.PatchStore;
import dev.tidemark.engine.PatchedSegment;
import dev.tidemark.engine.Slice;
import dev.tidemark.engine.process.SupervisedEngine.Mender;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.node.load.ObjectMemory.Held;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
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

  final Engine engine;
  final ObjectMemory memory;
  private final ExecutorService small = lane("open-small-");
  private final ExecutorService edited = lane("open-edited-");
  private final ExecutorService large = lane("open-large-");

  BuiltInEngine(Engine engine) throws IOException {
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
    Slice previous = base instanceof View.InProcess(Slice slice) ? slice : null;
    Executor lane = laneOf(snapshot.newRows(), snapshot.pieces(), previous);
    return CompletableFuture.supplyAsync(() -> openNow(snapshot, previous, loaded, patched), lane);
  }

  /**
   * A count of rows says nothing of the work of edits. One id may have 200,000 of them, on a row of
   * 1 MiB, and on the caller's event loop they stopped the whole node ({@code EventLoopTest}).
   */
  private Executor laneOf(long newRows, List<Piece> pieces, @Nullable Slice previous) {
    if (newRows > SMALL_ROWS) {
      return large;
    }
    if (pieces.stream().anyMatch(piece -> piece.content().editCount() > 0)) {
      return edited;
    }
    boolean onlyNewRows =
        previous == null
            || (previous.liveRows().patched().isEmpty()
                && pieces.stream().anyMatch(previous.liveRows()::precedes));
    return newRows <= INLINE_ROWS && onlyNewRows ? Runnable::run : small;
  }

  private Opened<View> openNow(
      PinnedSnapshot<View> snapshot,
      @Nullable Slice previous,
      Function<StoredObject, OpenObject> loaded,
      PatchStore patched) {
    List<Piece> pieces = snapshot.pieces();
    PatchStore paced =
        (piece, objects) -> {
          Garbage.OF_THIS_PROCESS.awaitRoom();
          return patched.keep(piece, objects);
        };
    Slice slice =
        engine.slice(snapshot.spec(), snapshot.id().shards(), pieces, loaded, previous, paced);
    var waste = new ArrayList<ReplicaReport.Waste>();
    for (Piece piece : pieces) {
      int hidden = slice.hiddenRows(piece.id());
      if (hidden > 0) {
        waste.add(new ReplicaReport.Waste(piece.id(), hidden, slice.hiddenBytes(piece)));
      }
    }
    return new Opened<>(
        new View.InProcess(slice),
        waste,
        slice.liveRows().counts(snapshot.id().shards()),
        slice.liveRows().patched().stream().map(PatchedSegment::piece).toList());
  }

  /** A slice owns nothing. */
  @Override
  public void close(View view) {}

  @Override
  public void free(StoredObject object, Held held) throws IOException {
    memory.free(object, held);
  }

  /** Waits for the opens that are running, which read loaded objects, and drops the rest. */
  @Override
  public void close() {
    for (ExecutorService lane : List.of(small, edited, large)) {
      lane.shutdownNow();
      lane.close();
    }
  }
}
