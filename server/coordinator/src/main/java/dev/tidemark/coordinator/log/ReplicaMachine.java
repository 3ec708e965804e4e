package dev.tidemark.coordinator.log;

import dev.tidemark.coordinator.disk.DataDirectory;
import dev.tidemark.coordinator.group.Attendance;
import dev.tidemark.coordinator.log.files.AppliedMark;
import dev.tidemark.coordinator.log.files.RatisFolder;
import dev.tidemark.coordinator.log.files.SnapshotFile;
import dev.tidemark.coordinator.log.files.SnapshotFile.Preface;
import dev.tidemark.coordinator.pages.PageIndex;
import dev.tidemark.wire.Faults;
import java.io.IOException;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;

/** A {@link ReplicatedState} as the state machine that Ratis drives. */
final class ReplicaMachine extends BaseStateMachine {
  static final Message ACCEPTED = Message.valueOf("accepted");

  /** Entries carry rows, so their number alone bounds neither the disk nor the time to restart. */
  static final long MAX_LOG_BYTES = 64 << 20;

  /** So few bytes of pages reach a follower in a moment. */
  private static final long PAGES_SENT_AT_ONCE = 8 << 20;

  private static final Preface NO_PREFACE =
      new Preface(Set.of(), Set.of(), AppliedDigests.NONE, true, PageIndex.EMPTY);

  private final ReplicatedState replica;
  private final RatisFolder folder;
  private final AppliedMark mark;
  private final SnapshotStore snapshots;
  private final int snapshotEvery;
  private final Faults faults;
  private final ReplicatedLog.Listener listener;
  private final Parts parts = new Parts();
  private final AppliedDigests digests = new AppliedDigests();
  private final AtomicLong installs = new AtomicLong();

  /** While it leads, those whose followers are not up to date. */
  private final Set<Appender> lagging = ConcurrentHashMap.newKeySet();

  private long bytesSinceSnapshot;

  /** Any other snapshot may take over the very page file that is bad. */
  private boolean draftedToRenew;

  private volatile boolean paused;
  private volatile boolean renewing;
  private volatile boolean inherited;
  private volatile Optional<String> unreadable = Optional.empty();
  private volatile Attendance attendance = Attendance.EVERYONE;

  ReplicaMachine(
      ReplicatedState replica,
      RatisFolder folder,
      AppliedMark mark,
      DataDirectory directory,
      int snapshotEvery,
      Faults faults,
      ReplicatedLog.Listener listener) {
    this.replica = replica;
    this.folder = folder;
    this.mark = mark;
    this.snapshots =
        new SnapshotStore(directory, () -> unreadable = Optional.of("a page file of its snapshot"));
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
  public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    boolean accepted;
    try {
      accepted = apply(entry);
    } catch (RuntimeException e) {
      listener.failed(
          new IOException(
              "could not apply log entry " + entry.getIndex() + ": " + e.getMessage(), e));
      throw e;
    }
    mark.raiseTo(entry.getIndex());
    bytesSinceSnapshot += entry.getSerializedSize();
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(accepted ? ACCEPTED : Message.EMPTY);
  }

  private boolean apply(LogEntryProto entry) {
    ByteString part = entry.getStateMachineLogEntry().getLogData();
    if (part.equals(Parts.BEGIN_DIGESTS)) {
      digests.summarize(entry.getTerm(), entry.getIndex(), true, replica::summary);
      listener.leadershipChanged();
      return true;
    }
    Optional<Attendance> changed = Parts.attendance(part);
    changed.ifPresent(next -> attendance = next);
    boolean accepted =
        changed.isPresent()
            || parts.join(entry.getTerm(), part).map(this::applyToReplica).orElse(false);
    digests.applied(entry.getTerm(), entry.getIndex(), part, accepted);
    return accepted;
  }

  private boolean applyToReplica(byte[] entry) {
    inherited = digests.latest() == AppliedDigests.NONE;
    return replica.apply(entry);
  }

  /** Whether the replica is as a release without digests left it: no leader has served since. */
  boolean isInherited() {
    return inherited;
  }

  /** For Ratis's own entry at the start of each term. Once it is applied, the leader is ready. */
  @Override
  public synchronized void notifyTermIndexUpdated(long term, long index) {
    parts.clear(); // The rest of an earlier term's entry will never come.
    digests.summarize(term, index, false, replica::summary);
    updateLastAppliedTermIndex(term, index);
    listener.leadershipChanged();
  }

  AppliedDigests digests() {
    return digests;
  }

  /** As committed. It is at least as new as an {@link #appliedIndex} that was read before it. */
  Attendance attendance() {
    return attendance;
  }

