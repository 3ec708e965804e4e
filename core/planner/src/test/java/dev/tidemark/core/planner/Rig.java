package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.state.Adviser;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Index;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * A planner with a log that commits at once, and nodes that obey at once unless a test holds them
 * up. Most of its collections have no indexes, so a segment is one object.
 */
final class Rig implements Planner.Io {
  static final long MB = 1 << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  final Catalog log;
  final Map<String, FakeNode> nodes = new LinkedHashMap<>();
  final Planner planner;
  Consumer<RecordBatch> onBatch = _ -> {};
  Consumer<CatalogRecord> onRecord = _ -> {};
  final Deque<ToPeer.Work> jobs = new ArrayDeque<>();
  final Map<String, Deque<ToPeer.Work>> jobsApart = new HashMap<>();
  boolean logStalls;
  int reportsPerTurn = Integer.MAX_VALUE;
  boolean advisersStall;

  /** Whether the planner is told that more events wait. */
  boolean behind;

  boolean checks = true;
  long now;

  /** Stands for an answer's effort, and unlike time does not depend on the machine. */
  long mostAllocatedByAnAdviser;

  private final Deque<RecordBatch> appended = new ArrayDeque<>();
  private final SequencedSet<FakeNode> commanded = new LinkedHashSet<>();
  private final Deque<Adviser.Question> questions = new ArrayDeque<>();
  private int rounds;
  int files;

  Rig() {
    this(new Catalog());
  }

  Rig(Catalog log) {
    this(log, PlannerSettings.DEFAULTS);
  }

  Rig(Catalog log, PlannerSettings settings) {
    this.log = log;
    planner = new Planner(log, settings, this, 0);
  }

  void addNodes(int count, long budgetBytes) {
    for (int i = 0; i < count; i++) {
      String id = "n" + (nodes.size() + 1);
      addNode(new NodeInfo(id, id, id, id, "", budgetBytes, 8));
    }
  }

  void addNode(NodeInfo info) {
    nodes.put(info.id(), new FakeNode(info.id()));
    planner.connected(info.id());
    planner.receive(info.id(), new FromPeer.Hello(info, 1, Session.NONE, false));
    settle();
  }

  /** Starts a node again, empty and with another budget. */
  void restart(String id, long budgetBytes) {
    planner.disconnected(id);
    now += Timing.HEARTBEAT_MS;
    settle();
    addNode(new NodeInfo(id, id, id, id, "", budgetBytes, 8));
  }

  void create(String name, int shards, int copies) {
    call(new Call.Create(new CollectionSpec(name, 0, shards, copies, List.of(), Map.of()), 0));
  }

  /** One segment for each shard. */
  Change.Seal seal(String name, long bytesEach) {
    return new Change.Seal(
        state(name).spec().allShards().stream()
            .mapToObj(shard -> content(name, ShardSet.of(shard), 100, bytesEach))
            .toList());
  }

  /** Three rows of one shard, which are in the log. Nobody reads their bytes. */
  Change.Seal loggedSeal(String name, int shard, int bytes) {
    StoredObject rows = content(name, ShardSet.of(shard), 3, bytes).rows().withLogged(new byte[0]);
    return new Change.Seal(List.of(new Content(ShardSet.of(shard), 3, 0, rows, List.of())));
  }

  /** Patches of so many rows of any shards, in few bytes. */
  Change.Seal patches(String name, int rows) {
    ShardSet all = state(name).spec().allShards();
    StoredObject lines = content(name, all, rows, 10_000).rows();
    return new Change.Seal(List.of(new Content(all, rows, 0, lines, List.of(), rows)));
  }

  Content content(String name, ShardSet shards, int rows, long bytes) {
    var file = new FileName(state(name).spec().id(), log.uploadEpoch(), "f" + ++files);
    var indexes = new ArrayList<Index>();
    state(name)
        .spec()
        .indexes()
        .forEach(
            (field, settings) ->
                indexes.add(
                    new Index(
                        field,
                        settings,
                        new StoredObject(file.toString(), bytes + indexes.size(), 1, 0))));
    if (state(name).spec().opaque()) {
      return new Content(
          shards, 0, 0, new StoredObject(file.toString(), 0, bytes, 0, null, bytes), indexes);
    }
    var object = new StoredObject(file.toString(), 0, bytes, 0);
    return new Content(shards, rows, 0, object, indexes, 0, false, List.of(), 0L, null);
  }

