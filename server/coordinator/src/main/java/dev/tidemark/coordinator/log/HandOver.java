package dev.tidemark.coordinator.log;

import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.MemberStatus;
import dev.tidemark.coordinator.group.Network;
import dev.tidemark.coordinator.group.Poller;
import dev.tidemark.coordinator.group.Roster;
import dev.tidemark.wire.Connection;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spares the group an election timeout when its leader stops or dies. It decides only when an
 * election begins. Votes are given by the usual rules, and if it fails, the timeout still comes.
 */
final class HandOver {
  private static final Logger LOG = LoggerFactory.getLogger(HandOver.class);

  /** The others may see the leader's connections close a little later than this member does. */
  private static final long ASK_AGAIN_MS = 20;

  private final RaftServer.Division division;
  private final Roster roster;
  private final Network network;
  private final Receiver receiver;
  private final Semaphore closings = new Semaphore(0);
  private volatile @Nullable Connection fromLeader;

  HandOver(RaftServer.Division division, Roster roster, Network network, Receiver receiver) {
    this.receiver = receiver;
    this.division = division;
    this.roster = roster;
    this.network = network;
  }

  /** Takes no more entries, and has {@code heir} stand once it has them all. */
  private CompletableFuture<Boolean> transfer(RaftPeerId heir, long timeoutMs) {
    var request =
        new TransferLeadershipRequest(
            ClientId.randomId(),
            division.getId(),
            ReplicatedLog.GROUP,
            CallId.getAndIncrement(),
            heir,
            timeoutMs);
    try {
      return division
          .getRaftServer()
          .transferLeadershipAsync(request)
          .handle((reply, _) -> reply != null && reply.isSuccess());
    } catch (IOException _) {
      return CompletableFuture.completedFuture(false);
    }
  }

  /** Completes once that member leads, or has failed to. */
  CompletableFuture<Void> passLeadTo(RaftPeerId heir, long timeoutMs) {
    return transfer(heir, timeoutMs)
        .thenAccept(
            taken ->
                LOG.info(
                    "Coordinator {} {} the lead",
                    heir,
                    taken ? "has taken over" : "did not take over"));
  }

  /** Notes the connection over which a leader has sent entries or a heartbeat. */
  void heardLeaderOver(Connection connection) {
    if (!connection.equals(fromLeader)) {
      fromLeader = connection;
      connection.whenClosed(closings::release);
    }
  }

  /** Whether this member follows a leader whose connection has closed. */
  boolean hasLostLeader() {
    Connection connection = fromLeader;
    return connection != null
        && connection.isClosed()
        && division.getInfo().isFollower()
        && RaftPeerId.valueOf(connection.peer()).equals(division.getInfo().getLeaderId());
  }

  /** Waits for the leader's connection to close, and stands if this member is then the heir. */
  void round(ReplicatedLog member) throws InterruptedException {
    closings.acquire();
    for (long ms = 0; ms < RatisSettings.ELECTION_MIN_MS && hasLostLeader(); ms += ASK_AGAIN_MS) {
      String leader = String.valueOf(division.getInfo().getLeaderId());
      List<String> followers =
          roster.others().stream()
              .filter(each -> !each.id().equals(leader))
              .map(Member::address)
              .toList();
      Collection<MemberStatus> others = Poller.poll(network, followers, List.of()).values();
      MemberStatus own = member.status();
      if (isHeir(own, others)) {
        stand(leader, own);
        return;
      }
      Thread.sleep(ASK_AGAIN_MS);
    }
  }

  /**
   * Standing skips the pre-vote, and so deposes any leader. One broken connection must not do that,
   * so a majority must have lost theirs. Only the one with the longest log stands, lest they split
   * the vote, so the others wait for it even if it is the last to notice (HandOverTest).
   */
  static boolean isHeir(MemberStatus own, Collection<MemberStatus> others) {
    if (others.stream().anyMatch(each -> each.group() == own.group() && each.term() > own.term())) {
      return false; // Another has stood already.
    }
    List<MemberStatus> voters =
        Stream.concat(Stream.of(own), others.stream())
            .filter(each -> each.group() == own.group() && each.term() == own.term())
            .filter(MemberStatus::caughtUp)
            .filter(each -> !own.absent().contains(each.member().id()))
            .sorted(
                Comparator.comparing(MemberStatus::logEnd)
                    .thenComparing(each -> each.member().id()))
            .toList();
    return voters.stream().filter(MemberStatus::lostLeader).count() > own.roster().size() / 2
        && voters.getLast().equals(own);
  }

  private void stand(String leader, MemberStatus own) {
    LOG.info("A majority has lost its connection to {}, so this member stands at once", leader);
    try {
      receiver.standInPlaceOf(leader, own.logEnd());
    } catch (IOException e) {
      LOG.info("Could not stand: {}", e.getMessage());
    }
  }
}
