package dev.tidemark.coordinator.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.group.Attendance;
import dev.tidemark.coordinator.group.GroupRequest;
import dev.tidemark.coordinator.group.LogEnd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.MD5FileUtil;

/** One real follower of a group of three. The test plays the other two, message by message. */
final class Puppets {
  final TestGroup.Running follower;
  final String first;
  final String second;

  /** Where the follower's log ended when the others were stopped. All of that is applied. */
  final LogEnd start;

  private final TestGroup group;

  Puppets(TestGroup group) throws IOException {
    this.group = group;
    group.assertNothingLost();
    first = group.leader();
    group.onlyCandidate = first;
    second = group.others(first).getLast();
    follower = group.get(group.others(first).getFirst());
    group.stop(second);
    group.stop(first);
    group.onlyCandidate = null;
    start = follower.log.status().logEnd();
  }

  /** The place {@code entries} after the start, as written {@code terms} later. */
  LogEnd at(int terms, int entries) {
    return new LogEnd(start.term() + terms, start.index() + entries);
  }

  CompletableFuture<byte[]> append(
      String from, long term, LogEnd previous, long commit, String... entries) {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(header(from))
            .setLeaderTerm(term)
            .setLeaderCommit(commit)
            .setPreviousLog(proto(previous));
    long index = previous.index();
    for (String entry : entries) {
      request.addEntries(
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(++index)
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder()
                      .setClientId(ReplicatedLog.GROUP.toByteString())
                      .setCallId(CallId.getAndIncrement())
                      .setLogData(Parts.split(entry.getBytes(UTF_8)).getFirst())));
    }
    return send(from, GroupRequest.Kind.APPEND, request.build());
  }

  CompletableFuture<byte[]> askForVote(String from, long term, LogEnd last) {
    return send(
        from,
        GroupRequest.Kind.VOTE,
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(header(from))
            .setCandidateTerm(term)
            .setCandidateLastEntry(proto(last))
            .build());
  }

  static byte[] snapshotOf(List<String> ledger) throws IOException {
    var out = new ByteArrayOutputStream();
    Format.writePreface(Attendance.EVERYONE, out);
    Format.pack(ledger, out);
    return out.toByteArray();
  }

  CompletableFuture<byte[]> install(String from, LogEnd at, byte[] snapshot) {
    return chunk(from, at, UUID.randomUUID(), 0, snapshot, true);
  }

  /** One of a transfer's chunks, which are all of one size. */
  CompletableFuture<byte[]> chunk(
      String from, LogEnd at, UUID transfer, int number, byte[] bytes, boolean last) {
    var file =
        FileChunkProto.newBuilder()
            .setFilename(
                "sm/" + SimpleStateMachineStorage.getSnapshotFileName(at.term(), at.index()))
            .setData(ByteString.copyFrom(bytes))
            .setChunkIndex(number)
            .setOffset((long) number * bytes.length)
            .setFileDigest(ByteString.copyFrom(MD5FileUtil.newMD5().digest(bytes)))
            .setDone(last);
    return send(
        from,
        GroupRequest.Kind.SNAPSHOT,
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(header(from))
            .setLeaderTerm(at.term())
            .setSnapshotChunk(
                InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                    .setRequestId(transfer.toString())
                    .setRequestIndex(number)
                    .setTermIndex(proto(at))
                    .addFileChunks(file)
                    .setTotalSize((number + (last ? 1L : 2L)) * bytes.length)
                    .setDone(last))
            .build());
  }

  private CompletableFuture<byte[]> send(String from, GroupRequest.Kind kind, MessageLite request) {
    return follower.log.serve(
        new GroupRequest.Raft(group.members.get(from), kind, request.toByteArray()));
  }

  private RaftRpcRequestProto.Builder header(String from) {
    return RaftRpcRequestProto.newBuilder()
        .setCallId(CallId.getAndIncrement())
        .setRequestorId(ByteString.copyFromUtf8(from))
        .setReplyId(ByteString.copyFromUtf8(follower.member.id()))
        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(ReplicatedLog.GROUP.toByteString()));
  }

  private static TermIndexProto.Builder proto(LogEnd end) {
    return TermIndexProto.newBuilder().setTerm(end.term()).setIndex(end.index());
  }
}