  Call.Submit submit(String name, Change change) {
    return Call.Submit.of(state(name).newestSpec(), List.of(), change, false);
  }

  void write(String name, long bytesEach) {
    call(submit(name, seal(name, bytesEach)));
  }

  /** Offers a write until it is saved, as a client does, while moves make room for it. */
  void writePatiently(String name, long bytesEach) {
    for (int tries = 0; ; tries++) {
      try {
        write(name, bytesEach);
        return;
      } catch (TidemarkException refusal) {
        assertThat(tries).as(refusal.getMessage()).isLessThan(10);
        pass(500);
      }
    }
  }

  /** Replaces every segment of current by one of the same size, as a pipeline might. */
  void rewrite(String name) {
    for (Piece piece : state(name).current().pieces()) {
      Content output = content(name, piece.shards(), 100, piece.content().rows().length());
      call(
          submit(
              name,
              new Change.Compact(
                  List.of(new Change.Input(piece.id(), piece.shards())), List.of(output), false)));
    }
  }

  <R> R call(Call<R> call) {
    return call(call, 0);
  }

  /** Lets up to so much time pass for the answer. */
  <R> R call(Call<R> call, long patienceMs) {
    var replies = new ArrayList<R>();
    var refusals = new ArrayList<TidemarkException>();
    offer(call, replies::add, refusals::add);
    settle();
    for (long end = now + patienceMs; now < end && replies.isEmpty() && refusals.isEmpty(); ) {
      pass(Timing.TICK_MS);
    }
    if (!refusals.isEmpty()) {
      throw refusals.getFirst();
    }
    return replies.getFirst();
  }

  <R> void offer(Call<R> call, Consumer<R> reply, Consumer<TidemarkException> refusal) {
    planner.call(
        call,
        new Responder<>() {
          @Override
          public void reply(R value) {
            reply.accept(value);
          }

          @Override
          public void refuse(TidemarkException why) {
            refusal.accept(why);
          }
        });
  }

  CollectionState state(String name) {
    return log.collection(name).orElseThrow();
  }

  CollectionStatus status(String name) {
    return call(new Call.Status(name));
  }

  void pass(long ms) {
    for (long end = now + ms; now < end; ) {
      now += Timing.TICK_MS;
      settle();
    }
  }

  /** Runs until nothing more happens at this moment. */
  void settle() {
    while (turn()) {
      // Each turn carries the messages of the one before.
    }
  }

  /** Says whether anything is left to carry. */
  boolean turn() {
    while (!logStalls && !appended.isEmpty()) {
      assertThat(log.apply(appended.remove())).isTrue();
      planner.committed();
    }
    for (; rounds > 0; rounds--) {
      planner.confirmed();
    }
    if (!advisersStall) {
      advise();
    }
    for (int left = Math.min(commanded.size(), reportsPerTurn); left > 0; left--) {
      FakeNode node = commanded.removeFirst();
      FromPeer.Report report = node.report();
      planner.receive(node.id, report);
    }
    boolean more = planner.advance(now, behind);
    if (checks) {
      planner.checkInvariants();
    }
    return (more && !behind)
        || rounds > 0
        || (!advisersStall && !questions.isEmpty())
        || !commanded.isEmpty()
        || (!logStalls && !appended.isEmpty());
  }

  /** Has the advisers answer, ahead of the planner's next pass. */
  void advise() {
    for (int left = questions.size(); left > 0; left--) {
      Adviser.Question question = questions.remove();
      long allocated = THREADS.getCurrentThreadAllocatedBytes();
      question.think();
      mostAllocatedByAnAdviser =
          Math.max(mostAllocatedByAnAdviser, THREADS.getCurrentThreadAllocatedBytes() - allocated);
      question.conclude();
    }
  }

  /** Has a node report what a test has changed about it. */
  void report(FakeNode node) {
    node.touchAll();
    commanded.add(node);
    settle();
  }

  @Override
  public void append(RecordBatch batch) {
    batch.records().forEach(onRecord);
    onBatch.accept(batch);
    appended.add(batch);
  }

  @Override
  public void consult(Adviser.Question question) {
    questions.add(question);
  }

  @Override
  public void confirm() {
    rounds++;
  }

  @Override
  public void send(String peer, ToPeer message) {
    FakeNode node = nodes.get(peer);
    if (message instanceof ToPeer.Work work) {
      jobsApart.getOrDefault(peer, jobs).add(work);
    } else if (node != null && node.receive(message)) {
      commanded.add(node);
    }
  }
}
