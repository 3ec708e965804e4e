package dev.tidemark.coordinator.log;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tidemark.coordinator.disk.DataDirectory;
import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.group.Attendance;
import dev.tidemark.coordinator.group.Fitness;
import dev.tidemark.coordinator.group.GivingWay;
import dev.tidemark.coordinator.group.GroupRequest;
import dev.tidemark.coordinator.group.LogEnd;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.MemberStatus;
import dev.tidemark.coordinator.group.Network;
import dev.tidemark.coordinator.group.Poller;
import dev.tidemark.coordinator.group.RejoinGuard;
import dev.tidemark.coordinator.group.Roster;
import dev.tidemark.coordinator.group.Witness;
import dev.tidemark.coordinator.log.files.AppliedMark;
import dev.tidemark.coordinator.log.files.Opening;
import dev.tidemark.coordinator.log.files.RatisFolder;
import dev.tidemark.wire.Connection;
import dev.tidemark.wire.DurableFiles;
import dev.tidemark.wire.Faults;
import dev.tidemark.wire.Periodic;
import dev.tidemark.wire.Reach;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * One member's part of the replicated log. Whoever needs to know that the replica is current calls
 * {@link #confirm} first.
 */
public final class ReplicatedLog implements Closeable {
  /** Called on Ratis's threads, which it must not hold up. */
  public interface Listener {
    /** {@link #leadingTerm} may have changed. */
    void leadershipChanged();

    /** The member cannot go on, as when its disk is full, and must be closed. */
    void failed(IOException cause);

    /** The nodes and workers that this member would serve if it led. */
    default Reach.Count reach() {
      return Reach.Count.NONE;
    }
  }

  /** How long a leader waits for another to take over. An election's timeout would cost no more. */
  public static final long HAND_OVER_MS = RatisSettings.ELECTION_MIN_MS;

  static final RaftGroupId GROUP =
      RaftGroupId.valueOf(UUID.fromString("74696465-6d61-726b-0000-000000000001"));

  private final DataDirectory directory;
  private final Roster roster;
  private final Listener listener;
  private final RejoinGuard gate = new RejoinGuard();
  private final ClientId client = ClientId.randomId();
  private final ReplicaMachine machine;
  private final AttendanceLog attendance;
  private final ApplyLag applyLag;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final Receiver receiver;
  private final ReadRounds reads;
  private final ReadRounds beforeStanding;
  private final BlockingCalls blocking = new BlockingCalls();
  private final SyncTimer syncs = new SyncTimer();
  private final Future<?> timing;
  private final Poller poller;
  private final Watcher watcher;
  private final Auditor auditor;
  private final HandOver handOver;
  private final Transport transport;
  private final List<Thread> loops = new ArrayList<>();
  private final AtomicLong endAtGate = new AtomicLong(Long.MAX_VALUE);
  private volatile boolean closed;

  /**
   * Loads the snapshot and the log, and starts behind the gate.
   *
   * @param network for reads, which leave from their caller's thread
   * @param apart for all else
   * @param loop the event loop of {@code apart}
   * @param snapshotEvery the fewest entries between two snapshots
   */
  public ReplicatedLog(
      DataDirectory directory,
      Roster roster,
      Network network,
      Network apart,
      ScheduledExecutorService loop,
      Witness witness,
      Faults faults,
      int snapshotEvery,
      ReplicatedState replica,
      Listener listener)
      throws IOException {
    this.roster = roster;
    this.listener = listener;
    List<RaftPeer> seats =
        roster.members().stream().map(m -> RaftPeer.newBuilder().setId(m.id()).build()).toList();
    var folder = new RatisFolder(directory.log().resolve(GROUP.getUuid().toString()));
    AppliedMark mark = Opening.open(directory, folder, roster);
    this.directory = directory;
    var news = new News();
    machine = new ReplicaMachine(replica, folder, mark, directory, snapshotEvery, faults, news);
    attendance = new AttendanceLog(machine);
    applyLag = new ApplyLag(machine::appliedIndex, () -> NANOSECONDS.toMillis(System.nanoTime()));
    auditor = new Auditor(news, machine.digests(), roster, apart);
    transport =
        new Transport(roster, gate, apart, loop, attendance, syncs::isStuck, this::isBacked);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(roster.self().id()))
            .setGroup(RaftGroup.valueOf(GROUP, seats))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RatisSettings.of(directory.log(), seats.size(), snapshotEvery))
            .setParameters(transport.asParameters())
            .setStateMachine(machine)
            .build();
    try {
      server.start();
      division = server.getDivision(GROUP);
    } catch (IOException | CompletionException | IllegalStateException e) {
      server.close();
      Throwable cause = e instanceof CompletionException ? e.getCause() : e;
      throw new IOException(
          "could not open the log in %s: %s"
              .formatted(directory.log(), Objects.requireNonNullElse(cause, e).getMessage()),
          e);
    }
    receiver = new Receiver(division, machine, roster, gate, blocking);
    handOver = new HandOver(division, roster, apart, receiver);
    reads = new ReadRounds(roster, network, loop, this::leadingTerm);
    beforeStanding = new ReadRounds(roster, network, loop, division.getInfo()::getCurrentTerm);
    poller = new Poller(roster, gate, apart, witness, this::status, receiver::raiseTermTo);
    watcher = new Watcher(this, machine, directory, division, roster, gate, poller);
    RaftLog log = division.getRaftLog();
    Runnable look = () -> syncs.look(log.getFlushIndex(), log.getNextIndex() - 1);
    timing = Periodic.schedule(loop, look, 0, SyncTimer.LOOK_MS, TimeUnit.MILLISECONDS);
    loops.add(repeat("group-watcher", watcher::round));
    if (!roster.isAlone()) {
      loops.add(repeat("group-auditor", auditor::round));
      loops.add(repeat("group-heir", () -> handOver.round(this)));
    }
  }

  /**
   * The Raft term in which this member leads, has applied all earlier entries, and has heard from a
   * majority that they came to the same. Otherwise 0.
   */
  public long leadingTerm() {
    return auditor.servingTerm();
  }

  private boolean isBacked() {
    return auditor.isBacked();
  }

  /** As {@link #leadingTerm}, whatever the others came to. */
  long electedTerm() {
    long term = division.getInfo().getCurrentTerm();
    return division.getInfo().isLeaderReady() && machine.appliedTerm() == term ? term : 0;
  }

  /** The index that this member, if it leads, now holds every member to. That includes itself. */
  long pace() {
    long index = electedTerm() > 0 ? machine.appliedIndex() : GroupRequest.Poll.NOT_LEADING;
    applyLag.heard(index);
    return index;
  }

  /**
   * Appends an entry.
   *
   * @return once it is committed and applied here, whether the replica accepted it. After a failure
   *     it may be committed or not.
   */
  public CompletableFuture<Boolean> append(byte[] entry) {
    return append(Parts.split(entry));
  }

  /**
   * Appends it only in the term in which it was judged. After another leader's changes, it could
   * skip a step of a member's return ({@code AbsenceTest}).
   */
  synchronized CompletableFuture<Boolean> append(Attendance next, long term) {
    synchronized (division) { // Ratis changes its term and its role under this lock.
      return electedTerm() == term
          ? append(List.of(Parts.of(next)))
          : CompletableFuture.completedFuture(false);
    }
  }

  Attendance committedAttendance() {
    return machine.attendance();
  }

  private synchronized CompletableFuture<Boolean> append(List<ByteString> parts) {
    CompletableFuture<Boolean> accepted = CompletableFuture.completedFuture(false);
    try {
      for (ByteString part : parts) {
        RaftClientRequest request =
            RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(server.getId())
                .setGroupId(GROUP)
                .setCallId(CallId.getAndIncrement())
                .setMessage(Message.valueOf(part))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        // The server would hand it to another thread, which could reorder two entries.
        accepted =
            ((RaftClientAsynchronousProtocol) division)
                .submitClientRequestAsync(request)
                .thenApply(ReplicatedLog::wasAccepted);
      }
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
    return accepted;
  }

  private static boolean wasAccepted(RaftClientReply reply) {
    if (!reply.isSuccess()) {
      throw new CompletionException(reply.getException());
    }
    return reply.getMessage().getContent().equals(ReplicaMachine.ACCEPTED.getContent());
  }

  /**
   * Completes once a majority has shown that this member led in {@code term} after the call began.
   * From then on the replica has all that was committed before it.
   */
  public CompletableFuture<Void> confirm(long term) {
    return reads.confirm(term);
  }

  /** Answers {@link Network#METHOD}, on an event loop. */
  public CompletableFuture<byte[]> serve(Connection from, byte[] bytes) {
    GroupRequest request = GroupRequest.decode(bytes);
    if (request instanceof GroupRequest.Raft raft && raft.kind() == GroupRequest.Kind.APPEND) {
      handOver.heardLeaderOver(from);
    }
    return serve(request);
  }

  /**
   * An heir skips the pre-vote. One that nobody heard would raise its term, and depose a healthy
   * leader at its return. So it stands only once a majority has answered it (HandOverTest).
   */
  private CompletableFuture<byte[]> stand(GroupRequest.Raft request) {
    return beforeStanding
        .confirm(division.getInfo().getCurrentTerm())
        .orTimeout(Transport.WRITE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .thenCompose(_ -> blocking.start(() -> receiver.receive(request)));
  }

  CompletableFuture<byte[]> serve(GroupRequest request) {
    try {
      if (closed) {
        throw new IOException("it is stopping");
      }
      return switch (request) {
        case GroupRequest.Raft raft when raft.kind() == GroupRequest.Kind.STAND -> stand(raft);
        case GroupRequest.Raft raft -> receiver.receive(raft);
        case GroupRequest.Confirm confirm -> receiver.confirm(confirm);
        case GroupRequest.Digest digest -> receiver.digest(digest);
        case GroupRequest.Poll poll -> blocking.run(() -> answer(poll));
      };
    } catch (IOException e) {
      return CompletableFuture.failedFuture(BlockingCalls.refusal(e));
    }
  }

  private byte[] answer(GroupRequest.Poll poll) throws IOException {
    if (poll.group() == roster.group()) {
      applyLag.heard(poll.applied());
    }
    roster.merge(poll.group(), poll.roster());
    roster.forced(poll.group(), poll.forcedAtMs());
    roster.learn(poll.group(), poll.skips());
    roster.giveUp(poll.givenUp());
    return Format.encode(status());
  }

  public MemberStatus status() {
    List<Member> members = roster.members();
    // In this order, so that a member is never said to be further on than the rest shows.
    RejoinGuard.Stage stage = gate.stage();
    boolean blank = roster.isBlank();
    LogEnd end = logEnd(Long.MAX_VALUE);
    long term = division.getInfo().getCurrentTerm();
    return new MemberStatus(
        roster.self(),
        roster.group(),
        term,
        end,
        stage,
        leadingTerm() > 0,
        applyLag.isBehind(),
        blank,
        attendance.surelyAbsent(),
        roster.givenUp(),
        roster.forcedAtMs(),
        members,
        handOver.hasLostLeader(),
        fitness(),
        roster.skips());
  }

  Fitness fitness() {
    return syncs.fitness(listener.reach());
  }

  /** The members that could take over from this one, if it leads. */
  Map<String, Fitness> followers() {
    return !closed && division.getInfo().isLeader()
        ? poller.fitnessOfOthers(machine.attendance())
        : Map.of();
  }

  /**
   * Whether another member may now be restarted: this one has passed the gate, keeps up, knows of a
   * leader, has been found to agree with a majority, and can vouch for the absences that the
   * other's gate will ask about.
   */
  public boolean isReady() {
    return !closed
        && gate.isOpen()
        && !applyLag.isBehind()
        && !roster.isBlank()
        && auditor.isAgreed()
        && division.getInfo().getLeaderId() != null
        && attendance.vouchesForAll();
  }

  /**
   * Whether it has applied all that was committed before it started. Until then its replica may be
   * as the group left it long ago.
   */
  public boolean isPastItsStart() {
    if (!gate.isOpen()) {
      return false;
    }
    // Entries that it had at the gate may since have given way to a shorter log.
    long end = endAtGate.accumulateAndGet(division.getRaftLog().getNextIndex() - 1, Math::min);
    return machine.appliedIndex() >= end;
  }

  /** Whether it still has many entries to apply, as after a start. */
  public boolean isReplaying() {
    return division.getRaftLog().getNextIndex() - machine.appliedIndex()
        > EntryStream.MAX_ENTRIES_OUT;
  }

  /** What is wrong with this member's disk or history, in words for an operator. */
  public Optional<String> warning() {
    return auditor.dispute().or(this::whyBehind).or(watcher::warning);
  }

  private Optional<String> whyBehind() {
    return applyLag.isBehind()
        ? Optional.of(
            ("its log is over %d s behind the leader's, so it cannot stand in for another member."
                    + " If that lasts, check its disk and its link")
                .formatted(ApplyLag.ALLOWED_MS / 1_000))
        : Optional.empty();
  }

  /** Before a planned stop: if this member leads, it has another take over. It never fails. */
  public CompletableFuture<Void> handOver(long timeoutMs) {
    return handOver(GivingWay.fittest(followers()), timeoutMs);
  }

  CompletableFuture<Void> handOver(Set<String> heirs, long timeoutMs) {
    return transport
        .chooseHeir(heirs::contains)
        .map(heir -> handOver.passLeadTo(heir, timeoutMs))
        .orElseGet(() -> CompletableFuture.completedFuture(null))
        .thenRun(transport::forgetHeir)
        .thenRun(listener::leadershipChanged);
  }

  /** Whether it takes no entries, because another member is about to lead. */
  public boolean isHandingOver() {
    return transport.isHandingOver();
  }

  public Poller poller() {
    return poller;
  }

  /** The index of the oldest entry that has not been trimmed. */
  public long firstIndex() {
    return division.getRaftLog().getStartIndex();
  }

  /** The index of the last entry in the snapshot, or -1. */
  public long snapshotIndex() {
    SnapshotInfo snapshot = machine.getLatestSnapshot();
    return snapshot == null ? RaftLog.INVALID_LOG_INDEX : snapshot.getIndex();
  }

  /** How many snapshots it has taken from a leader since it started. */
  public long snapshotsInstalled() {
    return machine.installs();
  }

  RaftLog raftLog() {
    return division.getRaftLog();
  }

  /** Where the log ends, leaving out what comes after {@code through}. */
  LogEnd logEnd(long through) {
    RaftLog log = division.getRaftLog();
    TermIndex last = log.getLastEntryTermIndex();
    if (last != null && last.getIndex() > through) {
      last = log.getTermIndex(through);
    }
    SnapshotInfo snapshot = machine.getLatestSnapshot();
    if (snapshot != null && (last == null || last.getIndex() < snapshot.getIndex())) {
      last = snapshot.getTermIndex();
    }
    return last == null ? LogEnd.EMPTY : new LogEnd(last.getTerm(), last.getIndex());
  }

  private interface Round {
    void run() throws IOException, InterruptedException;
  }

  private Thread repeat(String name, Round round) {
    Runnable loop =
        () -> {
          try {
            while (!closed) {
              round.run();
            }
          } catch (InterruptedException _) {
            // Closed.
          } catch (IOException | RuntimeException e) {
            if (!closed) {
              listener.failed(new IOException(e.getMessage(), e));
            }
          }
        };
    return Thread.ofPlatform().daemon().name(name).start(loop);
  }

  /** Between the machine, the auditor and the listener. */
  private final class News implements Listener, Auditor.Subject {
    @Override
    public void leadershipChanged() {
      auditor.wake();
      listener.leadershipChanged();
    }

    @Override
    public void failed(IOException cause) {
      listener.failed(cause);
    }

    @Override
    public boolean takesPart() {
      return !gate.isHeld();
    }

    @Override
    public long electedTerm() {
      return ReplicatedLog.this.electedTerm();
    }

    @Override
    public CompletableFuture<Boolean> beginDigests() {
      return append(List.of(Parts.BEGIN_DIGESTS));
    }

    @Override
    public void announceCommit() {
      transport.announceCommit();
    }

    @Override
    public void verdictChanged() {
      listener.leadershipChanged();
    }

    @Override
    public boolean isInherited() {
      return machine.isInherited();
    }

    @Override
    public void orderBreak() throws IOException {
      var _ = roster.forceNow();
      var _ = poller.tellOthers();
    }

    @Override
    public void disown() throws IOException {
      DurableFiles.replace(directory.diverged(), _ -> {});
    }
  }

  @Override
  public void close() throws IOException {
    closed = true;
    timing.cancel(false);
    loops.forEach(Thread::interrupt);
    blocking.close();
    BoundedClose.close(server, BoundedClose.LIMIT);
  }
}
