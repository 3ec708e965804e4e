package dev.tidemark.node.load;

import dev.tidemark.core.keeper.Append;
import dev.tidemark.core.keeper.Opened;
import dev.tidemark.core.keeper.PinnedSnapshot;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.PatchStore;
import dev.tidemark.engine.process.SupervisedEngine.Mender;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.StoredObject;
import dev.tidemark.node.load.ObjectMemory.Held;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a node asks an engine to hold, whether that is the built-in one or another process. The node
 * keeps the counts: it frees no object that an open view has, and closes no view under a search.
 * Searching and merging are in {@code EngineSearch}.
 */
public sealed interface ServingEngine extends Closeable permits BuiltInEngine, ProcessEngine {
  /**
   * Copies a file into memory, and returns once it is loaded. It throws if the copy is not the
   * object.
   *
   * @param refetch makes the file whole, for a copy that has to be made again
   */
  Held load(CollectionSpec spec, StoredObject object, Path file, Mender refetch) throws IOException;

  /**
   * Joins loaded objects.
   *
   * @param base an earlier view of the same replica to build on, which may be closed
   * @param patched takes the segments that it builds from patches and tail entries
   */
  CompletableFuture<Opened<View>> open(
      PinnedSnapshot<View> snapshot,
      @Nullable View base,
      Function<StoredObject, OpenObject> loaded,
      PatchStore patched);

  /**
   * Gives the buffer that has the entries.
   *
   * @param mayInline whether the caller's thread may do quick work itself
   */
  default CompletableFuture<View> append(Append<View> append, boolean mayInline) {
    throw new UnsupportedOperationException("an opaque collection has no tail");
  }

  void close(View view);

  /** Returns once the memory is gone. If it throws, the call may be repeated. */
  void free(StoredObject object, Held held) throws IOException;
}
