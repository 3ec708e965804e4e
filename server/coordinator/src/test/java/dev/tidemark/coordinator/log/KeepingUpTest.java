package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.group.GroupRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member that cannot take what the leader sends does not pass for a sound one. */
class KeepingUpTest {
  @TempDir Path dir;

  private final AtomicLong applied = new AtomicLong();
  private final AtomicLong now = new AtomicLong();
  private final ApplyLag applyLag = new ApplyLag(applied::get, now::get);

  @Test
  void aFollowerWhoseDiskHangsIsNeitherReadyNorUpUntilItIsMended() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.onlyCandidate = group.leader();
      ReplicatedLog leader = group.get(group.leader()).log;
      String sick = group.others(group.leader()).getFirst();
      String sound = group.others(group.leader()).getLast();
      ReplicatedLog log = group.get(sick).log;
      TestGroup.until("it is up", () -> leader.poller().isUp(sick));

      group.slowDisk(sick, 3_600_000);
      try {
        group.write(3);
        TestGroup.until("it is not ready", () -> !log.isReady());
        TestGroup.until("it is not up", () -> !leader.poller().isUp(sick));
        assertThat(log.warning().orElseThrow()).contains("behind the leader's");
        assertThat(group.get(sound).log.isReady()).isTrue();
      } finally {
        group.slowDisk(sick, 0);
      }

      TestGroup.until("it is back", () -> log.isReady() && leader.poller().isUp(sick));
      assertThat(log.warning()).isEmpty();
      group.assertNothingLost();
    }
  }

  @Test
  void aMemberStopsIfItCannotWriteAChunkButNotIfOneIsOutOfTurn() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      var play = new Puppets(group);
      var transfer = UUID.randomUUID();
      var bytes = new byte[100];
      var _ = play.chunk(play.second, play.at(1, 9), transfer, 0, bytes, false).join();
      assertThatThrownBy(play.chunk(play.second, play.at(1, 9), transfer, 5, bytes, false)::join);
      assertThat(play.follower.failure).isNotDone();

      Path arrivals = group.files(play.follower.member.id(), "tmp").getFirst();
      FileUtils.deleteFully(arrivals);
      Files.createFile(arrivals);
      assertThatThrownBy(play.chunk(play.second, play.at(1, 9), transfer, 1, bytes, false)::join);
      assertThat(play.follower.failure).isDone();
    }
  }

  @Test
  void oneThatMovesButStaysFarBackIsBehindThroughout() {
    for (long second = 0; second < 60; second++) {
      now.set(second * 1_000);
      applyLag.heard(100 + second);
      applied.set(100 + second - 20);
      assertThat(applyLag.isBehind()).isEqualTo(now.get() >= ApplyLag.ALLOWED_MS);
    }
  }

  @Test
  void onlyALeaderLowersWhatIsDue() {
    applied.set(50);
    applyLag.heard(100);
    applyLag.heard(GroupRequest.Poll.NOT_LEADING);
    now.addAndGet(ApplyLag.ALLOWED_MS);
    assertThat(applyLag.isBehind()).isTrue();

    applyLag.heard(50);
    now.addAndGet(ApplyLag.ALLOWED_MS);
    assertThat(applyLag.isBehind()).isFalse();
  }
}
