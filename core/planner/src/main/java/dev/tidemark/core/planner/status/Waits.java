package dev.tidemark.core.planner.status;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.jobs.CollectionJobs;
import dev.tidemark.core.planner.jobs.Conversions;
import dev.tidemark.core.planner.jobs.Setbacks;
import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.memory.Shortage;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.planner.status.Findings.Place;
import dev.tidemark.core.planner.status.Findings.Weight;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Copy;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import dev.tidemark.model.status.Wait;
import dev.tidemark.model.status.Wait.Cause;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The waits that concern a collection's changes: objects, memory, loads and jobs. */
record Waits(CollectionRuntime runtime, boolean hasWorkers, Findings findings) {
  private static final String MORE_MEMORY = "add a node, give this one a larger budget, or ";

  /** A lack of memory is reported as a blockage once it has lasted this long. */
  private static final long BLOCKED_AFTER_MS = 1_000;

  void add() {
    runtime.losses().lost().entrySet().stream()
        .limit(Findings.MAX_LISTED)
        .forEach(each -> lost(each.getKey(), each.getValue()));
    runtime.replicas().replicas().forEach(this::stalled);
    if (!runtime.replicas().isAsleep()) {
      memory();
      loads();
    }
    jobs();
    draft();
  }

  private void draft() {
    Draft draft = runtime.state().draft();
    if (draft != null && draft.overrun()) {
      findings.add(Weight.BLOCKING, Cause.BUILDING, Draft.OVERRUN, "discard it, and make another");
    }
    Conversions conversions = runtime.jobs().conversions();
    String why = conversions.failure().orElse(null);
    String remedy =
        "make the draft again, and if a row does not fit, first mend it in the collection";
    String message = "rows cannot be converted for the draft: a job failed: " + Wait.REPORTED + why;
    if (conversions.isStuck()) {
      findings.addPermanent(Cause.BUILDING, message, remedy);
    } else if (why != null) {
      findings.add(Weight.BLOCKING, Cause.BUILDING, message, remedy);
    }
  }

  private void lost(StoredObject object, long since) {
    String node =
        runtime.replicas().replicas().stream()
            .filter(replica -> replica.isTroubledBy(List.of(object)))
            .findFirst()
            .map(replica -> replica.node().id())
            .orElse(null);
    findings.add(
        Weight.blockingIf(runtime.losses().isGone(object)),
        Cause.OBJECT_LOST,
        "the store has lost object %s, or has it corrupt".formatted(object.id()),
        remedyFor(object),
        new Place(shardOf(object), node, object.id()),
        object.length(),
        runtime.replicas().now() - since);
  }

  private String remedyFor(StoredObject lost) {
    Optional<String> wayOut = new PipelineRemedy(runtime.state(), lost).wayOut();
    if (wayOut.isPresent()) {
      return "put file %s back, or %s".formatted(lost.file(), wayOut.get());
    }
    return "an index is rebuilt, and rows are put back by any node that has them; otherwise check that every process has the same --store, or restore file %s from a backup"
        .formatted(lost.file());
  }

  private void stalled(ReplicaState replica) {
    ReplicaSet collection = runtime.replicas();
    replica.troubles().stream()
        .filter(trouble -> !trouble.lost())
        .findFirst()
        .ifPresent(
            trouble -> {
              StoredObject object = trouble.object();
              String detail =
                  (runtime.state().spec().opaque() ? Wait.REPORTED : "") + trouble.detail();
              boolean needed =
                  replica
                      .activeShards()
                      .intersects(
                          collection.missingFrom(
                              collection.active((other, _) -> !other.isStalled())));
              long waitedMs = replica.stalledMs() + Timing.STALL_MS;
              if (trouble.wholeEngine()) {
                findings.add(
                    Weight.blockingIf(needed),
                    Cause.LOAD_STALLED,
                    "node %s waits for its engine: %s".formatted(replica.node().id(), detail),
                    "see the engine's lines in that node's log; the node starts it again by itself",
                    Place.at(null, replica.node().id()),
                    0,
                    waitedMs);
                return;
              }
              findings.add(
                  Weight.blockingIf(needed),
                  Cause.LOAD_STALLED,
                  "node %s cannot load object %s: %s"
                      .formatted(replica.node().id(), object.id(), detail),
                  trouble.refused()
                      ? new PipelineRemedy(runtime.state(), object).forRefusal()
                      : "check the store, and the node's link and disk; the load is being retried",
                  new Place(shardOf(object), replica.node().id(), object.id()),
                  object.length(),
                  waitedMs);
            });
  }

  private @Nullable Integer shardOf(StoredObject object) {
    Stream<Segment> waiting =
        runtime.state().waiting().stream().flatMap(change -> change.added().stream());
    return Stream.concat(runtime.state().current().pieces().stream().map(Piece::segment), waiting)
        .map(Segment::content)
        .filter(content -> content.objects().contains(object))
        .findFirst()
        .map(content -> content.shards().first())
        .orElse(null);
  }

  private void memory() {
    Shortage shortage = runtime.reservations().shortage();
    if (shortage == null) {
      largeSegments();
      return;
    }
    long waited = shortage.waitedMs();
    String node = shortage.node().id();
    var place = Place.at(shortage.shard(), node);
    if (shortage.lasting()) {
      findings.add(
          Weight.blockingIf(
              (shortage.blocks() || shortage.isOptional()) && waited >= BLOCKED_AFTER_MS),
          Cause.MEMORY,
          "node %s lacks %d bytes for the next change".formatted(node, shortage.bytes()),
          remedyFor(runtime, shortage),
          place,
          shortage.bytes(),
          waited);
    } else {
      findings.add(
          Weight.PASSING,
          Cause.MEMORY,
          "the next change waits its turn for %d bytes on node %s"
              .formatted(shortage.bytes(), node),
          "nothing: the room comes as superseded data is freed",
          place,
          shortage.bytes(),
          waited);
    }
  }

