package dev.tidemark.core.protocol;

/**
 * One unbroken conversation between a planner and a node. Within it each side numbers its messages
 * from 0 and sends only what changed. Whatever breaks it (a failover, a restart, a gap, a silence)
 * is mended the same way: the planner opens a later session, and both sides say everything again.
 */
public record Session(long term, long number) implements Comparable<Session> {
  public static final Session NONE = new Session(0, 0);

  @Override
  public int compareTo(Session other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(number, other.number);
  }
}
