package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.promotion.Losses;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.StoredObject;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Has workers read back the replacements that no node will load. A load is otherwise what shows
 * that the store has an output whole, before its inputs are deleted ({@code SleepTest}). They also
 * read the draft that is to replace a sleeper which cannot wake.
 */
public final class ReadBacks {
  /** Stands for the change of objects that are in current. */
  private static final long CURRENT = 0;

  /** What was read of current counts until nobody has asked for this long. */
  private static final long ASKED_MS = 60_000;

  private final ReplicaSet collection;
  private final Losses losses;
  private final Set<Long> verified = new HashSet<>();
  private List<Waiting> wanted = List.of();

  private final Set<StoredObject> readOfCurrent = new HashSet<>();
  private long askedThrough;
  private long askedUntil;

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

  /**
   * Whether current's segments up to a change have been read back. It asks for those that have not.
   */
  public boolean hasReadThrough(long change) {
    if (collection.now() >= askedUntil) {
      readOfCurrent.clear();
    }
    askedThrough = change;
    askedUntil = collection.now() + ASKED_MS;
    collection.wakeAtNextTick();
    return unreadOfCurrent().findAny().isEmpty();
  }

  private Stream<Job> unreadOfCurrent() {
    return collection.now() >= askedUntil
        ? Stream.empty()
        : collection.state().current().pieces().stream()
            .filter(piece -> piece.segment().change() <= askedThrough)
            .map(piece -> stored(piece.content().objects()))
            .filter(objects -> !readOfCurrent.containsAll(objects))
            .distinct()
            .map(objects -> new Job.Verify(CURRENT, objects));
  }

  private boolean isVerified(Waiting change) {
    return stored(change.objects()).isEmpty() || verified.contains(change.number());
  }

  private static List<StoredObject> stored(List<StoredObject> objects) {
    return objects.stream().filter(object -> !object.inLog()).toList();
  }

  boolean hasWork() {
    return !wanted.isEmpty() || unreadOfCurrent().findAny().isPresent();
  }

  List<Job> jobs(List<Job> running) {
    return Stream.concat(
            wanted.stream()
                .filter(change -> !verified.contains(change.number()))
                .<Job>map(change -> new Job.Verify(change.number(), stored(change.objects()))),
            unreadOfCurrent())
        .filter(job -> !running.contains(job))
        .toList();
  }

  /** An output that the store lacks is built again, if the cluster built it. */
  void ended(Job.Verify job, FromPeer.JobEnded news) {
    if (news.failure() == null && job.change() == CURRENT) {
      readOfCurrent.addAll(job.objects());
    } else if (news.failure() == null) {
      verified.add(job.change());
    } else if (news.lost() != null && !collection.isDropped()) {
      collection.state().waiting().stream()
          .filter(
              it -> it.number() == job.change() && it.isRecomputableIn(collection.state().spec()))
          .forEach(losses::discard);
    }
  }
}
