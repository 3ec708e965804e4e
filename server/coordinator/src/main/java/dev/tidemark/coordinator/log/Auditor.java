package dev.tidemark.coordinator.log;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.group.GroupRequest;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.Network;
import dev.tidemark.coordinator.group.Roster;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Checks that this member has applied what the others have. The catalog cannot notice that itself,
 * since it rejects a batch of another history just as it does a deposed planner's.
 *
 * <p>Each member asks the others for their {@link AppliedDigests digest} at its own last entry, and
 * judges only itself. The leader counts for no more than any other.
 *
 * <ul>
 *   <li>A majority agrees. Only then may a leader serve, which it must show anew in each term.
 *   <li>A majority has another digest. The member stops, and starts again on an empty log.
 *   <li>Some differ, and no digest has a majority. The member serves nothing until one has.
 * </ul>
 *
 * <p>Release 0.4.0 could spread a wrong history to most members, so a vote on what it left could
 * overrule the only right one. Such a history is served only if all members have it ({@code
 * DivergenceTest}).
 */
final class Auditor {
  static final long TIMEOUT_MS = 1_000;
  private static final long PERIOD_MS = 500;
  private static final long RETRY_MS = 20;

  /** The member whose history is audited. */
  interface Subject {
    /** Whether its directory is known to be of this group. */
    boolean takesPart();

    /** The Raft term in which it leads and has applied all earlier entries, or 0. */
    long electedTerm();

    /** Appends the entry at which digests begin. */
    CompletableFuture<Boolean> beginDigests();

    /** Tells the followers now what is committed, and not at the next heartbeat. */
    void announceCommit();

    /** {@link #servingTerm} may have changed. */
    void verdictChanged();

    /** Whether its catalog is still as a release without digests left it. */
    boolean isInherited();

    /** Makes numbers jump, since the history that is given up may have used the next ones. */
    void orderBreak() throws IOException;

    /** Sees to it that the next start is on an empty log. */
    void disown() throws IOException;
  }

  private final Subject subject;
  private final AppliedDigests digests;
  private final Roster roster;
  private final Network network;
  private final Semaphore news = new Semaphore(0);
  private CompletableFuture<Boolean> beginning = CompletableFuture.completedFuture(true);
  private boolean orderedBreak;
  private volatile long backedInTerm;
  private volatile long agreedInTerm;
  private volatile boolean agreed;
  private volatile Optional<String> dispute = Optional.empty();

  Auditor(Subject subject, AppliedDigests digests, Roster roster, Network network) {
    this.subject = subject;
    this.digests = digests;
    this.roster = roster;
    this.network = network;
  }

  /** The Raft term in which this member leads with a history that a majority shares, or 0. */
  long servingTerm() {
    long term = subject.electedTerm();
    return term == agreedInTerm || roster.isAlone() ? term : 0;
  }

  /** Whether this member leads, and nobody is known to contradict the majority that it has. */
  boolean isBacked() {
    return servingTerm() > 0 || (backedInTerm > 0 && backedInTerm == subject.electedTerm());
  }

  /** Whether a majority has agreed with this member since it started, and has not ceased to. */
  boolean isAgreed() {
    return agreed || roster.isAlone();
  }

  /** In words for an operator, while members differ and none is known to be right. */
  Optional<String> dispute() {
    return dispute;
  }

  void wake() {
    news.release();
  }

  /** Runs one round and rests. Throws if the member cannot go on. */
  void round() throws IOException, InterruptedException {
    news.drainPermits();
    long term = subject.electedTerm();
    if (digests.latest() != AppliedDigests.NONE && subject.takesPart()) {
      audit(term);
    } else if (term > 0 && beginning.isDone()) {
      beginning = subject.beginDigests();
    }
    boolean awaited = term > 0 && term != agreedInTerm && dispute.isEmpty();
    var _ = news.tryAcquire(awaited ? RETRY_MS : PERIOD_MS, TimeUnit.MILLISECONDS);
  }

