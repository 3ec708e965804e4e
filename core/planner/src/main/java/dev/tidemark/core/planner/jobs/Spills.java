package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.StoredObject;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Moves the logged bytes of one collection's checkpoints to the store, a checkpoint at a time. No
 * compaction takes them there, so a few hundred publishes of small collections would fill the
 * coordinators' heaps for a day (HistoryTest).
 */
public final class Spills {
  private final PlannerState planner;
  private final ReplicaSet collection;
  private final Deque<String> wanted = new ArrayDeque<>();

  Spills(PlannerState planner, ReplicaSet collection) {
    this.planner = planner;
    this.collection = collection;
  }

  /** Asks for these checkpoints, in place of any that were asked for before. */
  public void want(List<String> checkpoints) {
    wanted.clear();
    wanted.addAll(checkpoints);
    collection.wakeAtNextTick();
  }

  Optional<Job> job(Supplier<BuildRules> rules, List<Job> running) {
    if (wanted.isEmpty() || running.stream().anyMatch(Job.Spill.class::isInstance)) {
      return Optional.empty();
    }
    for (; !wanted.isEmpty(); wanted.removeFirst()) {
      List<StoredObject> objects = loggedOf(wanted.getFirst());
      if (!objects.isEmpty()) {
        return Optional.of(new Job.Spill(rules.get(), wanted.getFirst(), objects));
      }
    }
    return Optional.empty();
  }

  /** The checkpoint may have gone, or been made anew. A file that is not used goes in a sweep. */
  void finish(Job.Spill job, String file) {
    if (!collection.isDropped() && loggedOf(job.checkpoint()).equals(job.objects())) {
      collection.record(new CatalogRecord.Spilled(collection.name(), job.checkpoint(), file));
    }
  }

  /** None during a rollback to it, whose nodes check the objects that it had when that began. */
  private List<StoredObject> loggedOf(String checkpoint) {
    return collection
        .state()
        .checkpoint(checkpoint)
        .map(Checkpoint::rows)
        .filter(
            rows ->
                planner
                    .catalog()
                    .collection(DraftName.stage(collection.name(), checkpoint, rows.through()))
                    .isEmpty())
        .map(SavedRows::logged)
        .orElse(List.of());
  }
}
