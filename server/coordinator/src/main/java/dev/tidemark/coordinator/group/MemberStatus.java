package dev.tidemark.coordinator.group;

import java.util.List;
import java.util.Set;

/**
 * What a member says of itself when polled, whether or not the gate is holding it.
 *
 * @param behind whether it has long lacked entries that the leader has applied
 * @param blank whether it began on an empty or damaged directory and has yet to catch up
 * @param absent the members that are {@link Attendance absent} in its committed log, and that no
 *     later entry calls back
 * @param givenUp the seats whose disks an operator has told it to do without
 * @param forcedAtMs as in {@link Roster#forcedAtMs}
 * @param lostLeader whether it follows a leader whose connection has closed
 */
public record MemberStatus(
    Member member,
    long group,
    long term,
    LogEnd logEnd,
    RejoinGuard.Stage stage,
    boolean leading,
    boolean behind,
    boolean blank,
    Set<String> absent,
    Set<String> givenUp,
    long forcedAtMs,
    List<Member> roster,
    boolean lostLeader,
    Fitness fitness,
    SkipOrders skips) {

  /** Whether it has passed the gate, so that its log holds all that it ever confirmed. */
  public boolean caughtUp() {
    return stage == RejoinGuard.Stage.OPEN;
  }
}
