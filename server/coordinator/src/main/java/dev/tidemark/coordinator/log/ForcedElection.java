package dev.tidemark.coordinator.log;

import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;

/**
 * Limits an election that a leader has asked for to one round. Ratis skips the pre-vote in all its
 * rounds, so an heir that is cut off as it stands would raise its term without end, and depose the
 * next leader at its return ({@code HandOverTest}). Ratis has no setting for this, and no call that
 * ends an election.
 */
final class ForcedElection {
  private static final Field ROLE = field("RaftServerImpl", "role");
  private static final Field ELECTION = field("RoleInfo", "leaderElection");
  private static final Field SKIPS_PRE_VOTE = field("LeaderElection", "skipPreVote");

  private ForcedElection() {}

  /** For a candidate that is asking for a vote, and so is past this round's pre-vote. */
  static void requirePreVoteOfNextRound(RaftServer.Division division) {
    try {
      Object election = ((AtomicReference<?>) ELECTION.get(ROLE.get(division))).get();
      if (election != null) {
        SKIPS_PRE_VOTE.setBoolean(election, false);
      }
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot reach Ratis's election", e);
    }
  }

  private static Field field(String type, String name) {
    try {
      Field field = Class.forName("org.apache.ratis.server.impl." + type).getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this release of Ratis has no " + type + "." + name, e);
    }
  }
}
