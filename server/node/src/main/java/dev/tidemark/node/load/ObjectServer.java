package dev.tidemark.node.load;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.cache.ObjectCache;
import dev.tidemark.wire.Codec;
import dev.tidemark.wire.Delivery;
import dev.tidemark.wire.Method;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets other nodes read this one's objects while their store is slow or down. It takes no hold and
 * verifies nothing: the reader does, and goes elsewhere if the object is bad or is freed midway.
 */
public final class ObjectServer implements AutoCloseable {
  public static final Method<Chunk, byte[]> READ =
      new Method<>(61, Codec.of(Chunk.class), Codec.BYTES);

  static final int MAX_CHUNK_BYTES = Delivery.MAX_BYTES;

  /** Few, so that searches keep the cores. */
  private static final int THREADS = 2;

  private static final int MAX_WAITING = 1_024;

  /** Some bytes of an object. */
  public record Chunk(StoredObject object, long offset, int length) {}

  private final ObjectCache cache;
  private final Function<StoredObject, @Nullable ByteBuffer> inMemory;
  private final Semaphore places = new Semaphore(MAX_WAITING);
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          THREADS, Thread.ofPlatform().daemon().name("serve-object-", 0).factory());

  /** {@code inMemory} gives the bytes of a resident object, which need not have a sound file. */
  ObjectServer(ObjectCache cache, Function<StoredObject, @Nullable ByteBuffer> inMemory) {
    this.cache = cache;
    this.inMemory = inMemory;
  }

  public CompletableFuture<byte[]> serve(Chunk chunk) {
    if (chunk.length() < 1
        || chunk.length() > MAX_CHUNK_BYTES
        || chunk.offset() < 0
        || chunk.offset() > chunk.object().length() - chunk.length()) {
      throw new TidemarkException(ErrorCode.BAD_REQUEST, "that is no chunk of " + chunk.object());
    }
    if (!places.tryAcquire()) {
      throw new TidemarkException(ErrorCode.OVERLOADED, "too many nodes read from this one");
    }
    return CompletableFuture.supplyAsync(() -> read(chunk), threads)
        .whenComplete((_, _) -> places.release());
  }

  private byte[] read(Chunk chunk) {
    byte[] bytes = new byte[chunk.length()];
    try {
      ByteBuffer resident = inMemory.apply(chunk.object());
      if (resident != null) {
        resident.get((int) chunk.offset(), bytes);
        return bytes;
      }
      try (var file = new RandomAccessFile(cache.fileOf(chunk.object()).toFile(), "r")) {
        file.seek(chunk.offset());
        file.readFully(bytes);
        return bytes;
      }
    } catch (IOException | IllegalStateException e) { // Or it was freed meanwhile.
      throw new TidemarkException(ErrorCode.NOT_FOUND, "this node lacks " + chunk.object().id(), e);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }
}