  private void audit(long term) throws IOException, InterruptedException {
    boolean needsAll = subject.isInherited();
    long index = digests.lastIndex();
    if (term > 0 && term != agreedInTerm) {
      subject.announceCommit();
    }
    Map<String, Long> heard = ask(index, needsAll);
    Long own = heard.get(roster.self().id());
    if (own == null) {
      return; // A snapshot has just taken its place.
    }
    List<String> others =
        heard.keySet().stream().filter(id -> !own.equals(heard.get(id))).sorted().toList();
    Optional<Long> common = ofMajority(heard);
    backedInTerm = common.isPresent() && others.isEmpty() ? term : 0;
    if (needsAll && common.isPresent()) {
      requireAll(term, heard.keySet(), others);
    } else if (common.equals(Optional.of(own))) {
      decide(term, Optional.empty());
    } else if (!others.isEmpty()) {
      decide(
          0,
          Optional.of(
              ("its catalog differs from that of %s, and no majority has its own, so it serves"
                      + " nothing. Start every coordinator. If all are up, keep the directory that you"
                      + " trust, and empty the others")
                  .formatted(String.join(" and ", others))));
      if (common.isPresent()) {
        subject.orderBreak();
        subject.disown();
        throw new IOException(
            ("its catalog differs from that of %s, who are a majority. Start it again: it will set"
                    + " its log aside, and catch up from them")
                .formatted(String.join(" and ", others)));
      }
    }
  }

  private void requireAll(long term, Set<String> heard, List<String> others) throws IOException {
    List<String> silent =
        roster.members().stream().map(Member::id).filter(id -> !heard.contains(id)).toList();
    if (!others.isEmpty()) {
      if (!orderedBreak) {
        subject.orderBreak();
        orderedBreak = true;
      }
      decide(
          0,
          Optional.of(
              ("an earlier release left its catalog different from that of %s, and even a majority"
                      + " may be wrong, so it serves nothing. Copy every directory, keep those of"
                      + " the side that you trust, and empty the others")
                  .formatted(String.join(" and ", others))));
    } else if (!silent.isEmpty()) {
      decide(
          0,
          Optional.of(
              "since the upgrade, it has yet to compare its catalog with that of "
                  + String.join(" and ", silent)));
    } else {
      decide(term, Optional.empty());
    }
  }

  private void decide(long term, Optional<String> now) {
    boolean changed = term != agreedInTerm;
    agreedInTerm = term;
    dispute = now;
    agreed = now.isEmpty();
    if (changed) {
      subject.verdictChanged();
    }
  }

  /** Waits for no more answers than it needs, so that a paused member costs no time. */
  private Map<String, Long> ask(long index, boolean needsAll) throws InterruptedException {
    byte[] request = new GroupRequest.Digest(roster.self(), roster.group(), index).encode();
    var heard = new ConcurrentHashMap<String, Long>();
    var answers = new Semaphore(0);
    List<Member> members = roster.members();
    for (Member member : members) {
      CompletableFuture<Long> digest =
          member.id().equals(roster.self().id())
              ? digests.at(index)
              : network
                  .ask(member.address(), request, TIMEOUT_MS)
                  .thenApply(reply -> Format.decode(reply, Long.class));
      var _ =
          digest
              .thenAccept(value -> heard.put(member.id(), value))
              .whenComplete((_, _) -> answers.release());
    }
    for (int count = 0;
        count < members.size() && (needsAll || ofMajority(heard).isEmpty());
        count++) {
      answers.acquire();
    }
    return Map.copyOf(heard);
  }

  private Optional<Long> ofMajority(Map<String, Long> heard) {
    int seats = roster.members().size();
    return heard.values().stream()
        .filter(digest -> Collections.frequency(heard.values(), digest) > seats / 2)
        .findAny();
  }
}
