package dev.tidemark.node.load;

import dev.tidemark.engine.Engine;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.model.StoredObject;
import java.io.EOFException;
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
 * Holds the bytes that the built-in engine searches, in memory that no file backs. The engine
 * checks them there, so no disk can change an answer afterwards ({@code DamagedFilesTest}).
 *
 * <p>A small object lives on the heap, and a large one in pages of its own. Both are scarce long
 * before the budget is. The kernel allows a process 65,530 mappings and the JVM dies at its next
 * one, and a large heap means long pauses. So what either has no room for goes to the C allocator.
 * See {@code ObjectMemoryTest}.
 */
final class ObjectMemory {
  enum Home {
    HEAP,
    /** An anonymous mapping. */
    PAGES,
    /** The C allocator's. */
    NATIVE,
    /** Another process has it. */
    ENGINE
  }

  /**
   * An open object.
   *
   * @param bytes null if another process has them
   * @param arena owns them if they are outside the heap
   */
  record Held(OpenObject open, Home home, @Nullable ByteBuffer bytes, @Nullable Arena arena) {}

  private interface Filler {
    void fill(ByteBuffer copy) throws IOException;
  }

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
        Linux.IS_HERE && Files.exists(MAX_MAP_COUNT)
            ? Integer.parseInt(Files.readAllLines(MAX_MAP_COUNT).getFirst())
            : 0;
    long heap = Math.min(MAX_HEAP_BYTES, Runtime.getRuntime().maxMemory() / 4);
    return new ObjectMemory(engine, (int) heap, kernels / 4 * 3);
  }

  /** Opens bytes that nobody changes any more. */
  Held open(StoredObject object, byte[] bytes) throws IOException {
    if (!object.isSmall() || !heapBytes.tryAcquire(bytes.length)) {
      return openCopy(object, bytes.length, copy -> copy.put(bytes));
    }
    try {
      return new Held(
          engine.open(ByteBuffer.wrap(bytes), object), Home.HEAP, ByteBuffer.wrap(bytes), null);
    } catch (IOException | RuntimeException | Error e) {
      heapBytes.release(bytes.length);
      throw e;
    }
  }

  /** Reads the file once, and needs it no further. */
  Held open(StoredObject object, Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return openCopy(
          object,
          object.length(),
          copy -> {
            while (copy.hasRemaining()) {
              if (channel.read(copy) < 0) {
                throw new EOFException(file + " is cut short");
              }
            }
          });
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // Freeing the object closes the arena.
  private Held openCopy(StoredObject object, long length, Filler filler) throws IOException {
    Home home = !object.isSmall() && mappings.tryAcquire() ? Home.PAGES : Home.NATIVE;
    Arena arena = Arena.ofShared();
    try {
      MemorySegment copy =
          home == Home.PAGES
              ? Linux.mapAnonymous(length, arena)
              : arena.allocate(length, Long.BYTES);
      filler.fill(copy.asByteBuffer());
      if (home == Home.PAGES) {
        Linux.makeReadOnly(copy);
      }
      MemorySegment bytes = copy.asReadOnly();
      return new Held(engine.open(bytes.asByteBuffer(), object), home, bytes.asByteBuffer(), arena);
    } catch (IOException | RuntimeException | Error e) {
      release(arena, home);
      throw e;
    }
  }

  /** If it throws, the memory is still held and the call may be repeated. */
  void free(StoredObject object, Held held) throws IOException {
    held.open().close();
    if (held.arena() == null) {
      heapBytes.release((int) object.length());
    } else {
      release(held.arena(), held.home());
    }
  }

  private void release(Arena arena, Home home) {
    arena.close();
    if (home == Home.PAGES) {
      mappings.release();
    }
  }
}
