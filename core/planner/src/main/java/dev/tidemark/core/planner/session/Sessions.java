package dev.tidemark.core.planner.session;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Registration;
import dev.tidemark.core.planner.jobs.Workers;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.Activation;
import dev.tidemark.core.planner.state.ByNode;
import dev.tidemark.core.planner.state.HeldObjects;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.planner.state.Told;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the conversation with each query node: see {@link Session}. An assignment waits until the
 * log has its own collection's records, and for nothing else.
 */
public final class Sessions {
  /** The process that last said hello under a node's id. */
  private record Caller(long incarnation, long openedAt) {}

  private final PlannerState planner;
  private final Runtimes runtimes;
  private final RoutingTableDiff routing;
  private final Readiness readiness;
  private final Feeding feeding;
  private final PrefetchNews prefetches;
  private final BiConsumer<String, ToPeer> sendNow;
  private final ByNode<Caller> callers = new ByNode<>();
  private final ByNode<NodeSession> sessions = new ByNode<>();
  private final Assignments assignments = new Assignments();

  /** The sessions that have something to be told. */
  private final List<NodeSession> touched = new ArrayList<>();

  /** The replicas that may need a message, although their collection needs no pass. */
  private final List<ReplicaState> singles = new ArrayList<>();

  private final List<NodeSession> begun = new ArrayList<>();
  private long lastSession;

  public Sessions(
      PlannerState planner,
      Runtimes runtimes,
      Workers workers,
      Feeding feeding,
      BiConsumer<String, ToPeer> sendNow) {
    this.planner = planner;
    this.runtimes = runtimes;
    this.routing = new RoutingTableDiff(planner, workers);

    this.prefetches = new PrefetchNews(sendNow);
    this.readiness = new Readiness(planner, runtimes);
    this.feeding = feeding;
    this.sendNow = sendNow;
  }

  public void hello(FromPeer.Hello hello) {
    Optional<NodeState> known = planner.findNode(hello.node().id());
    if (known.filter(node -> node.info().equals(hello.node())).isEmpty()) {
      planner.record(
          new CatalogRecord.NodeSet(
              new Registration(hello.node(), known.filter(NodeState::isDraining).isPresent(), 0)));
    }
    NodeState node = planner.node(hello.node().id());
    Caller last =
        Objects.requireNonNullElse(callers.get(node), new Caller(0, -Timing.HEARTBEAT_MS));
    NodeSession session = sessions.get(node);
    callers.put(node, new Caller(hello.incarnation(), last.openedAt()));
    // Missed heartbeats may mean that the planner was slow. Keep the session while reports arrive.
    boolean waits = node.isLive() && hello.stillOpen();
    if (session == null
        || last.incarnation() != hello.incarnation()
        || (!waits && hello.last().compareTo(session.id) >= 0)) {
      open(node);
    } else if (!node.isLive()) {
      planner.output().send(node.id(), new ToPeer.Open(session.id, hello.incarnation()));
    }
  }

  public void report(String peer, FromPeer.Report report) {
    NodeSession session = expecting(peer, report.session(), report.sequence());
    if (session != null) {
      accept(session, report);
    }
  }

  public void report(String peer, FromPeer.TailReport report) {
    NodeSession session = expecting(peer, report.session(), report.sequence());
    if (session != null) {
      session.nextReport++;
      feeding.report(peer, report);
    }
  }

  /** The session whose next report this is, if there is one. A gap opens another. */
  private @Nullable NodeSession expecting(String peer, Session id, long sequence) {
    NodeState node = planner.findNode(peer).orElse(null);
    if (node == null || callers.get(node) == null) {
      return null;
    }
    NodeSession session = sessions.get(node);
    if (session == null || (id.equals(session.id) && sequence > session.nextReport)) {
      open(node);
      return null;
    }
    return id.equals(session.id) && sequence == session.nextReport ? session : null;
  }

  private void open(NodeState node) {
    close(node);
    Caller caller = Objects.requireNonNull(callers.get(node));
    // On a lossy link each resync would start the next at once. The node will speak again.
    if (planner.now() - caller.openedAt() >= Timing.HEARTBEAT_MS) {
      callers.put(node, new Caller(caller.incarnation(), planner.now()));
      var session =
          new NodeSession(
              node, new Session(planner.catalog().term(), ++lastSession), planner.now());
      sessions.put(node, session);
      // A node that has just started knows no term, and would obey a deposed planner.
      planner.output().proveLeadership();
      planner.output().send(node.id(), new ToPeer.Open(session.id, caller.incarnation()));
    }
  }

