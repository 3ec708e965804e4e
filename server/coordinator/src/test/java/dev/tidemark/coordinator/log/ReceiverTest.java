package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.group.GroupRequest;
import dev.tidemark.coordinator.group.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The test plays the leader of a follower whose disk hangs. A call that waited would never end. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReceiverTest {
  @TempDir Path dir;

  @Test
  void aHungDiskHoldsUpNoRequestOfManySmallEntries() throws IOException {
    try (var group = new TestGroup(dir, 3, 100_000).startAll()) {
      var leader = new Leader(group);
      List<CompletableFuture<byte[]>> replies =
          List.of(leader.send(1, 1), leader.send(10_000, 1), leader.send(10_000, 1));
      assertThat(replies).noneMatch(CompletableFuture::isDone);
      group.slowDisk(leader.follower, 0);
      assertThat(matchOf(replies.getLast())).isEqualTo(leader.last);
    }
  }

  @Test
  void aFollowerRefusesEntriesUntilItsDiskCatchesUp() throws IOException {
    try (var group = new TestGroup(dir, 3, 100_000).startAll()) {
      var leader = new Leader(group);
      var replies = new ArrayList<CompletableFuture<byte[]>>();
      for (long sent = 0; sent < 4 * Receiver.MAX_UNSYNCED_BYTES; sent += Parts.MAX_BYTES) {
        replies.add(leader.send(1, Parts.MAX_BYTES));
      }
      assertThat(replies.getLast().exceptionNow()).hasMessageContaining("disk is far behind");
      replies.removeIf(CompletableFuture::isCompletedExceptionally);
      assertThat(replies).isNotEmpty().noneMatch(CompletableFuture::isDone);
      group.slowDisk(leader.follower, 0);
      assertThat(matchOf(replies.getLast())).isEqualTo(leader.last);
      replies.forEach(CompletableFuture::join);
      assertThat(matchOf(leader.send(1, Parts.MAX_BYTES))).isEqualTo(leader.last);
    }
  }

  private static long matchOf(CompletableFuture<byte[]> reply) throws IOException {
    var parsed = AppendEntriesReplyProto.parseFrom(reply.join());
    assertThat(parsed.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
    return parsed.getMatchIndex();
  }

  /** Takes the place of the group's leader, whose other members it stops. */
  private static final class Leader {
    final String follower;
    private final ReplicatedLog log;
    private final Member self;
    private final long term;
    long last;

    Leader(TestGroup group) throws IOException {
      group.assertNothingLost();
      TestGroup.Running real = group.get(group.leader());
      self = real.member;
      follower = group.others(self.id()).getFirst();
      log = group.get(follower).log;
      group.stop(group.others(self.id()).getLast());
      group.stop(self.id());
      term = log.status().logEnd().term();
      last = log.status().logEnd().index();
      assertThat(matchOf(send(1, 1))).isEqualTo(last);
      group.slowDisk(follower, Double.MAX_VALUE);
    }

    CompletableFuture<byte[]> send(int entries, int bytesEach) {
      var request =
          AppendEntriesRequestProto.newBuilder()
              .setServerRequest(
                  RaftRpcRequestProto.newBuilder()
                      .setRequestorId(ByteString.copyFromUtf8(self.id()))
                      .setReplyId(ByteString.copyFromUtf8(follower))
                      .setRaftGroupId(
                          RaftGroupIdProto.newBuilder().setId(ReplicatedLog.GROUP.toByteString())))
              .setLeaderTerm(term)
              .setPreviousLog(TermIndexProto.newBuilder().setTerm(term).setIndex(last));
      var data =
          StateMachineLogEntryProto.newBuilder()
              .setLogData(ByteString.copyFrom(new byte[bytesEach]));
      for (int i = 1; i <= entries; i++) {
        request.addEntries(
            LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(last + i)
                .setStateMachineLogEntry(data));
      }
      var append =
          new GroupRequest.Raft(self, GroupRequest.Kind.APPEND, request.build().toByteArray());
      CompletableFuture<byte[]> reply = log.serve(append);
      last += reply.isCompletedExceptionally() ? 0 : entries;
      return reply;
    }
  }
}
