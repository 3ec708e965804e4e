package dev.tidemark.coordinator.group;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.tidemark.core.catalog.history.Breaks;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides whether a round of polls counts for the {@link RejoinGuard}. One thread uses it. */
final class PollAdmission {
  static final String AWAITS_WITNESS =
      "until a query node or a worker has looked in the store for replaced members";

  private final Roster roster;
  private final Witness witness;
  private final Poller.Term term;

  /** The members as they were when the witness last agreed, since this process started. */
  private List<Member> witnessed = List.of();

  /** When this process first relied on an operator's {@code --force}, or 0. */
  private long forcedAtMs;

  private boolean hasLeapt;

  PollAdmission(Roster roster, Witness witness, Poller.Term term) {
    this.roster = roster;
    this.witness = witness;
    this.term = term;
  }

  /** What keeps the round from counting, in words for an operator. */
  Optional<String> obstacle(RollCall round) throws IOException {
    if (!round.missing().isEmpty() && !round.areMissingGivenUp()) {
      List<Member> missing = round.missing().stream().map(roster::seat).toList();
      return Optional.of("until it hears from " + missing + ", with the same list of members");
    }
    // One that is absent need not be heard, not even by itself. With another cluster's directory
    // it would then take part, and could win an election and serve nothing (OldDiskTest).
    Map<Long, List<String>> groups =
        Stream.concat(
                round.heard().stream(), Stream.ofNullable(round.answers().get(roster.self().id())))
            .distinct()
            .filter(status -> status.group() != Roster.NO_GROUP)
            .collect(groupingBy(MemberStatus::group, mapping(s -> s.member().id(), toList())));
    if (groups.size() > 1) {
      return Optional.of(
          "because these have the directories of different clusters: " + groups.values());
    }
    if (roster.group() == Roster.NO_GROUP) {
      String founder = round.seats().getFirst();
      if (!groups.isEmpty()) {
        roster.join(groups.keySet().iterator().next());
      } else if (founder.equals(roster.self().id())) {
        roster.join(new SecureRandom().nextLong(1, Long.MAX_VALUE));
      } else {
        return Optional.of("until " + founder + " founds the group");
      }
    }
    if (round.isFounding() || round.seats().size() == 1) {
      roster.seeFounding();
      roster.markWhole();
      return round.heard().stream().anyMatch(MemberStatus::blank)
          ? Optional.of("until every member has joined the new group")
          : unknownSkip(round);
    }
    if (!round.unexplainedBlanks().isEmpty()) {
      return Optional.of(needsForce(round));
    }
    if (round.lacksNeededDisk() && !allKnowOfForce(round)) {
      return Optional.of("until every member has saved that the group was forced");
    }
    if (needsWitness(round) && !consultWitness()) {
      return Optional.of(AWAITS_WITNESS);
    }
    if (leaps(round)) {
      return Optional.of("until its term is past any that the lost disks may have");
    }
    return unknownSkip(round);
  }

  private Optional<String> unknownSkip(RollCall round) {
    return restsOnDisksAlone(round) && !allKnowOfSkip(round)
        ? Optional.of("until every member knows that a majority has restarted")
        : Optional.empty();
  }

  /**
   * A majority may have confirmed what no disk has now, whether its disks are older or were given
   * up. Any other member may only be the last of a new group to pass.
   */
  private boolean restsOnDisksAlone(RollCall round) {
    return !roster.isAlone() // A lone member orders its skip as it starts.
        && round.isHeld(roster.self().id())
        && !round.doubtfulMajority().isEmpty()
        && (roster.hasRestarted() || round.lacksNeededDisk());
  }

  /** Whoever comes to lead must log it, and that may be a member that has not restarted. */
  private boolean allKnowOfSkip(RollCall round) {
    long order = roster.orderSkip().ordered();
    return round.heard().stream().allMatch(status -> status.skips().ordered() >= order);
  }

  /**
   * A disk that was given up may come back, with entries of terms that no other knew of. It then
   * won the election, and overwrote all that had been saved since ({@code ReplacementTest}). So
   * terms leap at a forced start, or at the upgrade if an earlier release was forced.
   */
  private boolean leaps(RollCall round) throws IOException {
    long known = round.heard().stream().mapToLong(MemberStatus::term).max().orElse(0);
    boolean overdue = known < roster.forcedAtMs() && !round.doubtfulMajority().isEmpty();
    boolean owed = overdue || round.lacksNeededDisk();
    if (!owed || hasLeapt || !round.isHeld(roster.self().id())) {
      return false;
    }
    term.raiseTo(Breaks.above(known, roster.forcedAtMs()));
    hasLeapt = true;
    return true;
  }

  /** Whoever comes to lead must know that the log may have lost its end. */
  private boolean allKnowOfForce(RollCall round) throws IOException {
    if (forcedAtMs == 0) {
      forcedAtMs = roster.forceNow();
    }
    return round.heard().stream().allMatch(status -> status.forcedAtMs() >= forcedAtMs);
  }

  private static String needsForce(RollCall round) {
    List<Member> blanks = round.unexplainedBlanks();
    return ("because %s started on an empty or damaged directory while %s have all restarted, so nobody can"
            + " vouch for what the lost disk held. Bring it back, or accept the risk with: %s")
        .formatted(
            blanks,
            round.doubtfulMajority(),
            blanks.stream()
                .map(member -> "tidemark replace-member " + member + " --force")
                .collect(joining("; ")));
  }

  /** A replacement is put on record before it holds anything, and looked up when none remembers. */
  private boolean needsWitness(RollCall round) {
    boolean replaces = roster.isBlank() && roster.seat(roster.self().id()).generation() > 0;
    return replaces || !round.doubtfulMajority().isEmpty();
  }

  private boolean consultWitness() throws IOException {
    List<Member> members = roster.members();
    if (!members.equals(witnessed)) {
      Optional<List<Member>> replacements =
          witness
              .consult(roster.group(), members)
              .thenApply(Optional::of)
              .exceptionally(_ -> Optional.empty())
              .join();
      if (replacements.isPresent()) {
        witnessed = members;
        roster.merge(roster.group(), replacements.get());
      }
    }
    return roster.members().equals(witnessed);
  }
}