  /** The node's pins stay until they are reported again, or expire. */
  public void close(NodeState node) {
    sessions.remove(node);
    planner.feeder().disconnect(node.id());
    node.fellSilent();
  }

  public void forget(NodeState node) {
    sessions.remove(node);
    planner.feeder().disconnect(node.id());
    callers.remove(node);
  }

  private void accept(NodeSession session, FromPeer.Report report) {
    NodeState node = session.node;
    boolean first = session.nextReport++ == 0;
    if (report.applied() > node.applied() || report.applied() == session.nextCommand - 1) {
      session.obeyedAt = planner.listenedMs();
    }
    long appliedBefore = node.applied();
    node.reported(report, planner.now());
    if (first) {
      session.directoryRevision = report.directoryRevision();
      forgetPins(node);
      begun.add(session);
      planner.feeder().connect(node.id(), () -> touch(session));
    }
    for (String name : report.emptied()) {
      runtimes
          .find(name)
          .ifPresent(
              runtime ->
                  runtime
                      .replicas()
                      .find(node.id())
                      .ifPresent(replica -> runtime.reported(replica, null)));
    }
    for (ReplicaReport holding : report.holdings()) {
      CollectionRuntime runtime = runtimes.find(holding.collection()).orElse(null);
      if (runtime != null) {
        ReplicaState replica = runtime.replicas().on(node);
        if (replica.hadOpenWhatIsAskedSince(appliedBefore)) {
          runtime.replicas().wake();
        }
        runtime.reported(replica, holding);
        feeding.review(runtime.replicas());
        if (!runtime.replicas().isDue() && runtime.barrier().mayOffer(replica)) {
          singles.add(replica);
        }
      }
    }
    if (first) {
      node.replicas().forEach(ReplicaState::inherit);
      node.replicas().forEach(replica -> runtimes.of(replica).accounts().book());
    }
  }

  private void forgetPins(NodeState node) {
    node.replicas().forEach(replica -> runtimes.of(replica).barrier().forget(replica));
    node.wakeCollections();
  }

  public void tick() {
    long now = planner.now();
    for (NodeState node : planner.nodes()) {
      NodeSession session = sessions.get(node);
      if (node.isLive() && session != null) {
        if (planner.listenedMs() - session.obeyedAt > Timing.SILENCE_MS) {
          close(node);
        } else if (node.isStarting() && !session.mayBeReady && readiness.mayBeReady(session)) {
          session.mayBeReady = true;
          touch(session);
        } else if (now - session.sentAt >= Timing.HEARTBEAT_MS - Timing.TICK_MS
            || routing.hasOtherWorkers(session)) {
          touch(session);
        }
      } else if (node.presence() != NodeState.Presence.EXPIRED
          && node.downMs(now) > Timing.PIN_EXPIRY_MS) {
        node.expire();
        forgetPins(node);
      } else if (session != null && now - session.sentAt > Timing.SILENCE_MS) {
        sessions.remove(
            node); // The Open or its answer was lost. Whatever it says next gets another.
      }
    }
  }

  /** Queues what has changed for the collection's nodes, and lets go of those with no part left. */
  public void publish(CollectionRuntime runtime) {

    prefetches.note(runtime);
    routing.note(runtime.replicas());
    feeding.review(runtime.replicas());
    for (ReplicaState replica : runtime.replicas().replicas()) {
      publish(runtime, replica);
    }
  }

  /** To be called in every turn, once no collection is due. */
  public void publishSingles() {
    for (ReplicaState replica : singles) {
      ReplicaSet collection = replica.collection();
      if (!collection.isDropped()
          && collection.find(replica.node().id()).equals(Optional.of(replica))) {
        publish(runtimes.of(replica), replica);
      }
    }
    singles.clear();
  }

  private void publish(CollectionRuntime runtime, ReplicaState replica) {
    NodeSession session = replica.node().isLive() ? sessions.get(replica.node()) : null;
    Told told = replica.told();
    if (!replica.isPlaced()
        && replica.report() == null
        && runtime.barrier().pinsOf(replica).isEmpty()
        && (session == null || told.last() == null)) {
      runtime.forget(replica); // Only now has the node said that all is freed.
    } else if (session != null && told.queue() != Told.Queue.EMPTY) {
      told.queue(Told.Queue.MORE);
    } else if (session != null && replica.isPlaced()) {
      assign(session, runtime, replica);
    } else if (session != null && told.last() != null) {
      release(session, runtime, replica);
    }
  }

