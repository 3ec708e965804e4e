package dev.tidemark.coordinator.log;

import dev.tidemark.coordinator.group.GroupRequest;
import dev.tidemark.coordinator.group.LogEnd;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.Network;
import dev.tidemark.coordinator.group.RejoinGuard;
import dev.tidemark.coordinator.group.Roster;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * Sends Ratis's requests over the cluster's own {@link Network}, so that they share its port, its
 * TLS and its fault hooks. {@link Receiver} is the other end.
 */
final class Transport implements ServerFactory, RaftServerRpc {
  /** Short enough that a paused member does not hold up the count of an election. */
  private static final long VOTE_TIMEOUT_MS = RatisSettings.ELECTION_MAX_MS;

  /** Long enough for a slow disk to take a full request. */
  static final long WRITE_TIMEOUT_MS = 5_000;

  /** What Ratis makes, by reflection, to find the transport among its parameters. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(name(), Transport.class);
    }
  }

  private final Roster roster;
  private final RejoinGuard gate;
  private final Network network;
  private final ScheduledExecutorService loop;
  private final Pacing pacing;
  private final AttendanceLog attendance;
  private final BooleanSupplier diskHangs;
  private final BooleanSupplier serves;

  /** Those of the last term in which this member led. */
  private final Map<RaftPeerId, Appender> appenders = new ConcurrentHashMap<>();

  private volatile Optional<RaftPeerId> heir = Optional.empty();
  private volatile @Nullable RaftServer server;

  Transport(
      Roster roster,
      RejoinGuard gate,
      Network network,
      ScheduledExecutorService loop,
      AttendanceLog attendance,
      BooleanSupplier diskHangs,
      BooleanSupplier serves) {
    this.serves = serves;
    this.attendance = attendance;
    this.roster = roster;
    this.gate = gate;
    this.network = network;
    this.loop = loop;
    this.pacing = new Pacing(roster.members().size());
    this.diskHangs = diskHangs;
  }

  /** What is sent from here goes in order, and is answered here. */
  ScheduledExecutorService loop() {
    return loop;
  }

  /** For the loop alone. */
  Pacing pacing() {
    return pacing;
  }

  Parameters asParameters() {
    Parameters parameters = new Parameters();
    parameters.put(new Type().name(), this, Transport.class);
    return parameters;
  }

  /** Applies the gate to a request for a vote, whether it is going out or coming in. */
  static void checkVote(RejoinGuard gate, RequestVoteRequestProto request) throws IOException {
    LogEnd candidate =
        request.hasCandidateLastEntry()
            ? new LogEnd(
                request.getCandidateLastEntry().getTerm(),
                request.getCandidateLastEntry().getIndex())
            : LogEnd.EMPTY;
    boolean allowed =
        request.getPreVote()
            ? gate.mayPreVote(candidate)
            : gate.mayVote(request.getCandidateTerm(), candidate);
    if (!allowed) {
      throw new IOException("the gate refuses the vote");
    }
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (!request.getPreVote()) {
      ForcedElection.requirePreVoteOfNextRound(
          Objects.requireNonNull(server).getDivision(ReplicatedLog.GROUP));
    }
    checkVote(gate, request);
    if (diskHangs.getAsBoolean()) {
      throw new IOException("a member that cannot write does not stand for election");
    }
    if (!isPresent(RaftPeerId.valueOf(request.getServerRequest().getReplyId()))) {
      throw new IOException("an absent member is not asked for its vote");
    }
    byte[] reply =
        await(send(request.getServerRequest(), GroupRequest.Kind.VOTE, request, VOTE_TIMEOUT_MS));
    // Ratis discounts a vote from an empty log, which its reply would show. The gate has already
    // vouched for it, and without it a member whose peers were both wiped could never lead.
    return RequestVoteReplyProto.parseFrom(reply).toBuilder().clearLastEntry().build();
  }

  /** To be asked after reading what is to be sent, which may be the entry that says no. */
  boolean isPresent(RaftPeerId member) throws IOException {
    return attendance.latest().isPresent(member.toString());
  }

  CompletableFuture<byte[]> append(AppendEntriesRequestProto request) {
    long timeoutMs =
        request.getEntriesCount() == 0 ? RatisSettings.ELECTION_MAX_MS : WRITE_TIMEOUT_MS;
    return send(request.getServerRequest(), GroupRequest.Kind.APPEND, request, timeoutMs);
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return AppendEntriesReplyProto.parseFrom(await(append(request)));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return InstallSnapshotReplyProto.parseFrom(await(install(request)));
  }

  CompletableFuture<byte[]> install(InstallSnapshotRequestProto chunk) {
    return send(chunk.getServerRequest(), GroupRequest.Kind.SNAPSHOT, chunk, WRITE_TIMEOUT_MS);
  }

  /**
   * A member that takes a snapshot agrees with its sender from then on. So a leader whose history
   * is in doubt sends none while it could hear a majority without ({@code DivergenceTest}).
   */
  boolean maySendSnapshot() {
    long witnesses = 1 + appenders.values().stream().filter(Appender::followsLog).count();
    return serves.getAsBoolean() || witnesses <= roster.members().size() / 2;
  }

  /**
   * Of the followers that may lead, the one that has most, and then the one that was heard last.
   */
  Optional<RaftPeerId> chooseHeir(Predicate<String> mayLead) {
    heir =
        appenders.values().stream()
            .map(Appender::getFollower)
            .filter(each -> mayLead.test(each.getId().toString()))
            .max(
                Comparator.comparingLong(FollowerInfo::getMatchIndex)
                    .thenComparing(FollowerInfo::getLastRpcResponseTime))
            .map(FollowerInfo::getId);
    return heir;
  }

  void forgetHeir() {
    heir = Optional.empty();
  }

  boolean isHandingOver() {
    return heir.isPresent();
  }

  void announceCommit() {
    appenders.values().forEach(Appender::announceCommit);
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        await(send(request.getServerRequest(), GroupRequest.Kind.STAND, request, VOTE_TIMEOUT_MS)));
  }

  private CompletableFuture<byte[]> send(
      RaftRpcRequestProto header, GroupRequest.Kind kind, MessageLite request, long timeoutMs) {
    Member to = roster.seat(header.getReplyId().toStringUtf8());
    byte[] bytes = new GroupRequest.Raft(roster.self(), kind, request.toByteArray()).encode();
    return network.ask(to.address(), bytes, timeoutMs);
  }

  static <T> T await(CompletableFuture<T> reply) throws IOException {
    try {
      return reply.get();
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    var appender = new Appender(division, leader, follower, this);
    appenders.put(follower.getId(), appender);
    return appender;
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer owner) {
    server = owner;
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  // The network has its own life, and the roster its own addresses, so the rest has nothing to do.

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved(roster.self().id(), 0);
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {}

  @Override
  public void start() {}

  @Override
  public void close() {}
}
