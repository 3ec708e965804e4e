package dev.tidemark.coordinator.group;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Which members take part, as the leader writes it in the log. A majority is always of all the
 * seats, so this only takes away: a member that is not present is sent no entries, and is not asked
 * for votes. Lacking the entry that says so, it cannot be elected either. So nothing can be
 * promised to it, and the {@link RejoinGuard} can do without it.
 *
 * <ol>
 *   <li>Present to <b>absent</b>, when it has missed some rounds of polls.
 *   <li>Absent to <b>returning</b>, when it answers again. Whoever holds this entry stops saying
 *       that it is absent.
 *   <li>Returning to present, once that entry is committed without it.
 * </ol>
 *
 * <p>The latest entry in a member's log holds for that member, committed or not.
 */
public record Attendance(Set<String> absent, Set<String> returning) {
  public static final Attendance EVERYONE = new Attendance(Set.of(), Set.of());

  /**
   * Until a silent member is absent, no other can restart. Once it is, in a group of three, it
   * cannot stand in for another that dies before it is back. A dead process could not anyway, and
   * misses its rounds in 3 s. One that is paused or cut off lets each time out, and takes 9 s.
   */
  static final int MISSED_ROUNDS = 6;

  public Attendance {
    absent = Set.copyOf(absent);
    returning = Set.copyOf(returning);
  }

  public boolean isPresent(String member) {
    return !absent.contains(member) && !returning.contains(member);
  }

  /**
   * What the leader should write once this is committed, which is this if nothing has changed.
   *
   * @param missedRounds how many rounds in a row each member has been silent or held
   */
  Attendance next(RollCall round, Map<String, Integer> missedRounds) {
    var present = round.seats().stream().filter(this::isPresent).toList();
    if (present.stream().filter(round::takesPart).count() <= round.seats().size() / 2) {
      return this;
    }
    var nextAbsent = new HashSet<String>();
    var nextReturning = new HashSet<String>();
    for (String seat : round.seats()) {
      if (absent.contains(seat)) {
        (round.takesPart(seat) ? nextReturning : nextAbsent).add(seat);
      } else if (missedRounds.getOrDefault(seat, 0) >= MISSED_ROUNDS) {
        nextAbsent.add(seat);
      }
    }
    return new Attendance(nextAbsent, nextReturning);
  }
}
