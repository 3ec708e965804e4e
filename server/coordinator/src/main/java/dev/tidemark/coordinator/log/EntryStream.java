package dev.tidemark.coordinator.log;

import dev.tidemark.wire.Periodic;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * Sends entries to a follower that is up to date, from an event loop, without waiting for replies.
 * It knows only this happy path. At any refusal, loss or backlog it ends, and the {@link Appender}
 * takes over from the last entry that was confirmed.
 *
 * <p>Only heartbeats say what is committed, so a follower applies entries many at a time.
 */
final class EntryStream {
  private static final long HEARTBEAT_MS = RatisSettings.ELECTION_MIN_MS * 2 / 5;
  static final int MAX_ENTRIES_OUT = 512;
  private static final long MAX_BYTES_OUT = 4L * Parts.MAX_BYTES;

  private final Appender appender;
  private final FollowerInfo follower;
  private final RaftLog log;
  private final Transport transport;
  private final ScheduledExecutorService loop;
  private final AppendEntriesRequestProto blank;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final AtomicBoolean due = new AtomicBoolean();

  // Written only on the loop.
  private volatile TermIndex lastSent;
  private long bytesOut;
  private Pacing.@Nullable Lane lane;
  private boolean gathering;

  EntryStream(Appender appender, Transport transport, TermIndex confirmed) {
    this.appender = appender;
    this.transport = transport;
    follower = appender.getFollower();
    log = appender.getRaftLog();
    loop = transport.loop();
    blank = appender.bareHeartbeat();
    lastSent = confirmed;
  }

  /** Returns when the stream has ended. */
  void run() throws IOException {
    Future<?> beating =
        Periodic.schedule(loop, this::heartbeat, 0, HEARTBEAT_MS, TimeUnit.MILLISECONDS);
    try {
      wake();
      Transport.await(ended);
    } finally {
      ended.complete(null);
      beating.cancel(false);
      loop.execute(() -> lane().close());
    }
  }

  private Pacing.Lane lane() {
    if (lane == null) {
      lane = transport.pacing().open(System.nanoTime());
    }
    return lane;
  }

  /** Any thread may say that the log may have grown. */
  void wake() {
    if (hasNews() && due.compareAndSet(false, true)) {
      loop.execute(this::sendOrGather);
    }
  }

  private boolean hasNews() {
    return !ended.isDone() && log.getNextIndex() > lastSent.getIndex() + 1;
  }

  private void sendOrGather() {
    due.set(false);
    long delayNanos = lane().delayNanos(System.nanoTime());
    if (delayNanos == 0) {
      sendEntries();
    } else if (!gathering) {
      gathering = true;
      Runnable gathered =
          () -> {
            gathering = false;
            sendOrGather();
          };
      var _ = loop.schedule(gathered, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /**
   * A stream with too many bytes out waits for replies. If it ended, the next would begin at the
   * same entry and end too, for ever (ReplicatedLogTest.aBurstOfLargeEntriesIsConfirmed).
   */
  private boolean isFull() {
    return bytesOut >= MAX_BYTES_OUT;
  }

  private void sendEntries() {
    try {
      while (hasNews() && !isFull()) {
        AppendEntriesRequestProto.Builder request = afterLastSent();
        long bytes = fill(request);
        bytesOut += bytes;
        // Judged after reading: a deposed leader's log changes only once its streams have ended.
        if (ended.isDone()
            || log.getNextIndex() - follower.getMatchIndex() > MAX_ENTRIES_OUT
            || !transport.isPresent(follower.getId())) {
          ended.complete(null);
        } else {
          lane().sent(System.nanoTime());
          send(request.build(), bytes);
        }
      }
    } catch (IOException | RuntimeException e) {
      ended.completeExceptionally(e);
    }
  }

  private long fill(AppendEntriesRequestProto.Builder request) throws IOException {
    long bytes = 0;
    while (bytes < Parts.MAX_BYTES && hasNews()) {
      LogEntryProto entry = log.get(lastSent.getIndex() + 1);
      if (entry == null) {
        throw new IOException("the next entry has left the log");
      }
      request.addEntries(entry);
      bytes += entry.getSerializedSize();
      lastSent = TermIndex.valueOf(entry);
    }
    return bytes;
  }

  void heartbeat() {
    if (!ended.isDone()) {
      long commit = Math.min(log.getLastCommittedIndex(), lastSent.getIndex());
      send(afterLastSent().setLeaderCommit(commit).build(), 0);
    }
  }

  private AppendEntriesRequestProto.Builder afterLastSent() {
    return blank.toBuilder().setPreviousLog(lastSent.toProto());
  }

  private void send(AppendEntriesRequestProto request, long bytes) {
    var _ =
        transport.append(request).whenComplete((reply, failure) -> replied(reply, failure, bytes));
  }

  private void replied(byte[] bytes, @Nullable Throwable failure, long sentBytes) {
    boolean wasFull = isFull();
    if (sentBytes > 0) {
      bytesOut -= sentBytes;
      lane().answered(System.nanoTime());
    }
    try {
      if (failure != null) {
        ended.completeExceptionally(failure);
      } else if (!ended.isDone()) {
        var reply = AppendEntriesReplyProto.parseFrom(bytes);
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
          follower.updateLastRpcResponseTime();
          appender.confirmed(reply.getMatchIndex());
          if (wasFull) {
            wake();
          }
        } else {
          ended.complete(null);
        }
      }
    } catch (IOException e) {
      ended.completeExceptionally(e);
    }
  }
}