  private void assign(NodeSession session, CollectionRuntime runtime, ReplicaState replica) {
    List<StoredObject> restores = runtime.losses().takeRestores(replica);
    if (!restores.isEmpty() && session.restore.addAll(restores)) {
      touch(session);
    }
    Assignment assignment = assignments.next(runtime, replica);
    if (assignment != null) {
      Told told = replica.told();
      List<HeldObjects.Slice> slices = Objects.requireNonNull(told.last()).slices();
      Activation activation = replica.activation();
      whenCommitted(
          session,
          replica,
          () -> {
            slices.forEach(slice -> slice.askedIn(session.nextCommand));
            if (!activation.isTold()) {
              feeding.review(replica.collection());
            }
            activation.toldIn(session.nextCommand);
            if (assignment.offer() != null) {
              runtime.barrier().offeredIn(replica, session.nextCommand);
            }
            told.command(session.nextCommand);
            if (!session.released.isEmpty()) {
              session.released.remove(assignment.collection());
            }
            session.assignments.add(runtime.replicas().lengths().withLastOffer(assignment));
          });
    }
  }

  private void release(NodeSession session, CollectionRuntime runtime, ReplicaState replica) {
    Told told = replica.told();
    told.last(null);
    whenCommitted(
        session,
        replica,
        () -> {
          told.command(Long.MAX_VALUE);
          session.assignments.removeIf(
              assignment -> assignment.collection().equals(runtime.name()));
          planner.feeder().withdraw(session.node.id(), runtime.name());
          session.released.add(runtime.name());
        });
  }

  /** A replica has one message waiting at most. What changes meanwhile goes in the one after. */
  private void whenCommitted(NodeSession session, ReplicaState replica, Runnable queue) {
    Told told = replica.told();
    told.queue(Told.Queue.WAITING);
    replica
        .collection()
        .whenCommitted(
            () -> {
              boolean more = told.queue() == Told.Queue.MORE;
              told.queue(Told.Queue.EMPTY);
              if (more) {
                if (replica.isPlaced()) {
                  singles.add(replica);
                } else {
                  replica.collection().wake();
                }
              }
              if (session.equals(sessions.get(session.node))) {
                queue.run();
                touch(session);
              }
            });
  }

  /** Has every node let go of a collection that was just dropped. */
  public void dropped(CollectionRuntime runtime) {

    prefetches.forget(runtime);
    routing.note(runtime.replicas());
    for (ReplicaState replica : runtime.replicas().replicas()) {
      if (replica.node().isLive()) {
        release(Objects.requireNonNull(sessions.get(replica.node())), runtime, replica);
      }
      runtime.forget(replica);
    }
  }

  /** Whether the node has yet to report on all that it is to be told of the replica. */
  public boolean isUnconfirmed(ReplicaState replica) {
    NodeSession session = sessions.get(replica.node());
    return session != null
        && replica.node().isLive()
        && (replica.told().queue() != Told.Queue.EMPTY
            || replica.told().command() > replica.node().applied());
  }

  /**
   * Sends each node one command with all that this burst of events changed for it.
   *
   * @param ticked whether the directory is to move on, so that a run of changes is one update
   */
  public void send(boolean ticked) {
    if (ticked) {
      routing.announce(sessions.values());
    }
    for (NodeSession session : begun) {
      planner
          .output()
          .afterCommit(
              () -> {
                session.mayCommand = true;
                touch(session);
              });
    }
    begun.clear();
    for (NodeSession session : touched) {
      session.touched = false;
      if (session.mayCommand && session.equals(sessions.get(session.node))) {
        sendNow.accept(
            session.node.id(),
            new ToPeer.Command(
                session.id,
                session.nextCommand,
                drain(session.assignments),
                drain(session.released),
                drain(session.restore),
                routing.updateFor(session),
                planner.feeder().takeFrame(session.node.id(), session.nextCommand),
                session.node.isStarting() && !session.mayBeReady));

        session.nextCommand++;
        session.sentAt = planner.now();
      }
    }
    touched.clear();
  }

  private void touch(NodeSession session) {
    if (!session.touched) {
      session.touched = true;
      touched.add(session);
    }
  }

  private static <T> List<T> drain(Collection<T> queued) {
    if (queued.isEmpty()) {
      return List.of();
    }
    List<T> all = List.copyOf(queued);
    queued.clear();
    return all;
  }
}
