package dev.tidemark.coordinator.log;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.group.Attendance;
import dev.tidemark.coordinator.log.files.AppliedMark;
import dev.tidemark.coordinator.log.files.RatisFolder;
import dev.tidemark.coordinator.log.files.SnapshotFile;
import dev.tidemark.wire.DurableFiles;
import dev.tidemark.wire.Faults;
import java.io.IOException;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;

/** A {@link Replica} as the state machine that Ratis drives. */
final class ReplicaMachine extends BaseStateMachine {
  static final Message ACCEPTED = Message.valueOf("accepted");

  /** Entries carry rows, so their number alone bounds neither the disk nor the time to restart. */
  static final long MAX_LOG_BYTES = 64 << 20;

  private final Replica replica;
  private final RatisFolder folder;
  private final AppliedMark mark;
  private final Snapshots snapshots;
  private final int snapshotEvery;
  private final Faults faults;
  private final ReplicatedLog.Listener listener;
  private final Parts parts = new Parts();
  private long bytesSinceSnapshot;
  private volatile boolean paused;
  private volatile Attendance attendance = Attendance.EVERYONE;

  ReplicaMachine(
      Replica replica,
      RatisFolder folder,
      AppliedMark mark,
      Path snapshotDraft,
      int snapshotEvery,
      Faults faults,
      ReplicatedLog.Listener listener) {
    this.replica = replica;
    this.folder = folder;
    this.mark = mark;
    this.snapshots = new Snapshots(snapshotDraft);
    this.snapshotEvery = snapshotEvery;
    this.faults = faults;
    this.listener = listener;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    snapshots.init(storage);
    loadSnapshot();
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    boolean accepted;
    try {
      accepted = apply(entry);
    } catch (RuntimeException e) {
      listener.failed(new IOException("could not apply log entry " + entry.getIndex(), e));
      throw e;
    }
    mark.raiseTo(entry.getIndex());
    bytesSinceSnapshot += entry.getSerializedSize();
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(accepted ? ACCEPTED : Message.EMPTY);
  }

  private boolean apply(LogEntryProto entry) {
    ByteString part = entry.getStateMachineLogEntry().getLogData();
    Optional<Attendance> changed = Parts.attendance(part);
    if (changed.isPresent()) {
      attendance = changed.get();
      return true;
    }
    return parts.join(entry.getTerm(), part).map(replica::apply).orElse(false);
  }

  /** As committed. It is at least as new as an {@link #appliedIndex} that was read before it. */
  Attendance attendance() {
    return attendance;
  }

  long appliedIndex() {
    TermIndex applied = getLastAppliedTermIndex();
    return applied == null ? RaftLog.INVALID_LOG_INDEX : applied.getIndex();
  }

  /**
   * Ratis calls this on the apply thread after nearly every entry. So one call starts a snapshot,
   * and a later one reports it, which lets Ratis trim the log.
   */
  @Override
  public long takeSnapshot() {
    SingleFileSnapshotInfo latest = snapshots.getLatestSnapshot();
    long entries =
        appliedIndex() - (latest == null ? RaftLog.INVALID_LOG_INDEX : latest.getIndex());
    // Waiting until the log outweighs the snapshot keeps the cost in step with the rate of change.
    if (!snapshots.isDrafting()
        && !parts.midEntry()
        && (entries >= snapshotEvery || bytesSinceSnapshot >= MAX_LOG_BYTES)
        && bytesSinceSnapshot >= snapshots.latestBytes()) {
      bytesSinceSnapshot = 0;
      var _ =
          snapshots
              .draft(getLastAppliedTermIndex(), capture())
              .exceptionally(
                  e -> {
                    listener.failed(new IOException("could not write a snapshot", e));
                    return null;
                  });
    }
    try {
      return snapshots.publish().map(TermIndex::getIndex).orElse(RaftLog.INVALID_LOG_INDEX);
    } catch (IOException e) {
      listener.failed(new IOException("could not save a snapshot", e));
      return RaftLog.INVALID_LOG_INDEX;
    }
  }

  /** A snapshot is the attendance and then the replica's state. */
  private DurableFiles.Writer capture() {
    Attendance present = attendance;
    DurableFiles.Writer state = replica.capture();
    return out -> {
      Format.writePreface(present, out);
      state.writeTo(out);
    };
  }

  /** Ratis calls this before each sync of the log, which makes it the place for fault hooks. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    long started = System.nanoTime();
    while (System.nanoTime() - started < faults.knob("log_sync_ms") * 1e6
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(1_000_000);
    }
    try {
      folder.syncNewNames();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Ratis is about to install the leader's snapshot. */
  @Override
  public void pause() {
    paused = true;
    try {
      snapshots.beforeInstall();
    } catch (IOException e) {
      listener.failed(new IOException("could not save the leader's snapshot", e));
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void reinitialize() throws IOException {
    snapshots.afterInstall();
    loadSnapshot();
    paused = false;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  boolean isInstalling() {
    return paused;
  }

  private void loadSnapshot() throws IOException {
    SingleFileSnapshotInfo snapshot = snapshots.getLatestSnapshot();
    if (snapshot == null) {
      return;
    }
    Path file = snapshot.getFile().getPath();
    try (var in = new PushbackInputStream(Files.newInputStream(file))) {
      Attendance stored =
          SnapshotFile.hasPreface(in)
              ? Format.unpack(Format.preface(in), Attendance.class)
              : Attendance.EVERYONE;
      replica.restore(in);
      attendance = stored;
    } catch (IOException e) {
      throw new IOException("could not read the snapshot " + file + ": " + e.getMessage(), e);
    }
    parts.clear();
    bytesSinceSnapshot = 0;
    mark.raiseTo(snapshot.getIndex());
    setLastAppliedTermIndex(snapshot.getTermIndex());
  }

  @Override
  public Snapshots getStateMachineStorage() {
    return snapshots;
  }

  @Override
  public void notifyLeaderReady() {
    listener.leadershipChanged();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    listener.leadershipChanged();
  }

  /** Left to itself, Ratis would stay up with a log that takes no more writes. */
  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    listener.failed(new IOException("could not write the log: " + cause.getMessage(), cause));
  }

  @Override
  public void close() {
    snapshots.awaitDraft();
  }
}
