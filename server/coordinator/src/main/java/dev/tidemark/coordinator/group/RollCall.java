package dev.tidemark.coordinator.group;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One round of polls, and what may be concluded from it.
 *
 * @param answers by seat, of the members that answered
 */
record RollCall(List<String> seats, Map<String, MemberStatus> answers) {
  /**
   * The seats that must be heard: all but those that are vouched for as absent.
   *
   * <p>Only a member that is caught up can vouch, since two old disks could agree on an absence
   * that has long ended. And those that missed the entry which ended it are out of date. They are
   * fewer than the largest minority, so it takes that many.
   */
  List<String> required() {
    int needed = Math.max(1, seats.size() / 2);
    return seats.stream().filter(seat -> vouchers(seat) < needed).toList();
  }

  private long vouchers(String seat) {
    return answers.values().stream()
        .filter(status -> status.caughtUp() && status.absent().contains(seat))
        .count();
  }

  List<String> missing() {
    return required().stream().filter(seat -> !answers.containsKey(seat)).toList();
  }

  /**
   * Whether an operator has told a majority to go on without all that are missing. Each that is
   * heard must have been told since it started: an earlier word was for a disk that may have been
   * filled again.
   */
  boolean areMissingGivenUp() {
    return !doubtfulMajority().isEmpty()
        && heard().size() > seats.size() / 2
        && heard().stream().allMatch(status -> status.givenUp().containsAll(missing()));
  }

  /** Whether going on means doing without a disk that may have held a confirmed change. */
  boolean lacksNeededDisk() {
    return !missing().isEmpty() || !neededBlanks().isEmpty();
  }

  /** The answers of the required members. */
  List<MemberStatus> heard() {
    return required().stream().map(answers::get).filter(Objects::nonNull).toList();
  }

  /**
   * The required members that have restarted or are down, if they make a majority, and otherwise
   * none. They could have confirmed a change among themselves, of which only their disks can tell.
   */
  List<String> doubtfulMajority() {
    List<String> doubtful =
        required().stream()
            .filter(seat -> !answers.containsKey(seat) || !answers.get(seat).caughtUp())
            .toList();
    return doubtful.size() > seats.size() / 2 ? doubtful : List.of();
  }

  /** The members of a doubtful majority that are blank. Only an operator can do without them. */
  List<Member> neededBlanks() {
    List<String> doubtful = doubtfulMajority();
    return heard().stream()
        .filter(MemberStatus::blank)
        .map(MemberStatus::member)
        .filter(member -> doubtful.contains(member.id()))
        .toList();
  }

  /** The {@link #neededBlanks} whose disks nobody has given up. */
  List<Member> unexplainedBlanks() {
    return neededBlanks().stream()
        .filter(member -> heard().stream().noneMatch(s -> s.givenUp().contains(member.id())))
        .toList();
  }

  /** Whether the group is new: all have answered, and none has ever had an entry or a term. */
  boolean isFounding() {
    return answers.size() == seats.size()
        && answers.values().stream()
            .allMatch(s -> s.term() == 0 && s.logEnd().equals(LogEnd.EMPTY));
  }

  boolean isHeld(String seat) {
    return answers.containsKey(seat) && !takesPart(seat);
  }

  boolean takesPart(String seat) {
    MemberStatus status = answers.get(seat);
    return status != null && status.stage() != RejoinGuard.Stage.HELD;
  }
}
