package dev.tidemark.coordinator.log;

import dev.tidemark.coordinator.log.files.SnapshotFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's thread for one follower. It finds where their logs agree and brings the follower up
 * to date, one request at a time, and then leaves it to an {@link EntryStream}. It differs from
 * Ratis's own appenders in three ways: it believes a follower that says it has lost entries, it
 * cannot miss a wake-up, and it never dies of an error, since Ratis would restart it as a follower
 * that has yet to join.
 *
 * <p>It must never wait for the server's lock. A leader that steps down holds that lock while it
 * waits, for up to 5 s, for this thread to end.
 */
final class Appender extends LogAppenderBase {
  private static final Logger LOG = LoggerFactory.getLogger(Appender.class);
  private static final long RETRY_MS = 50;
  private static final long KEEP_ALIVE_MS = RatisSettings.ELECTION_MIN_MS / 2;

  private final Transport transport;
  private final ReplicaMachine machine;
  private final Semaphore news = new Semaphore(0);
  private final long startedNanos = System.nanoTime();
  private boolean failing;
  private boolean entriesUnreadable;
  private volatile boolean followsLog = true;
  private volatile @Nullable EntryStream stream;

  Appender(
      RaftServer.Division server, LeaderState leader, FollowerInfo follower, Transport transport) {
    super(server, leader, follower);
    this.transport = transport;
    machine = (ReplicaMachine) server.getStateMachine();
  }

  @Override
  public void run() throws InterruptedException {
    machine.setLagging(this, true);
    try {
      replicate();
    } finally {
      machine.setLagging(this, false);
    }
  }

  private void replicate() throws InterruptedException {
    while (isRunning()) {
      news.drainPermits();
      if (!shouldSendAppendEntries()) {
        var _ = news.tryAcquire(getHeartbeatWaitTimeMs(), TimeUnit.MILLISECONDS);
        continue;
      }
      try {
        boolean present = transport.isPresent(getFollowerId());
        boolean needsSnapshot = entriesUnreadable || shouldInstallSnapshot() != null;
        followsLog = present && !needsSnapshot && (!failing || mayBeAtItsGate());
        if (!present) {
          var _ = transport.append(bareHeartbeat());
          Thread.sleep(KEEP_ALIVE_MS);
        } else if (needsSnapshot && (machine.isRenewing() || !transport.maySendSnapshot())) {
          keepAlive();
          Thread.sleep(RETRY_MS);
        } else if (needsSnapshot) {
          installLatest();
        } else if (append()) {
          failing = false;
          followsLog = true;
          streamIfUpToDate();
        }
        failing = false;
      } catch (IOException | RuntimeException e) {
        if (!failing && isRunning()) {
          LOG.info("Cannot replicate to {} for now: {}", getFollowerId(), e.toString());
        }
        failing = true;
        Thread.sleep(RETRY_MS);
      }
    }
  }

  @Override
  public void notifyLogAppender() {
    EntryStream open = stream;
    if (open != null) {
      open.wake();
    } else {
      news.release();
    }
  }

  /** Whether, for all that is known, the follower can catch up without a snapshot. */
  boolean followsLog() {
    return followsLog;
  }

  /**
   * At the first start with digests, two members can elect a leader before the third has passed its
   * gate. That one may be the only witness against the leader ({@code DivergenceTest}).
   */
  private boolean mayBeAtItsGate() {
    return machine.digests().latest() == AppliedDigests.NONE
        && System.nanoTime() - startedNanos
            < TimeUnit.MILLISECONDS.toNanos(Transport.WRITE_TIMEOUT_MS);
  }

  /** A stream that has yet to begin does so with a heartbeat. */
  void announceCommit() {
    EntryStream open = stream;
    if (open != null) {
      transport.loop().execute(open::heartbeat);
    }
  }

  private void streamIfUpToDate() throws IOException {
    long next = getFollower().getNextIndex();
    TermIndex confirmed = getPrevious(next);
    if (confirmed != null
        && confirmed.getIndex() == getFollower().getMatchIndex()
        && getRaftLog().getNextIndex() - next <= EntryStream.MAX_ENTRIES_OUT / 8) {
      var open = new EntryStream(this, transport, confirmed);
      stream = open;
      machine.setLagging(this, false);
      try {
        open.run();
      } finally {
        machine.setLagging(this, true);
        stream = null;
      }
    }
  }

  /** The follower has synced the log up to {@code index}. */
  void confirmed(long index) {
    getFollower().updateNextIndex(index + 1);
    // The slower follower's word wakes no thread for an entry that is committed already. But
    // Ratis also waits for that word to tell an heir to stand (HandOverTest).
    if (getFollower().updateMatchIndex(index)
        && (index > getRaftLog().getLastCommittedIndex() || transport.isHandingOver())) {
      getLeaderState().onFollowerSuccessAppendEntries(getFollower());
    }
  }

