package dev.tidemark.coordinator.group;

import java.util.Collections;
import java.util.List;

/**
 * Keeps a member that may have forgotten something from acting as if it had not. Raft is safe only
 * while each member remembers its votes and the entries that it confirmed, and a member cannot tell
 * that its disk is old or empty. So at every start it goes through these states:
 *
 * <ol>
 *   <li>{@link Held}, until one round of polls has heard from every other member that is not {@link
 *       Attendance absent}, and {@link PollAdmission} lets it count. Whoever got its vote or its
 *       confirmation is among them, so the highest term and log end are a floor under all that it
 *       may have forgotten.
 *   <li>{@link CatchingUp}, until its own log reaches the floor. It votes as if it did already.
 *   <li>{@link Open}.
 * </ol>
 *
 * <p>The manual calls this the gate. {@code verify/spec/group.pml} models it.
 */
public final class RejoinGuard {
  /** The state, as other members are told it. */
  public enum Stage {
    HELD,
    CATCHING_UP,
    OPEN
  }

  private sealed interface State {}

  private record Held() implements State {}

  private record CatchingUp(long floorTerm, LogEnd floor) implements State {}

  private record Open(long floorTerm) implements State {}

  private volatile State state = new Held();

  /** Takes a round in which every required member, this one included, was heard. */
  public synchronized void heard(List<MemberStatus> everyone) {
    LogEnd highest = Collections.max(everyone.stream().map(MemberStatus::logEnd).toList());
    state =
        switch (state) {
          case Held _ ->
              new CatchingUp(
                  everyone.stream().mapToLong(MemberStatus::term).max().orElseThrow(), highest);
          // An entry that nobody holds any more was never committed, and will never arrive.
          case CatchingUp(long term, LogEnd floor) ->
              new CatchingUp(term, highest.reaches(floor) ? floor : highest);
          case Open open -> open;
        };
  }

  /** Takes note of how far this member's own log is synced. */
  public synchronized void reached(LogEnd own) {
    if (state instanceof CatchingUp(long term, LogEnd floor) && own.reaches(floor)) {
      state = new Open(term);
    }
  }

  public Stage stage() {
    return switch (state) {
      case Held _ -> Stage.HELD;
      case CatchingUp _ -> Stage.CATCHING_UP;
      case Open _ -> Stage.OPEN;
    };
  }

  public boolean isHeld() {
    return state instanceof Held;
  }

  public boolean isOpen() {
    return state instanceof Open;
  }

  /** Whether to take entries or a snapshot. An earlier leader may be one that it helped depose. */
  public boolean mayFollow(long leaderTerm) {
    return switch (state) {
      case Held _ -> false;
      case CatchingUp(long term, LogEnd _) -> leaderTerm >= term;
      case Open(long term) -> leaderTerm >= term;
    };
  }

  /** Whether to grant or ask for a vote. It may have voted in any term up to the floor's. */
  public boolean mayVote(long electionTerm, LogEnd candidate) {
    return switch (state) {
      case Held _ -> false;
      case CatchingUp(long term, LogEnd floor) -> electionTerm > term && candidate.reaches(floor);
      case Open(long term) -> electionTerm > term;
    };
  }

  /** A pre-vote binds nobody, and is how a candidate learns of later terms, so any term will do. */
  public boolean mayPreVote(LogEnd candidate) {
    return mayVote(Long.MAX_VALUE, candidate);
  }
}
