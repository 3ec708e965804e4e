package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.NodeInfo;
import org.jspecify.annotations.Nullable;

/**
 * The node's end of its {@link Session} with the leading coordinator: which messages count, and
 * when it is time to speak.
 */
final class Conversation {
  private final long incarnation;

  /** The latest term heard of. Nothing from an earlier one is obeyed. */
  private long term;

  private @Nullable String leader;

  /** The session last taken, and whether it is still unbroken. */
  private Session session = Session.NONE;

  private boolean open;
  private long applied = -1;
  private long reports;
  private long commandAtMs;
  private long reportAtMs;
  private long helloDueMs = Long.MIN_VALUE;

  Conversation(long incarnation) {
    this.incarnation = incarnation;
  }

  void leading(String from, long itsTerm) {
    if (itsTerm > term) {
      term = itsTerm;
      leader = from;
      breakOff();
    }
  }

  /** Takes the session if it should, and says whether it did. */
  boolean take(String from, ToPeer.Open offer, long nowMs) {
    leading(from, offer.session().term());
    if (offer.incarnation() != incarnation
        || offer.session().term() < term
        || offer.session().compareTo(session) <= 0) {
      return false;
    }
    session = offer.session();
    open = true;
    applied = -1;
    reports = 0;
    commandAtMs = nowMs;
    return true;
  }

  /** Whether {@code command} is the very next one, which the caller must then apply. */
  boolean accept(String from, ToPeer.Command command, long nowMs) {
    leading(from, command.session().term());
    if (!open || !command.session().equals(session) || command.sequence() <= applied) {
      return false;
    }
    if (command.sequence() != applied + 1) {
      breakOff();
      return false;
    }
    applied++;
    commandAtMs = nowMs;
    return true;
  }

  private void breakOff() {
    open = false;
    helloDueMs = Long.MIN_VALUE;
  }

  /** The request for a session, if one is due. */
  FromPeer.@Nullable Hello hello(NodeInfo self, long nowMs) {
    if (inTouch(nowMs) || nowMs < helloDueMs) {
      return null;
    }
    helloDueMs = nowMs + Timing.HEARTBEAT_MS;
    return new FromPeer.Hello(self, incarnation, session, open);
  }

  private boolean inTouch(long nowMs) {
    return open && nowMs - commandAtMs < Timing.SILENCE_MS;
  }

  boolean reportDue(boolean news, long nowMs) {
    // A tick early, so that the gap never exceeds a heartbeat.
    return open
        && (news || reports == 0 || nowMs - reportAtMs > Timing.HEARTBEAT_MS - Timing.TICK_MS);
  }

  /** Numbers a report that is about to be sent. */
  long nextReport(long nowMs) {
    reportAtMs = nowMs;
    return reports++;
  }

  /** The same for one of tails, which is no heartbeat. */
  long nextTailReport() {
    return reports++;
  }

  boolean isOpen() {
    return open;
  }

  @Nullable String leader() {
    return leader;
  }

  Session session() {
    return session;
  }

  long applied() {
    return applied;
  }
}