  /**
   * A node that is merely full has nothing left to do. One that refuses writes and still has
   * segments of a larger budget has stopped short of what it was to do, if their slot takes more
   * room than rows have left. Otherwise the batch was just too large ({@code SmallerBudgetsTest}).
   */
  private void largeSegments() {
    for (Ledger ledger : runtime.gate().full()) {
      long usual = Math.max(ledger.step(), runtime.compaction().rules().maxSegmentBytes());
      long excess = ledger.slot() - usual;
      if (excess > Math.max(usual / 2, ledger.room(Ledger.Line.ROWS, 0))
          && !runtime.jobs().hasWork()) {
        String node = ledger.node().id();
        findings.add(
            Weight.BLOCKING,
            Cause.MEMORY,
            "node %s is full, and keeps %d bytes free for a segment that it cannot make smaller"
                .formatted(node, ledger.slot()),
            MORE_MEMORY + (ledger.takesDeletes() ? "delete rows" : "drop a collection"),
            Place.at(null, node),
            ledger.slot(),
            0);
      }
    }
  }

  /** Deletes take effect in order, so a collection's own cannot pass a write that waits. */
  static String remedyFor(CollectionRuntime runtime, Shortage shortage) {
    if (!runtime.accounts().ledgers().of(shortage.node()).takesDeletes()) {
      return MORE_MEMORY + "drop a collection";
    }
    return MORE_MEMORY
        + switch (shortage.subject()) {
          case ONLY_COPY -> "delete rows of its other collections";
          case COPY -> "delete rows";
          case SEAL ->
              "delete rows of its other collections, or those that the waiting writes bring";
          case REPLACEMENT ->
              runtime.state().spec().opaque()
                  ? "delete rows"
                  : "delete rows; if new index settings take more room, you can also set them back";
        };
  }

  private void loads() {
    ReplicaSet collection = runtime.replicas();
    Version target = runtime.state().newest();
    ShardSet unready =
        collection.missingFrom(
            collection.active((replica, copy) -> replica.canServe(target, copy)));
    for (Copy copy : collection.active((replica, each) -> !replica.canServe(target, each))) {
      ReplicaReport report = collection.of(copy).report();
      int shard =
          (copy.shards().intersects(unready) ? copy.shards().intersection(unready) : copy.shards())
              .first();
      findings.add(
          Weight.PASSING,
          Cause.LOADING,
          "node %s is loading version %d of shards %s"
              .formatted(copy.node(), target.number(), copy.shards()),
          "nothing while the bytes fall; otherwise check the node and the store",
          Place.at(shard, copy.node()),
          report == null ? 0 : report.missingBytes(),
          collection.now()
              - Math.max(runtime.promotion().newestSince(), collection.of(copy).activeSince()));
    }
    List<Waiting> waiting = runtime.state().waiting();
    if (waiting.size() + collection.waitingEntries() > 0) {
      findings.add(
          Weight.PASSING,
          Cause.LOADING,
          "saved changes not yet in service: " + (waiting.size() + collection.waitingEntries()),
          "nothing: they enter a version as they are loaded",
          Place.NOWHERE,
          waiting.stream().mapToLong(change -> change.chargeFor(collection.allShards())).sum(),
          Math.max(
              collection.tailLagMs(),
              waiting.isEmpty() ? 0 : collection.waitedMs(waiting.getFirst())));
    }
  }

  private void jobs() {
    CollectionJobs jobs = runtime.jobs();
    Optional<Setbacks.Setback> setback = jobs.setback();
    setback.ifPresent(
        it ->
            findings.add(
                jobs.hasWork() ? Weight.PASSING : Weight.NOTE,
                Cause.BUILDING,
                it.describe(),
                it.remedy(),
                Place.NOWHERE,
                0,
                runtime.replicas().now() - it.firstAt()));
    if (!jobs.hasWork()) {
      if (!runtime.compaction().isSurveyed()) {
        findings.add(
            Weight.PASSING,
            Cause.BUILDING,
            "its newest segments have yet to be weighed for compaction",
            "nothing");
      }
      return;
    }
    if (!hasWorkers) {
      findings.add(
          Weight.blockingIf(awaitsAJob()),
          Cause.NO_WORKER,
          "segments need compacting or indexing, and no worker is running",
          "start a worker");
    } else if (setback.isEmpty()) {
      String failure = jobs.failure() == null ? "" : "; the last job failed: " + jobs.failure();
      findings.add(
          Weight.PASSING,
          Cause.BUILDING,
          "workers are compacting segments or building indexes (%d jobs running)%s"
              .formatted(jobs.running().size(), failure),
          "more workers would finish sooner");
    }
  }

  /**
   * Whether a write or an order waits for a job. Otherwise small writes are saved and served
   * without a worker, and the collection is not blocked ({@code StatusWaitsTest}).
   */
  private boolean awaitsAJob() {
    CollectionState state = runtime.state();
    return state.draft() != null
        || runtime.gate().problem().isPresent()
        || runtime.replicas().lagMs() >= Timing.STALL_MS
        || state.tail().log().lastThrough(state.counters().orderedAt()) != 0
        || state.current().pieces().stream()
            .anyMatch(
                piece ->
                    (!piece.isSummary() && piece.segment().change() <= state.counters().rewrite())
                        || !piece.content().indexes().stream().allMatch(state.spec()::wants));
  }
}
