package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.group.GroupRequest;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.Network;
import dev.tidemark.coordinator.group.Roster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadRoundsTest {
  @TempDir Path dir;
  private final List<CompletableFuture<byte[]>> heartbeats = new ArrayList<>();
  private long term = 1;

  private ReadRounds leaderOf(int size) throws IOException {
    List<Member> members =
        IntStream.rangeClosed(1, size)
            .mapToObj(i -> new Member("c" + i, "localhost:" + i))
            .toList();
    Network network =
        (_, _, _) -> {
          heartbeats.add(new CompletableFuture<>());
          return heartbeats.getLast();
        };
    var roster = new Roster(dir.resolve("roster"), "c1", members);
    return new ReadRounds(roster, network, ForkJoinPool.commonPool(), () -> term);
  }

  private void answer(int heartbeat) {
    heartbeats.get(heartbeat).complete(new byte[0]);
  }

  /** These are the answers that a leader finds waiting when it wakes from a pause. */
  @Test
  void answersToHeartbeatsFromBeforeAReadDoNotConfirmIt() throws IOException {
    ReadRounds rounds = leaderOf(3);
    CompletableFuture<Void> first = rounds.confirm(1);
    List<CompletableFuture<Void>> later = List.of(rounds.confirm(1), rounds.confirm(1));
    answer(0);
    answer(1);
    assertThat(first).isCompleted();
    assertThat(later).noneMatch(CompletableFuture::isDone);
    answer(2);
    assertThat(later).allSatisfy(read -> assertThat(read).isCompleted());
    assertThat(heartbeats).as("the later reads share one round").hasSize(4);
  }

  @Test
  void itTakesAMajorityAndTheSameTermThroughout() throws IOException {
    ReadRounds rounds = leaderOf(5);
    CompletableFuture<Void> read = rounds.confirm(1);
    answer(0);
    assertThat(read).isNotDone();
    term = 3;
    answer(1);
    assertThat(read).isCompletedExceptionally();
    term = 0;
    assertThat(rounds.confirm(0)).isCompletedExceptionally();
  }

  @Test
  void aReadNeedsNoDisk() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      ReplicatedLog leader = group.get(group.leader()).log;
      group.ids().forEach(id -> group.slowDisk(id, Double.MAX_VALUE));
      leader.confirm(leader.leadingTerm()).join();
      group.ids().forEach(id -> group.slowDisk(id, 0));
    }
  }

  @Test
  void aMemberThatHasForgottenTheLaterTermDoesNotAnswerForTheEarlier() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      String old = group.leader();
      long oldTerm = group.get(old).log.leadingTerm();
      var heartbeat = new GroupRequest.Confirm(group.members.get(old), oldTerm);
      String forgetful = group.others(old).getFirst();
      group.stop(forgetful);
      group.saveDisk(forgetful);
      group.startAll();
      assertThat(group.get(forgetful).log.serve(heartbeat)).isCompleted();

      group.faults(old, Set.of("*"), Set.of("*"));
      TestGroup.until("a new leader", () -> !group.leader().equals(old));
      group.write(1);
      assertThat(group.get(forgetful).log.serve(heartbeat)).isCompletedExceptionally();
      group.stop(forgetful);
      group.rollBack(forgetful);
      group.start(forgetful);
      assertThat(group.get(forgetful).log.serve(heartbeat)).isCompletedExceptionally();
    }
  }
}
