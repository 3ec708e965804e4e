package dev.tidemark.node.load;

import dev.tidemark.engine.Engine;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Decides where an object's bytes live: a small one on the heap, and a large one in a mapped file.
 *
 * <p>Both are scarce long before the budget is. The kernel allows a process 65,530 mappings and the
 * JVM dies at its next one, and a large heap means long pauses. So what either has no room for is
 * copied to native memory. See {@code ObjectMemoryTest}.
 */
final class ObjectMemory {
  enum Home {
    HEAP,
    MAPPED,
    NATIVE,
    /** Another process has it. */
    ENGINE
  }

  /**
   * An open object.
   *
   * @param bytes null if they are mapped
   * @param arena owns them if they are native
   */
  record Held(OpenObject open, Home home, @Nullable ByteBuffer bytes, @Nullable Arena arena) {}

  private static final int MAX_HEAP_BYTES = 256 << 20;
  private static final Path MAX_MAP_COUNT = Path.of("/proc/sys/vm/max_map_count");

  private final Engine engine;
  private final Semaphore heapBytes;
  private final Semaphore mappings;

  ObjectMemory(Engine engine, int heapBytes, int mappings) {
    this.engine = engine;
    this.heapBytes = new Semaphore(heapBytes);
    this.mappings = new Semaphore(mappings);
  }

  /** Leaves a quarter of the mappings to the JVM's threads, code and allocator. */
  static ObjectMemory ofThisProcess(Engine engine) throws IOException {
    int kernels =
        Files.exists(MAX_MAP_COUNT)
            ? Integer.parseInt(Files.readAllLines(MAX_MAP_COUNT).getFirst())
            : Integer.MAX_VALUE;
    long heap = Math.min(MAX_HEAP_BYTES, Runtime.getRuntime().maxMemory() / 4);
    return new ObjectMemory(engine, (int) heap, kernels / 4 * 3);
  }

  /** Opens bytes that nobody changes any more. */
  Held open(StoredObject object, byte[] bytes) throws IOException {
    if (!heapBytes.tryAcquire(bytes.length)) {
      return openCopy(object, MemorySegment.ofArray(bytes));
    }
    try {
      return new Held(
          engine.open(ByteBuffer.wrap(bytes), object), Home.HEAP, ByteBuffer.wrap(bytes), null);
    } catch (IOException | RuntimeException | Error e) {
      heapBytes.release(bytes.length);
      throw e;
    }
  }

  Held open(StoredObject object, Path file) throws IOException {
    return open(object, file, false);
  }

  /** A file that has been {@code checked} already is not read through again. */
  Held open(StoredObject object, Path file, boolean checked) throws IOException {
    if (!mappings.tryAcquire()) {
      try (Arena brief = Arena.ofConfined();
          FileChannel channel = FileChannel.open(file)) {
        return openCopy(
            object, channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), brief));
      }
    }
    try {
      return new Held(
          checked ? engine.reopen(file, object) : engine.open(file, object),
          Home.MAPPED,
          null,
          null);
    } catch (IOException | RuntimeException | Error e) {
      mappings.release();
      throw e;
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // Freeing the object closes the arena.
  private Held openCopy(StoredObject object, MemorySegment bytes) throws IOException {
    Arena arena = Arena.ofShared();
    try {
      MemorySegment copy = arena.allocate(bytes.byteSize(), Long.BYTES).copyFrom(bytes);
      return new Held(
          engine.open(copy.asByteBuffer(), object), Home.NATIVE, copy.asByteBuffer(), arena);
    } catch (IOException | RuntimeException | Error e) {
      arena.close();
      throw e;
    }
  }

  /** If it throws, the memory is still held and the call may be repeated. */
  void free(StoredObject object, Held held) throws IOException {
    held.open().close();
    if (held.arena() != null) {
      held.arena().close();
    } else if (held.home() == Home.HEAP) {
      heapBytes.release((int) object.length());
    } else {
      mappings.release();
    }
  }
}
