package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage that a running member's disk takes stays on that disk, and keeps nobody out. */
class DamagedLeaderTest {
  @TempDir Path dir;

  @Test
  void aDamagedSnapshotIsWrittenAgainAndNeverSent() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      String leader = group.leader();
      String away = group.others(leader).getFirst();
      group.onlyCandidate = leader;
      group.stop(away);
      group.write(8, "x".repeat(Parts.MAX_BYTES));
      TestGroup.until(
          "the log is trimmed",
          () -> {
            group.write(20);
            return group.get(leader).log.firstIndex() > 5;
          });
      group.useSnapshot(leader, file -> Damage.flip(file, Files.size(file) - 6, 0));

      group.start(away);
      assertCatchesUp(group, away, leader);
    }
  }

  @Test
  void aSnapshotIsSentInPlaceOfEntriesThatCannotBeRead() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      String leader = group.leader();
      String away = group.others(leader).getFirst();
      group.onlyCandidate = leader;
      group.stop(away);
      group.write(40, "x".repeat(Parts.MAX_BYTES / 2));
      for (Path file : Damage.logFiles(group, leader)) {
        if (file.getFileName().toString().contains("-")) {
          Damage.flip(file, Files.size(file) - 1, 0);
        }
      }

      group.start(away);
      assertCatchesUp(group, away, leader);
    }
  }

  @Test
  void aDamagedSnapshotIsRefusedByItsReceiver() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      var play = new Puppets(group);
      byte[] snapshot = Puppets.snapshotOf(List.of("theirs"));
      snapshot[snapshot.length - 6] ^= 1;
      assertThatThrownBy(play.install(play.second, play.at(1, 9), snapshot)::join)
          .hasMessageContaining("damaged");
      assertThat(play.follower.log.snapshotIndex()).isNegative();
      group.startAll().assertNothingLost();
    }
  }

  /** A folder cannot be renamed over a link. */
  @Test
  void aMemberWhoseSwapOfSnapshotsFailsStops() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      var play = new Puppets(group);
      String id = play.follower.member.id();
      Path folder = group.files(id, "sm").getFirst();
      Files.delete(folder);
      Files.createSymbolicLink(folder, folder.resolveSibling("nowhere"));
      assertThatThrownBy(
              play.install(play.second, play.at(1, 9), Puppets.snapshotOf(List.of()))::join)
          .hasMessageContaining("rename");
      assertThat(play.follower.failure).isDone();
    }
  }

  private static void assertCatchesUp(TestGroup group, String away, String leader) {
    TestGroup.until(away + " is ready", () -> group.get(away).log.isReady());
    group.assertNothingLost();
    assertThat(group.get(leader).log.warning().orElseThrow()).contains("could not be read");
    assertThat(group.get(away).log.warning()).isEmpty();
  }
}
