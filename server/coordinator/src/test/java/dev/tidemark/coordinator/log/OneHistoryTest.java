package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.group.LogEnd;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.AutoCloseableLock;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member never holds, or confirms, an entry that is not of the committed history. */
@Timeout(120)
class OneHistoryTest {
  private static final String BEFORE_A_VOTE = "RaftServerImpl.requestVote";

  @TempDir Path dir;

  @ParameterizedTest(name = "snapshot at entry {0} of 4")
  @ValueSource(ints = {1, 2, 4, 5})
  void aSnapshotTakesADeposedLeadersEntriesWithIt(int entry) throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      var play = new Puppets(group);
      play.append(play.first, play.start.term(), play.start, -1, "a", "b", "c", "d").join();
      LogEnd snapshot = play.at(1, entry);
      play.install(play.second, snapshot, Puppets.snapshotOf(List.of("theirs"))).join();
      TestGroup.until("it is loaded", () -> play.follower.ledger.restores > 0);

      RaftLog log = play.follower.log.raftLog();
      for (int stale = 1; stale <= 4; stale++) {
        assertThat(log.getTermIndex(play.start.index() + stale)).as("a stale entry").isNull();
      }
      commitAfter(play, snapshot, "next");
      assertThat(play.follower.ledger.entries()).containsExactly("theirs", "next");
    }
  }

  @Test
  void aLogThatHasTheSnapshotsLastEntryKeepsAllThatItConfirmed() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      var play = new Puppets(group);
      play.append(play.first, play.start.term(), play.start, -1, "a", "b", "c", "d").join();
      play.install(play.first, play.at(0, 2), Puppets.snapshotOf(List.of("1", "a", "b"))).join();

      assertThat(play.follower.log.raftLog().getFlushIndex())
          .as("the end of its synced entries")
          .isEqualTo(play.at(0, 4).index());
      commitAfter(play, play.at(0, 4), "e");
      assertThat(play.follower.ledger.entries()).endsWith("a", "b", "c", "d", "e");
    }
  }

  /** The voter holds the log's lock, so the append gets past its check of the term and waits. */
  @Test
  void aVoteDoesNotOverlookAnEntryThatIsThenConfirmed() throws Exception {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      var play = new Puppets(group);
      var log = (RaftLogBase) play.follower.log.raftLog();
      var held = new CompletableFuture<AutoCloseableLock>();
      var resume = new CompletableFuture<Void>();
      long term = 1_000_000; // The hook is shared with the tests that run beside this one.
      CodeInjectionForTesting.put(
          BEFORE_A_VOTE,
          (_, _, args) -> {
            if (args[0].equals(term)) {
              held.complete(log.readLock());
              resume.join();
            }
            return true;
          });
      CompletableFuture<byte[]> vote =
          play.askForVote(play.second, term, play.start)
              .whenComplete((_, _) -> held.join().close());
      var _ = held.join();
      var append =
          new FutureTask<>(() -> play.append(play.first, play.start.term(), play.start, -1, "a"));
      Thread.ofPlatform().start(append);
      Thread.sleep(RatisSettings.ELECTION_MAX_MS); // It votes only once its leader is silent.
      resume.complete(null);

      assertThat(RequestVoteReplyProto.parseFrom(vote.join()).getServerReply().getSuccess())
          .isTrue();
      assertThat(isConfirmed(append.get())).as("the old leader's entry is confirmed").isFalse();
    } finally {
      CodeInjectionForTesting.remove(BEFORE_A_VOTE);
    }
  }

  private static boolean isConfirmed(CompletableFuture<byte[]> reply) throws IOException {
    byte[] bytes = reply.exceptionally(_ -> null).join();
    return bytes != null
        && AppendEntriesReplyProto.parseFrom(bytes).getResult()
            == AppendEntriesReplyProto.AppendResult.SUCCESS;
  }

  private static void commitAfter(Puppets play, LogEnd previous, String entry) {
    String leader = previous.term() == play.start.term() ? play.first : play.second;
    TestGroup.until(
        "it applies " + entry,
        () -> {
          var _ =
              isConfirmed(
                  play.append(leader, previous.term(), previous, previous.index() + 1, entry));
          return play.follower.ledger.entries().contains(entry);
        });
  }
}
