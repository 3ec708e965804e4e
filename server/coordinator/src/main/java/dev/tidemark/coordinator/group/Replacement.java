package dev.tidemark.coordinator.group;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** An operator's command that gives a dead member's seat to a new address or an empty disk. */
public final class Replacement {
  /**
   * What was done.
   *
   * @param members the group as it now is
   * @param told the ids of the members that have saved it. The others learn it from these.
   */
  public record Outcome(List<Member> members, List<String> told) {}

  private Replacement() {}

  /**
   * Tells the surviving members that {@code wanted} holds its seat from now on.
   *
   * @param addresses of one or more members
   * @param force go on even if the survivors cannot vouch for every confirmed change
   * @throws TidemarkException if nothing was changed
   */
  public static Outcome replace(
      Network network, List<String> addresses, Member wanted, boolean force) {
    Map<String, Member> seats = seats(Poller.poll(network, addresses, List.of()).values());
    if (seats.isEmpty()) {
      throw Poller.nobodyAnswers(addresses);
    }
    Member old = seats.remove(wanted.id());
    if (old == null) {
      throw new TidemarkException(
          ErrorCode.NOT_FOUND,
          "no member is called %s; a replacement keeps the id of one of %s"
              .formatted(wanted.id(), seats.keySet()));
    }
    List<String> survivors = Member.addresses(seats.values());
    if (survivors.contains(wanted.address())) {
      throw conflict("another member is at " + wanted.address());
    }
    boolean moves = !old.address().equals(wanted.address());
    if (moves && Poller.poll(network, List.of(old.address()), List.of()).containsKey(old.id())) {
      throw conflict(old + " still answers; stop it first");
    }
    seats.put(old.id(), moves ? old.replacedBy(wanted.address()) : old);
    if (!force) {
      var round =
          new RollCall(List.copyOf(seats.keySet()), Poller.poll(network, survivors, List.of()));
      checkNothingIsLost(old, round);
    }
    List<Member> members = List.copyOf(seats.values());
    var news = GroupRequest.Poll.of(Roster.NO_GROUP, members, force ? Set.of(old.id()) : Set.of());
    Set<String> told = Poller.poll(network, survivors, news).keySet();
    if (told.isEmpty()) {
      throw new TidemarkException(
          ErrorCode.UNAVAILABLE, "no other member confirmed the replacement; run it again");
    }
    return new Outcome(members, List.copyOf(told));
  }

  private static void checkNothingIsLost(Member old, RollCall round) {
    var doubtful = new TreeSet<>(round.doubtfulMajority());
    if (doubtful.remove(old.id())) {
      throw conflict(
          ("%s restarted or down, so cannot vouch for what %s held. If a disk there is an old copy"
                  + " or is empty, changes that were confirmed may be lost for good. Bring %s back"
                  + " if you can. If you are sure of those disks, or accept the risk, add --force.")
              .formatted(
                  String.join(" and ", doubtful) + (doubtful.size() == 1 ? " is" : " are"),
                  old.id(),
                  old.id()));
    }
  }

  private static Map<String, Member> seats(Collection<MemberStatus> statuses) {
    return statuses.stream()
        .flatMap(status -> status.roster().stream())
        .collect(
            Collectors.toMap(
                Member::id, m -> m, BinaryOperator.maxBy(Roster.SUCCESSION), TreeMap::new));
  }

  private static TidemarkException conflict(String message) {
    return new TidemarkException(ErrorCode.CONFLICT, message);
  }
}
