package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.known.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that come back having forgotten what they confirmed. */
class OldDiskTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 5);

  @TempDir Path dir;

  @ParameterizedTest(name = "wiped: {0}")
  @ValueSource(booleans = {false, true})
  void theCatalogWaitsForTheOnlyMemberThatStillHoldsAChange(boolean wiped) throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      String a = group.leader();
      String b = group.others(a).getFirst();
      String c = group.others(a).getLast();
      group.write(3);
      group.assertNothingLost();
      group.stop(b);
      group.saveDisk(b);
      group.startAll();

      group.faults(c, Set.of("*"), Set.of("*"));
      group.write(3); // Only A and B hold these.
      group.stop(a);
      group.stop(b);
      if (wiped) {
        group.wipe(b);
      } else {
        group.rollBack(b);
      }
      group.start(b);
      group.faults(c, Set.of(), Set.of());

      group.assertNobodyLeads();
      assertThat(group.get(b).log.poller().condition()).contains("held", a + "=");
      (wiped ? group.startAllWithOperator() : group.startAll()).assertNothingLost();
    }
  }

  /** To the two that can talk, this is the case above, in which they must elect nobody. */
  @Test
  @KnownBug(id = "LOAD-6", fails = "the other two elect a leader")
  void aSilentLeaderIsReplacedThoughAnotherMemberIsStarting() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.assertNothingLost();
      String leader = group.leader();
      String starting = group.others(leader).getFirst();
      group.stop(starting);
      group.faults(leader, Set.of("*"), Set.of("*"));
      group.start(starting);

      await("the other two elect a leader")
          .atMost(Duration.ofSeconds(5))
          .until(() -> group.get(starting).log.isReady());
    }
  }

  @ParameterizedTest(name = "{0} of three")
  @ValueSource(ints = {1, 2, 3})
  void everyMemberKnowsThatNumbersMustSkipOnceAMajorityHasRestarted(int count) throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.assertNothingLost();
      for (String id : group.ids().subList(0, count)) {
        group.stop(id);
      }
      group.startAll();
      assertThat(group.ids())
          .map(id -> group.get(id).log.status().skips().isOwed())
          .containsOnly(count > 1);
    }
  }

  /** The member that ran on may lack what the other two confirmed. */
  @Test
  void andOnceAMajorityIsGivenUpBesideOneThatRanOn() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.assertNothingLost();
      for (String id : List.of("c1", "c2")) {
        group.stop(id);
        group.wipe(id);
      }
      group.startAllWithOperator();
      assertThat(group.ids()).allMatch(id -> group.get(id).log.status().skips().isOwed());
    }
  }

  @Test
  void andOnceAllHaveGoneBackToBeforeTheirFirstEntry() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.assertNothingLost();
      group.stopAll();
      for (String id : group.ids()) {
        FileUtils.deleteFully(dir.resolve(id).resolve("raft"));
        Files.delete(dir.resolve(id).resolve("applied"));
      }
      group.startAll();
      assertThat(group.ids()).allMatch(id -> group.get(id).log.status().skips().isOwed());
    }
  }

  /** As when it was killed just after it had called an election. */
  @Test
  void aMemberThatRestartsInALaterTermThanTheLeadersCatchesUp() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.write(1);
      String leader = group.leader();
      String candidate = group.others(leader).getFirst();
      group.stop(candidate);
      Files.writeString(
          group.files(candidate, "current").getFirst().resolve("raft-meta"),
          "term=%d\nvotedFor=%s\n".formatted(group.get(leader).log.status().term() + 1, candidate));

      group.startAll().assertNothingLost();
    }
  }

  @Test
  void aLiveLeaderRepairsAWipedFollower() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.write(5);
      group.assertNothingLost();
      String follower = group.others(group.leader()).getFirst();
      group.stop(follower);
      group.wipe(follower);
      group.startAll().assertNothingLost();
    }
  }

  @Test
  void oneWholeDiskIsEnough() throws IOException {
    try (var group = new TestGroup(dir, 3, 5).startAll()) {
      group.write(30);
      group.assertNothingLost();
      group.stopAll();
      group.wipe("c1");
      group.wipe("c2");
      group.startAllWithOperator().assertNothingLost();
    }
  }

  @Test
  void aNewGroupWaitsForAllOfItsMembers() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000)) {
      group.start("c1");
      group.start("c2");
      group.assertNobodyLeads();
      group.startAll().assertNothingLost();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskFromAnEarlierClusterIsHeldHoweverLongItsLog(boolean absent) throws IOException {
    try (var earlier = new TestGroup(dir, 3, 1_000).startAll()) {
      earlier.write(20);
      earlier.assertNothingLost();
      earlier.stopAll();
      earlier.saveDisk("c1");
      for (String id : earlier.ids()) {
        earlier.wipe(id);
      }
    }
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.write(2, "new");
      group.stop("c1");
      if (absent) {
        group.awaitAbsent("c1");
      }
      group.rollBack("c1");
      group.start("c1");
      TestGroup.until(
          "it says why",
          () -> group.get("c1").log.poller().condition().contains("different clusters"));
      group.write(2, "new");
      assertThat(group.get("c1").log.status().caughtUp()).isFalse();
      group.stop("c1");
      group.wipe("c1");
      group.startAll().assertNothingLost();
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("seeds", 2));
  }

  /** Each round stops any members under load, and a minority of the group lose their disks. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void roundsOfCrashesWithWipesAndRollbacks(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    int size = seed % 2 == 0 ? 3 : 5;
    try (var group = new TestGroup(dir, size, 25).startAll()) {
      group.stopAll();
      for (String id : group.ids()) {
        group.saveDisk(id);
      }
      group.startAll();
      var done = new AtomicBoolean();
      CompletableFuture<Void> load = load(group, done);
      try {
        for (int round = 0; round < ROUNDS; round++) {
          crash(group, random);
          group.startAllWithOperator().write(5);
        }
      } finally {
        done.set(true);
        load.join();
      }
      group.assertNothingLost();
      System.out.printf("seed %d: %d confirmed writes kept%n", seed, group.confirmed.size());
    }
  }

  private static void crash(TestGroup group, SplittableRandom random) throws IOException {
    var victims = new ArrayList<>(group.ids());
    Collections.shuffle(victims, random);
    int disksToLose = victims.size() / 2;
    for (String id : victims.subList(0, 1 + random.nextInt(victims.size()))) {
      group.stop(id);
      switch (disksToLose-- > 0 ? random.nextInt(3) : -1) {
        case 0 -> group.wipe(id);
        case 1 -> group.rollBack(id);
        default -> {
          if (random.nextBoolean()) {
            group.saveDisk(id);
          }
        }
      }
      LockSupport.parkNanos(random.nextLong(30_000_000));
    }
  }

  private static CompletableFuture<Void> load(TestGroup group, AtomicBoolean done) {
    String padding = "x".repeat(2_000);
    return CompletableFuture.runAsync(
        () -> {
          while (!done.get()) {
            group.leading().ifPresent(leader -> group.tryWrite(leader, padding));
            LockSupport.parkNanos(1_000_000);
          }
        },
        task -> Thread.ofPlatform().start(task));
  }
}
