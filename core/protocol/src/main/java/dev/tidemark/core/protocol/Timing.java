package dev.tidemark.core.protocol;

/** The protocol's periods. They decide how soon things happen, never whether an answer is right. */
public final class Timing {
  /** How often the state machines are told the time. */
  public static final long TICK_MS = 100;

  /** The longest that a node, a worker or the planner goes without sending. */
  public static final long HEARTBEAT_MS = 300;

  /** A peer that is quiet for this long is taken to be down. */
  public static final long SILENCE_MS = 1_500;

  /** The longest that a follower which lacks current stays in the route. */
  public static final long LAG_MS = 1_000;

  /** How long a load may go without a byte before it counts as stalled. */
  public static final long STALL_MS = 5_000;

  public static final long LEASE_MS = 10_000;

  /** The longest that a search may run once it has pinned a route. */
  public static final long MAX_DEADLINE_MS = 10_000;

  /** A silent entry's pins expire after this long. */
  public static final long PIN_EXPIRY_MS = LEASE_MS + MAX_DEADLINE_MS;

  private Timing() {}
}