  long appliedTerm() {
    return getLastAppliedTermIndex().getTerm();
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
  public synchronized long takeSnapshot() {
    Optional<SnapshotStore.Stored> latest = snapshots.latest();
    long pages = latest.map(it -> it.pages().bytes()).orElse(0L);
    // A follower that needs seconds to get a gigabyte of pages would find the log trimmed again,
    // and need them again, for ever (PagedSnapshotsTest). So the log stays while it is the smaller.
    if (!lagging.isEmpty()
        && !renewing
        && pages > PAGES_SENT_AT_ONCE
        && bytesSinceSnapshot < pages) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    long entries =
        appliedIndex() - latest.map(it -> it.info().getIndex()).orElse(RaftLog.INVALID_LOG_INDEX);
    // Waiting until the log outweighs the snapshot keeps the cost in step with the rate of change.
    if (!snapshots.isDrafting()
        && !parts.midEntry()
        && (entries >= snapshotEvery || bytesSinceSnapshot >= MAX_LOG_BYTES)
        && bytesSinceSnapshot >= latest.map(SnapshotStore.Stored::bytes).orElse(0L)) {
      draftSnapshot();
    }
    return publishSnapshot();
  }

  void setLagging(Appender appender, boolean lags) {
    var _ = lags ? lagging.add(appender) : lagging.remove(appender);
  }

  /**
   * A file of this member has gone bad since it started. Its memory may be the last good copy, so
   * it does not stop, but asks for a new snapshot ({@code DamagedLeaderTest}). For any thread.
   *
   * @param through the last entry that the file was needed for
   */
  void cannotRead(String what, long through) {
    if (through > appliedIndex()) {
      listener.failed(new IOException("could not read " + what));
    }
    unreadable = Optional.of(what);
    renewing = true;
  }

  /** The last thing that it {@link #cannotRead}. */
  Optional<String> unreadable() {
    return unreadable;
  }

  boolean isRenewing() {
    return renewing;
  }

  /** Takes one step towards that snapshot. Ratis asks for none while no entries come. */
  synchronized void renewSnapshot() {
    if (snapshots.isDrafting()) {
      var _ = publishSnapshot();
    } else if (renewing && !parts.midEntry() && !paused) {
      draftSnapshot();
    }
  }

  private void draftSnapshot() {
    bytesSinceSnapshot = 0;
    draftedToRenew = renewing;
    var preface =
        new Preface(
            attendance.absent(),
            attendance.returning(),
            digests.latest(),
            inherited,
            PageIndex.EMPTY);
    var _ =
        snapshots
            .draft(getLastAppliedTermIndex(), preface, replica.capture(), draftedToRenew)
            .exceptionally(
                e -> {
                  listener.failed(new IOException("could not write a snapshot", e));
                  return null;
                });
  }

  private long publishSnapshot() {
    try {
      Optional<TermIndex> published = snapshots.publish();
      if (published.isPresent() && draftedToRenew) {
        renewing = false;
      }
      return published.map(TermIndex::getIndex).orElse(RaftLog.INVALID_LOG_INDEX);
    } catch (IOException e) {
      listener.failed(new IOException("could not save a snapshot", e));
      return RaftLog.INVALID_LOG_INDEX;
    }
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
  public synchronized void reinitialize() throws IOException {
    snapshots.afterInstall();
    loadSnapshot();
    installs.incrementAndGet();
    paused = false;
  }

  long installs() {
    return installs.get();
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  boolean isInstalling() {
    return paused;
  }

  /**
   * If Ratis got as far as to pause this machine, it will never resume it. Before that, it fails
   * alike for a chunk that is out of turn and for a full disk, so the disk is tried by itself.
   */
  void installFailed(IOException cause, int chunkBytes) {
    if (paused || !snapshots.takesArrivalOf(chunkBytes)) {
      listener.failed(
          new IOException("could not save the leader's snapshot: " + cause.getMessage(), cause));
    }
  }

  private void loadSnapshot() throws IOException {
    if (snapshots.latest().isEmpty()) {
      return;
    }
    SnapshotInfo snapshot = snapshots.latest().get().info();
    Path file = snapshots.latest().get().file();
    try (var in = new PushbackInputStream(Files.newInputStream(file))) {
      Preface stored = SnapshotFile.preface(in).orElse(NO_PREFACE);
      replica.restore(stored.pages().read(snapshots.pagesInPlace()::read), in);
      attendance = new Attendance(stored.absent(), stored.returning());
      digests.restore(snapshot.getIndex(), stored.digest());
      inherited = stored.inherited() || stored.digest() == AppliedDigests.NONE;
    } catch (IOException e) {
      throw new IOException("could not read the snapshot " + file + ": " + e.getMessage(), e);
    }
    parts.clear();
    bytesSinceSnapshot = 0;
    mark.raiseTo(snapshot.getIndex());
    setLastAppliedTermIndex(snapshot.getTermIndex());
  }

  @Override
  public SnapshotStore getStateMachineStorage() {
    return snapshots;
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
    snapshots.awaitRest();
  }
}
