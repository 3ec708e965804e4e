package dev.tidemark.core.planner.state;

/**
 * The time since a replica's active copies last changed. What its node did or reported before then
 * says nothing of how soon these copies will open a version.
 */
public final class Activation {
  private final long lastVersion;
  private long firstCommand = Long.MAX_VALUE;

  /** {@code lastVersion} is the last version number that has been given out. */
  Activation(long lastVersion) {
    this.lastVersion = lastVersion;
  }

  /** A command goes out with an assignment that was made in this time. */
  public void toldIn(long command) {
    firstCommand = Math.min(firstCommand, command);
  }

  /** Whether its assignment has gone out, or goes with the next command. */
  public boolean isTold() {
    return firstCommand != Long.MAX_VALUE;
  }

  /** Whether it began before a version was chosen. */
  boolean precedes(long version) {
    return lastVersion < version;
  }

  /** Whether the node's last report knows of it. */
  boolean isKnownTo(NodeState node) {
    return firstCommand <= node.applied();
  }
}
