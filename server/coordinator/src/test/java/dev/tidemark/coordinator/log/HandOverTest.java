package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.coordinator.group.Fitness;
import dev.tidemark.coordinator.group.LogEnd;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.MemberStatus;
import dev.tidemark.coordinator.group.RejoinGuard;
import dev.tidemark.coordinator.group.SkipOrders;
import dev.tidemark.wire.Connection;
import dev.tidemark.wire.Reach;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No election timeout can succeed here, so any new leader has been elected without one. */
class HandOverTest {
  private static final long PATIENCE_MS = 30_000;

  @TempDir Path dir;

  @Test
  void aLeaderPassesItsLeadOnAmidWrites() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      String old = settle(group);
      var writes = CompletableFuture.runAsync(() -> group.write(200), Thread::startVirtualThread);
      TestGroup.until("writes flow", () -> group.confirmed.size() > 5);

      group.get(old).log.handOver(PATIENCE_MS).join();

      TestGroup.until("another leads", () -> !group.leader().equals(old));
      group.noPreVotes = false;
      writes.join();
      group.assertNothingLost();
    }
  }

  @Test
  void theHeirStandsAlsoIfTheOtherFollowerHasCommittedTheLastEntry() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      String old = settle(group);
      String heir = group.others(old).getFirst();
      String other = group.others(old).getLast();
      group.slowDisk(other, PATIENCE_MS);
      group.write(1);
      group.slowDisk(heir, PATIENCE_MS);
      var last = group.get(old).log.append(new byte[] {'x'});

      var _ = group.get(old).log.handOver(PATIENCE_MS);
      group.slowDisk(other, 0);
      last.join();
      group.slowDisk(heir, 0);

      TestGroup.until("the heir leads", () -> group.leader().equals(heir));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void theFollowerWithTheLongestLogSucceedsALeaderThatDies(int size) throws IOException {
    try (var group = new TestGroup(dir, size, 1_000).startAll()) {
      String old = settle(group);
      String behind = group.others(old).getLast();
      group.faults(old, Set.of(behind), Set.of());
      group.write(1);

      group.stop(old);

      assertThat(group.leader()).isNotIn(old, behind);
      group.noPreVotes = false;
      group.assertNothingLost();
    }
  }

  @Test
  void theSecondOfFourFollowersNeverSplitsTheVote() {
    MemberStatus second = follower(3, 1, true);
    var others = new ArrayList<>(List.of(follower(1, 1, true), follower(2, 1, true)));
    assertThat(HandOver.isHeir(second, others)).as("if the first is silent").isTrue();
    others.add(follower(4, 1, false));
    assertThat(HandOver.isHeir(second, others)).as("if it has yet to notice").isFalse();
    others.set(2, follower(4, 2, false));
    assertThat(HandOver.isHeir(second, others)).as("if it has stood").isFalse();
  }

  private static MemberStatus follower(int number, long term, boolean lostLeader) {
    List<Member> five =
        IntStream.range(0, 5).mapToObj(i -> new Member("c" + i, "localhost:1" + i)).toList();
    return new MemberStatus(
        five.get(number),
        1,
        term,
        new LogEnd(1, number),
        RejoinGuard.Stage.OPEN,
        false,
        false,
        false,
        Set.of(),
        Set.of(),
        0,
        five,
        lostLeader,
        new Fitness(0, 0, Reach.Count.NONE),
        SkipOrders.NONE);
  }

  @Test
  void oneFollowersBrokenConnectionDeposesNobody() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      String leader = settle(group);
      TestGroup.Running cutOff = group.get(group.others(leader).getLast());
      long term = cutOff.log.status().term();

      group.faults(leader, Set.of(cutOff.member.id()), Set.of());
      cutOff.accepted.forEach(Connection::close);

      await().during(Duration.ofSeconds(2)).until(() -> cutOff.log.status().term() == term);
    }
  }

  @Test
  void aLeaderWhoseHeirIsSilentDoesNotWaitForIt() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      String old = settle(group);
      group.noPreVotes = false;
      group.faults(old, Set.of("*"), Set.of("*"));

      assertThat(group.get(old).log.handOver(100)).succeedsWithin(Duration.ofMinutes(1));

      group.faults(old, Set.of(), Set.of());
      group.assertNothingLost();
    }
  }

  @Test
  void anHeirThatNobodyHearsNeverPassesTheGroupsTerm() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      String old = settle(group);
      String heir = group.others(old).getFirst();
      String other = group.others(old).getLast();
      group.slowDisk(other, PATIENCE_MS);
      group.write(1);
      group.faults(heir, Set.of("*"), Set.of());

      group.get(old).log.handOver(ReplicatedLog.HAND_OVER_MS).join();
      group.slowDisk(other, 0);

      await()
          .during(Duration.ofSeconds(2))
          .atMost(Duration.ofMillis(PATIENCE_MS))
          .until(() -> group.get(heir).log.status().term() <= group.get(other).log.status().term());
    }
  }

  @Test
  void norDoesOneThatIsCutOffOnlyAsItAsksForVotes() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      String old = settle(group);
      String heir = group.others(old).getFirst();
      String other = group.others(old).getLast();
      ToLongFunction<String> term = id -> group.get(id).log.status().term();
      long before = term.applyAsLong(old);
      group.slowDisk(other, PATIENCE_MS);
      group.write(1);
      group.cutOffAsItStands = heir;

      group.get(old).log.handOver(ReplicatedLog.HAND_OVER_MS).join();
      group.slowDisk(other, 0);

      await()
          .during(Duration.ofSeconds(5))
          .atMost(Duration.ofMillis(PATIENCE_MS))
          .failFast(
              "the heir has passed the group's term", () -> term.applyAsLong(heir) > before + 1)
          .until(() -> true);
    }
  }

  private static String settle(TestGroup group) {
    group.assertNothingLost();
    TestGroup.until(
        "all are up",
        () -> group.ids().stream().allMatch(group.get(group.leader()).log.poller()::isUp));
    group.noPreVotes = true;
    return group.leader();
  }
}
