package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Rolls collections back. A checkpoint's files may have been lost since it was made, so a rollback
 * is saved only once the nodes hold them. What they lack is loaded as a draft that no user can
 * name, a <em>stage</em>, while the collection goes on as it was.
 *
 * <p>What is saved is always what the stage holds. Usually that is the checkpoint's own files, and
 * such a stage is never rewritten. But a checkpoint that lacks room may be mostly rows that its
 * later segments hide. Workers then rewrite its stage in the store, as they do any draft that lacks
 * room, and that is published.
 */
final class Rollbacks {

  private record Rollback(
      CollectionRuntime collection, String checkpoint, SavedRows rows, Pending waiting) {}

  /** What a stage was made from, of which its name has only a part. */
  private record Source(SavedRows rows, long edition) {
    static Source of(CollectionState state, String checkpoint) {
      return new Source(Checkpoints.find(state, checkpoint).rows(), state.newestSpec().edition());
    }
  }

  private final PlannerState planner;
  private final Runtimes runtimes;
  private final Checkpoints checkpoints;
  private final Consumer<CollectionRuntime> drop;

  /**
   * Each stage, and when it goes. Until then a repeat of its call resumes, or is refused at once.
   */
  private final Map<CollectionRuntime, Long> stages = new LinkedHashMap<>();

  /** Of the stages that this planner began. */
  private final Map<CollectionRuntime, Source> sources = new HashMap<>();

  /** The pieces of each stage that left out those which the collection's own copies held. */
  private final Map<CollectionRuntime, Set<Piece>> partial = new HashMap<>();

  Rollbacks(
      PlannerState planner,
      Runtimes runtimes,
      Checkpoints checkpoints,
      Consumer<CollectionRuntime> drop) {
    this.planner = planner;
    this.runtimes = runtimes;
    this.checkpoints = checkpoints;
    this.drop = drop;
    runtimes.all().stream().filter(each -> DraftName.isStage(each.name())).forEach(this::keep);
  }

  /** The rollback's change, once it is saved. */
  OptionalLong attempt(CollectionRuntime collection, String checkpoint, Pending waiting) {
    CollectionState state = collection.state();
    SavedRows rows = Checkpoints.find(state, checkpoint).rows();
    if (rows.hasCut()) {
      return notYet(
          waiting, "a worker has yet to build the last writes of checkpoint " + checkpoint);
    }
    long through = rows.through();
    var rollback = new Rollback(collection, checkpoint, rows, waiting);
    String published = DraftName.publishedStage(collection.name(), checkpoint, through);
    String fixed = DraftName.stage(collection.name(), checkpoint, through);
    dropUnlessMadeFrom(Source.of(state, checkpoint), List.of(published, fixed));
    if (runtimes.find(published).filter(it -> !it.unloaded().lacksRoomForGood()).isPresent()) {
      return byStage(published, rollback);
    }
    try {
      return byStage(fixed, rollback);
    } catch (TidemarkException refusal) {
      if (refusal.code() == ErrorCode.NO_ROOM && mayShrink(rows)) {
        runtimes.find(fixed).ifPresent(drop);
        keep(
            runtimes
                .find(published)
                .orElseGet(
                    () -> begin(new CatalogRecord.Staged(published, checkpoint, true, false))));
      }
      throw refusal;
    }
  }

  /**
   * A checkpoint may be set again with no write in between, and a rollback then published the stage
   * of the earlier one ({@code StaleStageTest}). Nobody knows what an earlier planner's was made
   * of.
   */
  private void dropUnlessMadeFrom(Source source, List<String> names) {
    for (String name : names) {
      runtimes.find(name).filter(stage -> !source.equals(sources.get(stage))).ifPresent(drop);
    }
  }

