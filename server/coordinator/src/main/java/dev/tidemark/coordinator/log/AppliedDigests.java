package dev.tidemark.coordinator.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * A digest of all that a member has applied, as of each recent entry. It chains each entry's place,
 * bytes and outcome, and at each new term a summary of the replica. Members with one history have
 * one digest at each index, which the {@link Auditor} checks.
 *
 * <p>The chain begins at an entry of its own, from the replica's summary. It cannot begin at entry
 * 0, as the snapshots of release 0.4.0 have no digest, and each member's is at another index.
 */
final class AppliedDigests {
  /** The digest before the chain has begun. */
  static final long NONE = 0;

  /** Several seconds of the busiest log. */
  private static final int KEPT = 1 << 16;

  private record Waiter(long index, CompletableFuture<Long> digest) {}

  private final long[] recent = new long[KEPT];
  private final List<Waiter> waiters = new ArrayList<>();
  private long first = RaftLog.INVALID_LOG_INDEX;
  private long last = RaftLog.INVALID_LOG_INDEX;

  synchronized long lastIndex() {
    return last;
  }

  synchronized long latest() {
    return recent[slot(last)];
  }

  /** Goes on from a snapshot. */
  synchronized void restore(long index, long digest) {
    first = index;
    put(index, digest);
  }

  synchronized void applied(long term, long index, ByteString entry, boolean accepted) {
    put(index, latest() == NONE ? NONE : chain(term, index, accepted ? 1 : 0, entry));
  }

  /** For an entry that changes nothing in the replica, of which the first of each term is one. */
  synchronized void summarize(long term, long index, boolean begins, LongSupplier summary) {
    boolean chained = begins || latest() != NONE;
    put(index, chained ? chain(term, index, summary.getAsLong(), ByteString.EMPTY) : NONE);
  }

  private long chain(long term, long index, long outcome, ByteString entry) {
    var checksum = new CRC32C();
    var head = ByteBuffer.allocate(4 * Long.BYTES);
    checksum.update(head.putLong(latest()).putLong(term).putLong(index).putLong(outcome).flip());
    entry.asReadOnlyByteBufferList().forEach(checksum::update);
    return checksum.getValue() + 1;
  }

  private void put(long index, long digest) {
    last = index;
    recent[slot(index)] = digest;
    waiters.removeIf(this::answer);
  }

  /** Completes once the entry is applied, or fails if that was too long ago. Give it a timeout. */
  synchronized CompletableFuture<Long> at(long index) {
    var waiter = new Waiter(index, new CompletableFuture<>());
    waiters.add(waiter);
    waiters.removeIf(this::answer);
    return waiter.digest();
  }

  private boolean answer(Waiter waiter) {
    if (waiter.index() < Math.max(first, last - KEPT + 1)) {
      waiter.digest().completeExceptionally(new IOException("that digest is no longer kept"));
    } else if (waiter.index() <= last) {
      waiter.digest().complete(recent[slot(waiter.index())]);
    }
    return waiter.digest().isDone();
  }

  private static int slot(long index) {
    return Math.floorMod(index, KEPT);
  }
}
