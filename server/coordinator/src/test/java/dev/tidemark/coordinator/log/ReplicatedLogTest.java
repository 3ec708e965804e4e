package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicatedLogTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void survivesARestartOfTheWholeGroup(int size) throws IOException {
    try (var group = new TestGroup(dir, size, 20).startAll()) {
      group.write(70);
      group.stopAll();
      group.startAll().assertNothingLost();
    }
  }

  @Test
  void trimsTheLogAndSendsALaggardTheSnapshot() throws IOException {
    try (var group = new TestGroup(dir, 3, 4).startAll()) {
      String leader = group.leader();
      String laggard = group.others(leader).getFirst();
      group.stop(laggard);
      group.write(2, "x".repeat(2 * Parts.MAX_BYTES + 1));
      TestGroup.until(
          "the log is trimmed",
          () -> {
            group.write(1, "y".repeat(10_000));
            return group.get(leader).log.firstIndex() > 5;
          });

      group.startAll().assertNothingLost();
      assertThat(group.get(laggard).ledger.restores).isPositive();
      group.stop(laggard);
      group.startAll().assertNothingLost();
    }
  }

  @Test
  void fewLargeEntriesCauseASnapshotToo() throws IOException {
    try (var group = new TestGroup(dir, 1, 20_000).startAll()) {
      group.write(100);
      assertThat(group.get("c1").log.snapshotIndex()).isNegative();
      String padding = "x".repeat(Parts.MAX_BYTES / 2);
      group.write(Math.toIntExact(ReplicaMachine.MAX_LOG_BYTES / padding.length()), padding);
      group.writeUntilSnapshot("c1");
      assertThat(group.get("c1").log.snapshotIndex()).isLessThan(1_000);
    }
  }

  @Test
  void aLeaderWhoseOtherTrafficIsStuckGoesOnCommitting() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      TestGroup.until(
          "a leader commits while its event loop is held",
          () -> {
            TestGroup.Running leader = group.get(group.leader());
            var held = new CompletableFuture<Void>();
            var released = new CompletableFuture<Void>();
            leader
                .wire
                .eventLoop()
                .execute(
                    () -> {
                      held.complete(null);
                      released.join();
                    });
            held.join();
            boolean committed = group.tryWrite(leader, "");
            released.complete(null);
            return committed;
          });
      group.assertNothingLost();
    }
  }

  @Test
  void aLeaderThatIsCutOffOneWayConfirmsNothingAndIsReplaced() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.write(3);
      String old = group.leader();
      group.faults(old, Set.of(), Set.of("*"));
      assertThat(group.tryWrite(group.get(old), "")).isFalse();
      group.write(3);
      assertThat(group.leader()).isNotEqualTo(old);
      group.faults(old, Set.of(), Set.of());
      group.assertNothingLost();
    }
  }

  @Test
  void aLeaderWhoseDiskHangsGivesWay() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.write(1);
      String old = group.leader();
      group.slowDisk(old, Double.MAX_VALUE);
      group.write(3);
      assertThat(group.leader()).isNotEqualTo(old);
      group.slowDisk(old, 0);
      group.assertNothingLost();
    }
  }

  @Test
  void followersWhoseDisksAreSlowerThanAnElectionStillConfirm() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.write(1);
      group.ids().forEach(id -> group.slowDisk(id, 2 * RatisSettings.ELECTION_MAX_MS));
      group.write(1);
      group.ids().forEach(id -> group.slowDisk(id, 0));
      group.assertNothingLost();
    }
  }

  /** Few entries, but more bytes than a stream may have out, wait for both followers. */
  @Test
  void aBurstOfLargeEntriesIsConfirmed() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.assertNothingLost();
      group.others(group.leader()).forEach(id -> group.slowDisk(id, 200));
      group.write(1, "x".repeat(12 * Parts.MAX_BYTES));
      group.ids().forEach(id -> group.slowDisk(id, 0));
      group.assertNothingLost();
    }
  }

  /** It refuses those entries when they come again, since it knows that they are committed. */
  @Test
  void aFollowerWhoseConfirmationsWereLostGetsLaterEntries() throws Exception {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.assertNothingLost();
      String unheard = group.others(group.leader()).getFirst();
      group.faults(unheard, Set.of("*"), Set.of());
      group.assertNothingLost();
      group.faults(unheard, Set.of(), Set.of());
      Thread.sleep(RatisSettings.ELECTION_MAX_MS * 3 / 2); // Until the leader's stream gives up.
      group.assertNothingLost();
    }
  }

  /** The disks hang for longer than a request waits, so the leader sends the entries again. */
  @Test
  void anEntryIsConfirmedOnlyOnceAFollowerHasSyncedIt() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.assertNothingLost();
      String leader = group.leader();
      group.others(leader).forEach(id -> group.slowDisk(id, Double.MAX_VALUE));
      ReplicatedLog log = group.get(leader).log;
      var appends = List.of(log.append(new byte[] {'a'}), log.append(new byte[] {'b'}));
      await()
          .during(Duration.ofMillis(Transport.WRITE_TIMEOUT_MS + 1_000))
          .until(() -> appends.stream().noneMatch(CompletableFuture::isDone));
      group.slowDisk(group.others(leader).getFirst(), 0);
      assertThat(appends).allMatch(CompletableFuture::join);
      group.slowDisk(group.others(leader).getLast(), 0);
      group.assertNothingLost();
    }
  }

  @Test
  void aTornEntryIsFetchedAgain() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.write(5, "x".repeat(100));
      group.assertNothingLost();
      group.stop("c2");
      for (Path segment : group.files("c2", "log_inprogress")) {
        Damage.flip(segment, Files.size(segment) - 10, 0);
      }
      group.startAll().assertNothingLost();
      group.stopAll();
      group.startAll().assertNothingLost();
    }
  }

  @Test
  void aSnapshotThatDoesNotFitStopsTheMemberAndLosesNothing() throws IOException {
    try (var group = new TestGroup(dir, 1, 5).startAll()) {
      group.writeUntilSnapshot("c1");
      TestGroup.Running member = group.get("c1");
      member.ledger.diskFull = true;
      TestGroup.until("it fails", () -> group.tryWrite(member, "") && member.failure.isDone());
      assertThat(member.failure.join()).hasMessage("could not write a snapshot");
      group.stopAll();
      group.startAll().assertNothingLost();
    }
  }
}