  /** Goes on with the stage of that name, which it begins if that is needed and has room. */
  private OptionalLong byStage(String name, Rollback rollback) {
    CollectionRuntime collection = rollback.collection;
    CollectionState state = collection.state();
    String checkpoint = rollback.checkpoint;
    SavedRows rows = rollback.rows;

    if (runtimes.find(name).isEmpty()) {
      collection.writes().admitEdition(rows, null);
      boolean served = isServed(collection);
      List<Piece> beyond = rows.storedBeyond(state.current());
      if (served && beyond.isEmpty()) {
        return save(collection, checkpoint, rows);
      }
      CollectionRuntime begun = begin(new CatalogRecord.Staged(name, checkpoint, !served, false));
      if (served) {
        partial.put(begun, Set.copyOf(beyond));
      }
    }
    CollectionRuntime stage = runtimes.get(name);
    keep(stage);
    requireIntact(stage, rows);
    Drafts.requireRoom(collection, stage);

    Drafts.requireNoBadFile(
        stage, "checkpoint " + checkpoint, "mend the engine, or choose another checkpoint");

    if (Drafts.isServed(stage) && !holdAllOf(rows, collection, stage)) {
      drop.accept(stage);
      keep(begin(new CatalogRecord.Staged(name, checkpoint, true, false)));
    } else if (Drafts.isServed(stage)) {
      OptionalLong change =
          DraftName.isFixedStage(name)
              ? save(collection, checkpoint, rows)
              : publish(collection, stage, checkpoint);
      drop.accept(stage);
      return change;
    }
    if (!DraftName.isFixedStage(name) && planner.now() >= rollback.waiting.deadline) {
      // It was begun for lack of room, which is the truer answer for as long as that lasts.
      collection.writes().admitEdition(SavedRows.of(stage.state()), stage.replicas());
    }
    return notYet(rollback.waiting, "the nodes are still loading checkpoint " + checkpoint);
  }

  private static boolean isServed(CollectionRuntime collection) {
    ReplicaSet replicas = collection.replicas();
    return replicas.isCoveredBy(replicas.inSync());
  }

  /**
   * A compaction or a node's restart may have taken a file that the stage left out, and the store
   * may have lost it. The rollback was then saved, and could never be served ({@code
   * StaleStageTest}).
   */
  private boolean holdAllOf(SavedRows rows, CollectionRuntime collection, CollectionRuntime stage) {
    Set<Piece> staged = partial.get(stage);
    return staged == null
        || (isServed(collection)
            && staged.containsAll(rows.storedBeyond(collection.state().current())));
  }

  /** Whether some of its segments may hide rows of others. */
  private static boolean mayShrink(SavedRows rows) {
    List<ShardSet> shards =
        rows.pieces().stream().filter(it -> !it.isSummary()).map(Piece::shards).toList();
    return !rows.spec().opaque()
        && shards.stream().mapToInt(ShardSet::size).sum()
            > shards.stream().reduce(ShardSet.EMPTY, ShardSet::union).size();
  }

  private CollectionRuntime begin(CatalogRecord.Staged staged) {
    planner.record(staged);
    CollectionRuntime stage = runtimes.add(staged.name());
    CollectionState owner = runtimes.get(DraftName.owner(staged.name())).state();
    sources.put(stage, Source.of(owner, staged.checkpoint()));
    stage.replicas().wake();
    return stage;
  }

  private OptionalLong notYet(Pending waiting, String why) {
    if (planner.now() >= waiting.deadline) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, why + "; send the call again");
    }
    return OptionalLong.empty();
  }

  /** Drops the stages that nobody waits for. */
  void advance() {
    for (CollectionRuntime stage :
        stages.isEmpty() ? List.<CollectionRuntime>of() : List.copyOf(stages.keySet())) {
      if (stage.replicas().isDropped()) {
        stages.remove(stage);
        sources.remove(stage);
        partial.remove(stage);
      } else if (stages.getOrDefault(stage, 0L) < planner.now()) {
        drop.accept(stage);
      }
    }
  }

  private void keep(CollectionRuntime stage) {
    stages.put(stage, planner.now() + Drafts.RESUMABLE_MS);
  }

  private OptionalLong save(CollectionRuntime collection, String checkpoint, SavedRows rows) {
    return OptionalLong.of(
        checkpoints.open(
            collection,
            rows,
            0,
            checkpoint,
            new CatalogRecord.RolledBack(collection.name(), checkpoint)));
  }

  private OptionalLong publish(
      CollectionRuntime collection, CollectionRuntime stage, String checkpoint) {
    CollectionState state = stage.state();
    return OptionalLong.of(
        checkpoints.open(
            collection,
            SavedRows.of(state),
            state.counters().change(),
            checkpoint,
            new CatalogRecord.Published(collection.name(), stage.name(), false)));
  }

  /** The cluster can build an index again, unless it is an engine's own. */
  private static void requireIntact(CollectionRuntime stage, SavedRows rows) {
    for (StoredObject lost : stage.losses().lost().keySet()) {
      if (stage.losses().isGone(lost)
          && (rows.spec().opaque()
              || rows.pieces().stream().anyMatch(piece -> piece.content().rows().equals(lost)))) {
        throw new TidemarkException(
            ErrorCode.CONFLICT,
            "the store has lost file %s of the checkpoint, or has it corrupt, so nothing was rolled back; restore the file from a backup, or choose another checkpoint"
                .formatted(lost.file()));
      }
    }
  }
}
