package dev.tidemark.coordinator.log;

import dev.tidemark.coordinator.disk.DataDirectory;
import dev.tidemark.coordinator.group.Attendance;
import dev.tidemark.coordinator.group.Fitness;
import dev.tidemark.coordinator.group.GivingWay;
import dev.tidemark.coordinator.group.Poller;
import dev.tidemark.coordinator.group.RejoinGuard;
import dev.tidemark.coordinator.group.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's slow loop: it passes the gate, keeps the attendance, and gives way if it leads badly.
 */
final class Watcher {
  private static final Logger LOG = LoggerFactory.getLogger(Watcher.class);
  private static final long GATE_POLL_MS = 50;
  private static final long POLL_MS = 500;

  /**
   * Ratis does not say whether it is still writing a term. No disk that can serve takes this long.
   */
  private static final long SAVE_TERM_MS = 10_000;

  private final ReplicatedLog member;
  private final ReplicaMachine machine;
  private final DataDirectory directory;
  private final RaftServer.Division division;
  private final Roster roster;
  private final RejoinGuard gate;
  private final Poller poller;

  private final GivingWay givingWay = new GivingWay(nowMs());
  private CompletableFuture<Boolean> attendanceChange = CompletableFuture.completedFuture(true);

  /** Counted in rests, so that a pause of the process is not taken for a failed write. */
  private long termUnsavedMs;

  private long savedTerm;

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
    if (needsPolls()) {
      poller.round(member.pace());
    }
    gate.reached(member.logEnd(division.getRaftLog().getFlushIndex()));
    if (gate.isOpen()) {
      roster.markWhole();
    }
    keepAttendance();
    giveWayToABetterLeader();
    if (machine.isRenewing()) {
      machine.renewSnapshot();
    }
    hasSetAside = hasSetAside && Files.exists(directory.setAside());
    if (!roster.seats(roster.self())) {
      throw new IOException(
          "this coordinator was replaced: its seat belongs to " + roster.seat(roster.self().id()));
    }
    long restMs = gate.isOpen() ? POLL_MS : GATE_POLL_MS;
    requireSavedTerm(restMs);
    Thread.sleep(restMs);
  }

  /**
   * If Ratis cannot save a new term, it only logs that. A candidate then never stands again, and if
   * it has the longest log nobody else can lead ({@code UnsavedTermTest}).
   */
  private void requireSavedTerm(long restMs) throws IOException {
    long term = division.getInfo().getCurrentTerm();
    long saved = division.getRaftLog().loadMetadata().getTerm();
    termUnsavedMs = saved < term && saved == savedTerm ? termUnsavedMs + restMs : 0;
    savedTerm = saved;
    if (termUnsavedMs > SAVE_TERM_MS) {
      throw new IOException(
          "could not save term %d in %s. Is that disk full?".formatted(term, directory.log()));
    }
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

  private void giveWayToABetterLeader() {
    Fitness own = member.fitness();
    Map<String, Fitness> followers = member.followers();
    Set<String> better = givingWay.review(nowMs(), own, followers, roster.members().size());
    if (!better.isEmpty()) {
      LOG.warn("This member gives up the lead, since it {}. The others: {}", own, followers);
      var _ = member.handOver(better, ReplicatedLog.HAND_OVER_MS);
    }
  }

  private static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