  /**
   * Says whether the follower took entries. Only then may a stream begin, so that each begins later
   * than the last. A follower that answers heartbeats can still refuse the entries, and would
   * refuse stream after stream ({@code ReplicatedLogTest}, {@code
   * aFollowerWhoseConfirmationsWereLostGetsLaterEntries}).
   */
  private boolean append() throws IOException, InterruptedException {
    AppendEntriesRequestProto request = nextRequest();
    if (request == null || !transport.isPresent(getFollowerId())) {
      return false;
    }
    if (!request.hasPreviousLog()) {
      // Ratis takes "no previous entry" for entry 0, and so would commit one entry that it has not
      // compared. A follower with a deposed leader's entry there could then never replace it.
      request = request.toBuilder().setLeaderCommit(RaftLog.INVALID_LOG_INDEX).build();
    }
    FollowerInfo follower = getFollower();
    int count = request.getEntriesCount();
    resetHeartbeatTrigger();
    follower.updateLastRpcSendTime(count == 0);
    var reply = AppendEntriesReplyProto.parseFrom(keepAliveUntil(transport.append(request)));
    follower.updateLastRpcResponseTime();
    switch (reply.getResult()) {
      case SUCCESS -> {
        if (count > 0) {
          confirmed(request.getEntries(count - 1).getIndex());
        }
      }
      case INCONSISTENCY -> {
        if (reply.getNextIndex() <= follower.getMatchIndex()) {
          LOG.warn("{} has lost log entries that it had confirmed", getFollowerId());
          // This is the only way to lower the match index.
          follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
        follower.setNextIndex(reply.getNextIndex());
      }
      case NOT_LEADER -> refusedAsLeader(reply.getTerm());
      case UNRECOGNIZED -> throw new IOException("unknown reply");
    }
    return count > 0 && reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS;
  }

  /** Ratis's own way to fill a request throws for ever once it has failed to read an entry. */
  private @Nullable AppendEntriesRequestProto nextRequest() throws IOException {
    if (getHeartbeatWaitTimeMs() <= 0) {
      return newAppendEntriesRequest(CallId.getAndIncrement(), true);
    }
    long next = getFollower().getNextIndex();
    TermIndex previous = getPrevious(next);
    if (previous == null && next > RaftLog.LEAST_VALID_LOG_INDEX) {
      return null; // It has just been trimmed.
    }
    var entries = new ArrayList<LogEntryProto>();
    for (long bytes = 0; bytes < Parts.MAX_BYTES && next < getRaftLog().getNextIndex(); next++) {
      entries.add(read(next));
      bytes += entries.getLast().getSerializedSize();
    }
    return getLeaderState()
        .newAppendEntriesRequestProto(getFollower(), entries, previous, CallId.getAndIncrement());
  }

  private LogEntryProto read(long index) throws IOException {
    try {
      return Optional.ofNullable(getRaftLog().get(index))
          .orElseThrow(() -> new IOException("entry " + index + " has left the log"));
    } catch (RaftLogIOException e) {
      if (isRunning() && getRaftLog().getTermIndex(index) != null) {
        machine.cannotRead("entry " + index + " of its log", index);
        entriesUnreadable = true;
      }
      throw e;
    }
  }

  /** Waits for a reply, with heartbeats so that a slow disk does not pass for a lost follower. */
  private <T> T keepAliveUntil(CompletableFuture<T> reply)
      throws IOException, InterruptedException {
    while (!reply.isDone()) {
      try {
        return reply.get(KEEP_ALIVE_MS, TimeUnit.MILLISECONDS);
      } catch (ExecutionException _) {
        break;
      } catch (TimeoutException _) {
        keepAlive();
      }
    }
    return Transport.await(reply);
  }

  private void keepAlive() {
    var _ = transport.append(bareHeartbeat()).thenRun(getFollower()::updateLastRpcResponseTime);
  }

  AppendEntriesRequestProto bareHeartbeat() {
    return getLeaderState()
        .newAppendEntriesRequestProto(getFollower(), List.of(), null, CallId.getAndIncrement())
        .toBuilder()
        .clearCommitInfos()
        .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
        .build();
  }

  private void verify(SnapshotInfo snapshot) throws IOException, InterruptedException {
    Path file = snapshot.getFiles().getLast().getPath();
    Supplier<Boolean> isSound =
        () -> {
          try {
            return SnapshotFile.isSound(file);
          } catch (IOException _) {
            return false;
          }
        };
    if (!keepAliveUntil(CompletableFuture.supplyAsync(isSound, Thread::startVirtualThread))) {
      if (snapshot.equals(machine.getLatestSnapshot())) {
        machine.cannotRead("its snapshot", RaftLog.INVALID_LOG_INDEX);
      }
      throw new IOException(file + " is damaged or gone");
    }
  }

  private void installLatest() throws IOException, InterruptedException {
    SnapshotStore.Stored snapshot = machine.getStateMachineStorage().lend();
    try {
      install(snapshot.info());
    } finally {
      machine.getStateMachineStorage().returned(snapshot);
    }
  }

  private void install(SnapshotInfo snapshot) throws IOException, InterruptedException {
    verify(snapshot);
    Iterator<InstallSnapshotRequestProto> chunks =
        newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot).iterator();
    while (chunks.hasNext()) {
      // Making a chunk takes the server's lock, so another thread does it.
      InstallSnapshotRequestProto chunk =
          Transport.await(CompletableFuture.supplyAsync(chunks::next, Thread::startVirtualThread));
      getFollower().updateLastRpcSendTime(false);
      var reply = InstallSnapshotReplyProto.parseFrom(keepAliveUntil(transport.install(chunk)));
      getFollower().updateLastRpcResponseTime();
      switch (reply.getResult()) {
        case SUCCESS, ALREADY_INSTALLED -> {}
        case NOT_LEADER -> refusedAsLeader(reply.getTerm());
        default -> throw new IOException("the snapshot was refused: " + reply.getResult());
      }
    }
    getFollower().setSnapshotIndex(snapshot.getIndex());
    entriesUnreadable = false;
    LOG.info("Sent {} the snapshot at {}", getFollowerId(), snapshot.getTermIndex());
  }

  private void refusedAsLeader(long followerTerm) throws IOException {
    getLeaderState().onFollowerTerm(getFollower(), followerTerm);
    throw new IOException("it is in term " + followerTerm);
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }
}
