package dev.tidemark.coordinator.group;

import dev.tidemark.coordinator.disk.Format;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the other members, to pass the gate, to spread the roster and to know who is up. */
public final class Poller {
  private static final Logger LOG = LoggerFactory.getLogger(Poller.class);
  private static final long TIMEOUT_MS = 1_000;

  private final Roster roster;
  private final Gate gate;
  private final Network network;
  private final Supplier<Standing> own;
  private volatile Map<String, Standing> heard = Map.of();
  private volatile String condition = "starting";

  public Poller(Roster roster, Gate gate, Network network, Supplier<Standing> own) {
    this.roster = roster;
    this.gate = gate;
    this.network = network;
    this.own = own;
  }

  /** Asks {@code addresses} at once, and returns the standing of those that answer, by id. */
  public static Map<String, Standing> poll(
      Network network, List<String> addresses, List<Member> roster) {
    byte[] request = Format.encode(new GroupRequest.Poll(roster));
    List<CompletableFuture<Optional<Standing>>> answers = new ArrayList<>();
    for (String address : addresses) {
      answers.add(
          network
              .ask(address, request, TIMEOUT_MS)
              .thenApply(reply -> Optional.of(Format.decode(reply, Standing.class)))
              .exceptionally(_ -> Optional.empty()));
    }
    Map<String, Standing> standings = new TreeMap<>();
    answers.forEach(answer -> answer.join().ifPresent(s -> standings.put(s.member().id(), s)));
    return standings;
  }

  /** Runs one round, and blocks until every member has answered or timed out. */
  public void round() throws IOException {
    Map<String, Standing> answers =
        poll(network, Member.addresses(roster.others()), roster.members());
    for (Standing answer : answers.values()) {
      roster.merge(answer.roster());
    }
    Standing self = own.get();
    answers.put(self.member().id(), self);
    // An answer counts only if both sides agree on who is in the group.
    answers.values().removeIf(s -> !roster.seats(s.member()) || !s.roster().equals(self.roster()));
    heard = answers;

    List<Member> missing =
        self.roster().stream().filter(m -> !answers.containsKey(m.id())).toList();
    if (missing.isEmpty()) {
      gate.heard(List.copyOf(answers.values()));
    }
    gate.reached(self.logEnd());
    report(missing);
  }

  /** Whether the member answered the last round and had passed its gate. */
  public boolean isUp(String id) {
    Standing standing = heard.get(id);
    return standing != null && standing.caughtUp();
  }

  /** Where this member is in its start, in words for an operator. */
  public String condition() {
    return condition;
  }

  private void report(List<Member> missing) {
    String now;
    if (!roster.seats(roster.self())) {
      now = "replaced: its seat belongs to " + roster.seat(roster.self().id());
    } else if (gate.isHeld()) {
      now = "held until it hears from " + missing + ", with the same list of members";
    } else {
      now = gate.isOpen() ? "caught up" : "catching up";
    }
    if (!now.equals(condition)) {
      condition = now;
      LOG.info("Coordinator {} is {}", roster.self().id(), now);
    }
  }
}
