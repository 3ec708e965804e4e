package dev.tidemark.coordinator.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.wire.Reach;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** Three members, each with its own account, whose lead moves as the leader's says. */
class GivingWayTest {
  private static final long HOUR_MS = 3_600_000;
  private static final Condition WELL = new Condition(1, 300, 4);

  /** What is true of a member during one round. */
  private record Condition(long syncMs, int nodes, int workers) {}

  private final Map<String, GivingWay> accounts = new TreeMap<>();
  private final Map<String, LongFunction<Condition>> conditions = new TreeMap<>();
  private final Map<String, Long> waitedMs = new TreeMap<>();
  private final List<Long> changedAtMs = new ArrayList<>();
  private final Random random = new Random(0);
  private String leader = "a";
  private boolean writing = true;
  private long nowMs;

  GivingWayTest() {
    for (String id : List.of("a", "b", "c")) {
      accounts.put(id, new GivingWay(0));
      set(id, WELL);
    }
  }

  @RepeatedTest(20)
  void aSickLeaderGivesWayOnceAndSoon(RepetitionInfo seed) {
    random.setSeed(seed.getCurrentRepetition());
    set(
        "a",
        switch (seed.getCurrentRepetition() % 3) {
          case 0 -> new Condition(random.nextLong(40, 5_000), 300, 4);
          case 1 -> new Condition(1, random.nextInt(270), 4);
          default -> new Condition(1, 300, 0);
        });
    run(HOUR_MS);
    assertThat(changedAtMs).singleElement().matches(atMs -> atMs < 2_500);
  }

  @RepeatedTest(20)
  void hiccupsAndStragglersChangeNothing(RepetitionInfo seed) {
    random.setSeed(seed.getCurrentRepetition());
    for (String id : accounts.keySet()) {
      long offsetMs = random.nextInt(5_000);
      conditions.put(
          id,
          atMs ->
              (atMs + offsetMs) % 5_000 < 500
                  ? new Condition(random.nextInt(900), random.nextInt(300), random.nextInt(4))
                  : new Condition(random.nextInt(40), random.nextInt(280, 301), 4));
    }
    run(HOUR_MS);
    assertThat(changedAtMs).isEmpty();
  }

  @Test
  void aDiskThatIsSlowMostOfTheTimeIsSlow() {
    conditions.put("a", atMs -> atMs % 2_000 < 500 ? WELL : new Condition(400, 300, 4));
    run(10_000);
    assertThat(changedAtMs).hasSize(1);
  }

  @Test
  void oneSlowSyncBeforeAQuietSpellChangesNothing() {
    set("a", new Condition(400, 300, 4));
    run(500);
    writing = false;
    run(HOUR_MS);
    assertThat(changedAtMs).isEmpty();
  }

  @Test
  void aLeadersOwnPauseCountsAsOneRound() {
    nowMs += HOUR_MS;
    set("a", new Condition(1, 0, 0));
    run(1);
    set("a", WELL);
    run(HOUR_MS);
    assertThat(changedAtMs).isEmpty();
  }

  @Test
  void oneQuickDiskIsNoMajority() {
    set("a", new Condition(300, 300, 4));
    set("b", new Condition(200, 300, 4));
    run(HOUR_MS);
    assertThat(changedAtMs).isEmpty();
  }

  @Test
  void lostLinksAreWorseThanASlowDiskAndBetterThanOneThatHangs() {
    set("a", new Condition(1, 200, 4));
    set("b", new Condition(300, 300, 4));
    set("c", new Condition(1, 200, 4));
    run(HOUR_MS);
    assertThat(leader).isEqualTo("b");
    set("b", new Condition(60_000, 300, 4));
    run(HOUR_MS);
    assertThat(changedAtMs).hasSize(2);
  }

  @Test
  void aSicknessThatComesWithTheLeadMovesItEverMoreSeldom() {
    conditions.replaceAll((id, _) -> _ -> id.equals(leader) ? new Condition(99, 300, 4) : WELL);
    run(HOUR_MS);
    changedAtMs.clear();
    run(HOUR_MS);
    assertThat(changedAtMs).hasSizeLessThan(5);
  }

  @Test
  void aNodeThatOnlyAFollowerHearsNowAndThenChangesNothing() {
    var fitful = new Reach.Count(new Reach.Peers(3, 2), new Reach.Peers(1, 1));
    assertThat(
            new Fitness(1, 0, Reach.Count.steady(2, 1)).reachesFewerThan(new Fitness(1, 0, fitful)))
        .isFalse();
  }

  @Test
  void aPlannedStopPassesOverASickFollower() {
    var all = Reach.Count.steady(9, 2);
    assertThat(
            GivingWay.fittest(
                Map.of(
                    "slow",
                    new Fitness(300, 0, all),
                    "cut",
                    new Fitness(1, 0, Reach.Count.NONE),
                    "well",
                    new Fitness(1, 0, all),
                    "fair",
                    new Fitness(20, 0, all))))
        .containsExactlyInAnyOrder("well", "fair");
  }

  private void set(String id, Condition lasting) {
    conditions.put(id, _ -> lasting);
  }

  private void run(long forMs) {
    for (long endMs = nowMs + forMs; nowMs < endMs; ) {
      long roundMs = random.nextLong(500, 600);
      nowMs += roundMs;
      var said = new TreeMap<String, Fitness>();
      conditions.forEach(
          (id, condition) -> {
            Condition now = condition.apply(nowMs);
            long waited = waitedMs.merge(id, writing ? roundMs : 0, Long::sum);
            said.put(
                id,
                new Fitness(now.syncMs(), waited, Reach.Count.steady(now.nodes(), now.workers())));
          });
      String led = leader;
      accounts.forEach(
          (id, account) -> {
            var others = new TreeMap<>(said);
            Fitness own = Objects.requireNonNull(others.remove(id));
            List<String> heirs =
                account.review(nowMs, own, id.equals(led) ? others : Map.of(), 3).stream()
                    .sorted()
                    .toList();
            if (!heirs.isEmpty()) {
              leader = heirs.get(random.nextInt(heirs.size()));
              changedAtMs.add(nowMs);
            }
          });
    }
  }
}
