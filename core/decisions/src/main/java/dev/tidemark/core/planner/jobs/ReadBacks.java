package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.catalog.Waiting;
import dev.tidemark.core.planner.promotion.Losses;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.StoredObject;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Has workers read back the replacements that no node will load. A load is otherwise what shows
 * that the store has an output whole, before its inputs are deleted ({@code SleepTest}).
 */
public final class ReadBacks {
  private final ReplicaSet collection;
  private final Losses losses;
  private final Set<Long> verified = new HashSet<>();
  private List<Waiting> wanted = List.of();

  ReadBacks(ReplicaSet collection, Losses losses) {
    this.collection = collection;
    this.losses = losses;
  }

  /** Returns those that have been read back, and asks for the rest in place of any earlier ones. */
  public List<Waiting> verifiedAmong(List<Waiting> replacements) {
    if (!verified.isEmpty()) {
      verified.retainAll(collection.waitingNumbers());
    }
    if (replacements.isEmpty()) {
      wanted = List.of();
      return wanted;
    }
    wanted = replacements.stream().filter(change -> !isVerified(change)).toList();
    return replacements.stream().filter(this::isVerified).toList();
  }

  private boolean isVerified(Waiting change) {
    return stored(change).isEmpty() || verified.contains(change.number());
  }

  private static List<StoredObject> stored(Waiting change) {
    return change.objects().stream().filter(object -> !object.inLog()).toList();
  }

  boolean hasWork() {
    return !wanted.isEmpty();
  }

  List<Job> jobs(List<Job> running) {
    return wanted.stream()
        .filter(change -> !verified.contains(change.number()))
        .<Job>map(change -> new Job.Verify(change.number(), stored(change)))
        .filter(job -> !running.contains(job))
        .toList();
  }

  /** An output that the store lacks is built again, if the cluster built it. */
  void ended(Job.Verify job, FromPeer.JobEnded news) {
    if (news.failure() == null) {
      verified.add(job.change());
    } else if (news.lost() != null && !collection.isDropped()) {
      collection.state().waiting().stream()
          .filter(
              it -> it.number() == job.change() && it.isRecomputableIn(collection.state().spec()))
          .forEach(losses::discard);
    }
  }
}
