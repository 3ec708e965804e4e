package dev.tidemark.coordinator.log;

import dev.tidemark.coordinator.disk.DataDirectory;
import dev.tidemark.coordinator.group.Attendance;
import dev.tidemark.coordinator.group.Poller;
import dev.tidemark.coordinator.group.RejoinGuard;
import dev.tidemark.coordinator.group.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member's slow loop: it passes the gate, keeps the attendance, and looks after the disk. */
final class Watcher {
  private static final Logger LOG = LoggerFactory.getLogger(Watcher.class);
  private static final long GATE_POLL_MS = 50;
  private static final long POLL_MS = 500;

  /** A leader whose disk takes no write in this many rounds of polling gives way. */
  private static final int STALLED_ROUNDS = 6;

  private final ReplicatedLog member;
  private final ReplicaMachine machine;
  private final DataDirectory directory;
  private final RaftServer.Division division;
  private final Roster roster;
  private final RejoinGuard gate;
  private final Poller poller;

  private long flushed;
  private int stalledRounds;
  private CompletableFuture<Boolean> attendanceChange = CompletableFuture.completedFuture(true);

  /** From giving up the lead until the log is written again, lest it win the lead straight back. */
  private volatile boolean diskHangs;

  private volatile boolean hasSetAside;

  Watcher(
      ReplicatedLog member,
      ReplicaMachine machine,
      DataDirectory directory,
      RaftServer.Division division,
      Roster roster,
      RejoinGuard gate,
      Poller poller) {
    this.member = member;
    this.machine = machine;
    this.directory = directory;
    hasSetAside = Files.exists(directory.setAside());
    this.division = division;
    this.roster = roster;
    this.gate = gate;
    this.poller = poller;
  }

  boolean diskHangs() {
    return diskHangs;
  }

  Optional<String> warning() {
    return hasSetAside
        ? Optional.of(
            "it set a part of its log aside. Check its disk, and then delete "
                + directory.setAside())
        : machine
            .unreadable()
            .map(what -> what + " could not be read. Check its disk, and restart it");
  }

  /** Runs one round and rests. Throws if the member cannot go on. */
  void round() throws IOException, InterruptedException {
    // Ratis meets some errors by closing a part of itself, and tells nobody.
    if (!division.getInfo().isAlive() || !division.getRaftLog().isOpened()) {
      throw new IOException("the log closed itself after an error");
    }
    giveWayIfDiskHangs();
    if (needsPolls()) {
      poller.round(member.pace());
    }
    gate.reached(member.logEnd(division.getRaftLog().getFlushIndex()));
    if (gate.isOpen()) {
      roster.markWhole();
    }
    keepAttendance();
    if (machine.isRenewing()) {
      machine.renewSnapshot();
    }
    hasSetAside = hasSetAside && Files.exists(directory.setAside());
    if (!roster.seats(roster.self())) {
      throw new IOException(
          "this coordinator was replaced: its seat belongs to " + roster.seat(roster.self().id()));
    }
    Thread.sleep(gate.isOpen() ? POLL_MS : GATE_POLL_MS);
  }

  /** A follower in good standing has nothing to learn from the others. */
  private boolean needsPolls() {
    return !member.isReady()
        || !poller.isUp(roster.self().id())
        || division.getInfo().isLeader()
        || !roster.givenUp().isEmpty();
  }

  /** One change at a time, each judged from the committed one before it. */
  private void keepAttendance() {
    long term = member.electedTerm();
    if (term > 0 && attendanceChange.isDone()) {
      Attendance committed = member.committedAttendance();
      Attendance next = poller.review(committed);
      if (!next.equals(committed)) {
        LOG.info("Members absent: {}, returning: {}", next.absent(), next.returning());
        attendanceChange = member.append(next, term);
      }
    }
  }

  /** Nothing commits until the leader has written it, yet its heartbeats keep it in office. */
  private void giveWayIfDiskHangs() throws IOException {
    RaftLog log = division.getRaftLog();
    long index = log.getFlushIndex();
    boolean stuck = index == flushed && index < log.getNextIndex() - 1;
    boolean stalled = stuck && division.getInfo().isLeader();
    if (!stuck) {
      diskHangs = false;
    }
    flushed = index;
    stalledRounds = stalled ? stalledRounds + 1 : 0;
    if (stalledRounds >= STALLED_ROUNDS && roster.members().size() > 1) {
      LOG.warn("The disk has stopped taking writes, so this member gives up the lead");
      stalledRounds = 0;
      diskHangs = true;
      var _ = HandOver.transfer(division, null, POLL_MS);
    }
  }
}
