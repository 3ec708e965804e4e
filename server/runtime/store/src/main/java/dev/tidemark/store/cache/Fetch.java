package dev.tidemark.store.cache;

import dev.tidemark.store.Interruptible;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.ObjectTransfer;
import dev.tidemark.store.Source;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a transfer from the store, or from a peer while the store fails or is slower. It reads
 * from one source at a time, and each goes on where the last stopped. Bytes that are delivered
 * meanwhile count too.
 *
 * <p>The store goes first because peers are serving searches, and have no new object yet. If it has
 * lost the object no peer is asked, since reporting the loss is what gets the object put back.
 */
final class Fetch {
  private static final Logger LOG = LoggerFactory.getLogger(Fetch.class);

  /** How often a source's speed is looked at. A silent load is given up after four times that. */
  private static final long LOOK_MS = 500;

  /** The store is slow if the rest would take it longer than this. */
  private static final long SLOW_MS = 2_000;

  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("fetch-", 1).factory());

  private final ObjectTransfer transfer;
  private final ObjectStore store;
  private final Peers peers;
  private double storeBytesPerMs;

  Fetch(ObjectTransfer transfer, ObjectStore store, Peers peers) {
    this.transfer = transfer;
    this.store = store;
    this.peers = peers;
  }

  void run() throws IOException {
    if (store.trouble().isPresent()) {
      readFrom(findPeer());
    }
    while (!transfer.isWhole()) {
      readFrom(readFromStore());
    }
  }

  /** Reads until the transfer is whole, or there is a peer to try instead. */
  private Optional<Source> readFromStore() throws IOException {
    try (var reading = new Reading(() -> store.complete(transfer))) {
      while (reading.goesOn()) {
        storeBytesPerMs = reading.bytesPerMs();
        if (transfer.missingBytes() > storeBytesPerMs * SLOW_MS) {
          Optional<Source> peer = findPeer();
          if (peer.isPresent()) {
            return peer;
          }
        }
      }
      return Optional.empty();
    } catch (IOException e) {
      if (e instanceof LostObjectException || Thread.currentThread().isInterrupted()) {
        throw e;
      }
      storeBytesPerMs = 0;
      Optional<Source> peer = findPeer();
      if (peer.isEmpty() && !transfer.isWhole()) {
        throw e;
      }
      return peer;
    }
  }

  /** Reads until the transfer is whole, or the peer fails or is slower than the store was. */
  private void readFrom(Optional<Source> peer) throws IOException {
    if (peer.isEmpty()) {
      return;
    }
    try (var reading = new Reading(() -> transfer.completeFrom(peer.get()))) {
      while (reading.goesOn() && reading.bytesPerMs() >= storeBytesPerMs) {}
    } catch (IOException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      LOG.debug("A read from {} failed: {}", peer.get(), e.toString());
    }
  }

  private Optional<Source> findPeer() throws IOException {
    if (transfer.isWhole()) {
      return Optional.empty();
    }
    CompletableFuture<Optional<Source>> peer = peers.next();
    Interruptible.await(CompletableFuture.anyOf(peer, transfer.whenWhole()));
    return peer.getNow(Optional.empty());
  }

  private interface Read {
    void run() throws IOException;
  }

  /** A source at work on another thread. Closing it interrupts that. */
  private final class Reading implements AutoCloseable {
    private final CountDownLatch ended = new CountDownLatch(1);
    private final Future<?> task;
    private long seenBytes = transfer.bytes();
    private long seenAtNanos = System.nanoTime();

    Reading(Read read) {
      var _ = transfer.whenWhole().thenRun(ended::countDown);
      task =
          THREADS.submit(
              () -> {
                try {
                  read.run();
                  return true;
                } finally {
                  ended.countDown();
                }
              });
    }

    /** Waits for the next look. False once the transfer is whole. It throws if the source fails. */
    boolean goesOn() throws IOException {
      try {
        if (ended.await(LOOK_MS, TimeUnit.MILLISECONDS) && !transfer.isWhole()) {
          Interruptible.await(task);
        }
      } catch (InterruptedException e) {
        throw Interruptible.interrupted(e);
      }
      return !transfer.isWhole();
    }

    /** Its speed since this was last asked. */
    double bytesPerMs() {
      long bytes = transfer.bytes() - seenBytes;
      long nanos = System.nanoTime() - seenAtNanos;
      seenBytes += bytes;
      seenAtNanos += nanos;
      return Math.max(0, bytes) * 1e6 / nanos;
    }

    @Override
    public void close() {
      task.cancel(true);
    }
  }
}
