package dev.tidemark.coordinator.group;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the other members, to pass the gate, to spread the roster and to know who is up. */
public final class Poller {
  private static final Logger LOG = LoggerFactory.getLogger(Poller.class);
  private static final long TIMEOUT_MS = 1_000;

  /** This member's Raft term. */
  public interface Term {
    /** Saves it, unless a later one is saved. */
    void raiseTo(long term) throws IOException;
  }

  private final Roster roster;
  private final RejoinGuard gate;
  private final Network network;
  private final PollAdmission admission;
  private final Supplier<MemberStatus> own;
  private final Map<String, Integer> missedRounds = new HashMap<>();
  private volatile RollCall latest = new RollCall(List.of(), Map.of());
  private volatile String condition = "starting";

  public Poller(
      Roster roster,
      RejoinGuard gate,
      Network network,
      Witness witness,
      Supplier<MemberStatus> own,
      Term term) {
    this.roster = roster;
    this.gate = gate;
    this.network = network;
    this.admission = new PollAdmission(roster, witness, term);
    this.own = own;
  }

  /** Asks {@code addresses} at once, and returns the status of those that answer, by id. */
  public static Map<String, MemberStatus> poll(
      Network network, List<String> addresses, List<Member> roster) {
    return poll(network, addresses, GroupRequest.Poll.of(Roster.NO_GROUP, roster, Set.of()));
  }

  static Map<String, MemberStatus> poll(
      Network network, List<String> addresses, GroupRequest.Poll poll) {
    byte[] request = poll.encode();
    List<CompletableFuture<Optional<MemberStatus>>> answers = new ArrayList<>();
    for (String address : addresses) {
      answers.add(
          network
              .ask(address, request, TIMEOUT_MS)
              .thenApply(reply -> Optional.of(Format.decode(reply, MemberStatus.class)))
              .exceptionally(_ -> Optional.empty()));
    }
    Map<String, MemberStatus> statuses = new TreeMap<>();
    answers.forEach(answer -> answer.join().ifPresent(s -> statuses.put(s.member().id(), s)));
    return statuses;
  }

  /** Gives the others what the roster holds, and returns their answers. For any thread. */
  public Map<String, MemberStatus> tellOthers() {
    return tellOthers(GroupRequest.Poll.NOT_LEADING);
  }

  private Map<String, MemberStatus> tellOthers(long applied) {
    var request =
        new GroupRequest.Poll(
            roster.group(),
            roster.members(),
            Set.of(),
            roster.forcedAtMs(),
            applied,
            roster.skips());
    return poll(network, Member.addresses(roster.others()), request);
  }

  /**
   * Runs one round, and blocks until every member has answered or timed out.
   *
   * @param applied as in {@link GroupRequest.Poll#applied}
   */
  public void round(long applied) throws IOException {
    Map<String, MemberStatus> answers = tellOthers(applied);
    for (MemberStatus answer : answers.values()) {
      roster.merge(answer.group(), answer.roster());
      roster.forced(answer.group(), answer.forcedAtMs());
      roster.learn(answer.group(), answer.skips());
    }
    MemberStatus self = own.get();
    answers.put(self.member().id(), self);
    // An answer counts only if both sides agree on who is in the group.
    answers.values().removeIf(s -> !roster.seats(s.member()) || !s.roster().equals(self.roster()));
    var round = new RollCall(self.roster().stream().map(Member::id).toList(), answers);
    latest = round;
    for (String seat : round.seats()) {
      boolean missed = self.leading() && !round.takesPart(seat);
      missedRounds.put(seat, missed ? missedRounds.getOrDefault(seat, 0) + 1 : 0);
    }
    answers.values().stream().filter(s -> !s.blank()).forEach(s -> roster.found(s.member().id()));

    Optional<String> obstacle = gate.isOpen() ? Optional.empty() : admission.obstacle(round);
    if (!gate.isOpen() && obstacle.isEmpty()) {
      gate.heard(round.heard());
    }
    report(obstacle.orElse(""));
  }

  /** What should follow {@code committed}, by the latest rounds. For the thread that runs them. */
  public Attendance review(Attendance committed) {
    return committed.next(latest, missedRounds);
  }

  /** Whether the member answered the last round, had passed its gate, and was keeping up. */
  public boolean isUp(String id) {
    MemberStatus status = latest.answers().get(id);
    return status != null && status.caughtUp() && !status.behind();
  }

  /** What each other member that {@link #isUp} last said of itself, unless it is absent. */
  public Map<String, Fitness> fitnessOfOthers(Attendance attendance) {
    return latest.answers().values().stream()
        .filter(status -> !status.member().id().equals(roster.self().id()))
        .filter(status -> isUp(status.member().id()) && attendance.isPresent(status.member().id()))
        .collect(Collectors.toMap(status -> status.member().id(), MemberStatus::fitness));
  }

  /** Where this member is in its start, in words for an operator. */
  public String condition() {
    return condition;
  }

  /** Whether it is held only for want of a node or a worker, which may be waiting to be started. */
  public boolean awaitsWitness() {
    return condition.endsWith(PollAdmission.AWAITS_WITNESS);
  }

  private void report(String obstacle) {
    String now =
        !roster.seats(roster.self())
            ? "replaced: its seat belongs to " + roster.seat(roster.self().id())
            : switch (gate.stage()) {
              case HELD -> "held " + obstacle;
              case CATCHING_UP -> "catching up";
              case OPEN -> "caught up";
            };
    if (!now.equals(condition)) {
      condition = now;
      LOG.info("Coordinator {} is {}", roster.self().id(), now);
    }
  }

  /** The failure of an operator's command whose poll came back empty. */
  public static TidemarkException nobodyAnswers(Collection<String> addresses) {
    return new TidemarkException(
        ErrorCode.UNAVAILABLE,
        "no coordinator answers at %s. Give their cluster ports, and --tls-dir if they use TLS. Use the release that they run"
            .formatted(addresses));
  }
}
