package dev.tidemark.coordinator.group;

import dev.tidemark.wire.Codec;
import java.util.List;
import java.util.Set;

/** What members, and an operator's commands, ask of a member. */
public sealed interface GroupRequest {
  static GroupRequest decode(byte[] bytes) {
    return Codec.of(GroupRequest.class).fromBytes(bytes);
  }

  default byte[] encode() {
    return Codec.of(GroupRequest.class).toBytes(this);
  }

  /**
   * Asks for the member's {@link MemberStatus}, once it has merged {@code roster} into its own.
   *
   * @param givenUp the seats whose disks an operator accepts to do without
   * @param forcedAtMs as in {@link Roster#forcedAtMs}
   * @param applied the last entry that the sender has applied, if it leads
   */
  record Poll(
      long group,
      List<Member> roster,
      Set<String> givenUp,
      long forcedAtMs,
      long applied,
      SkipOrders skips)
      implements GroupRequest {
    public static final long NOT_LEADING = -1;

    /** An operator's. */
    static Poll of(long group, List<Member> roster, Set<String> givenUp) {
      return new Poll(group, roster, givenUp, 0, NOT_LEADING, SkipOrders.NONE);
    }
  }

  /** A heartbeat for reads, which the member refuses unless it may follow a leader of that term. */
  record Confirm(Member from, long term) implements GroupRequest {}

  /** Asks for the digest of all that the member has applied through {@code index}, once it has. */
  record Digest(Member from, long group, long index) implements GroupRequest {}

  /** One of Ratis's own requests. The reply is Ratis's own too. */
  @SuppressWarnings("ArrayRecordComponent") // Passed along, never compared.
  record Raft(Member from, Kind kind, byte[] protobuf) implements GroupRequest {}

  enum Kind {
    VOTE,
    APPEND,
    SNAPSHOT,
    /** The leader is handing over. */
    STAND
  }
}
