package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The work of one collection that keeps failing. Each try is a new job, often of other inputs, so
 * failures are counted by the kind of job and its largest input. A worker with a full disk still
 * finishes small jobs, and those must not hide the large one that it fails ({@code JobsTest}).
 */
public final class Setbacks {
  /** A job also fails when a newer change has overtaken it, or a worker restarts. */
  private static final int TRIES = 3;

  private static final long LASTING_MS = 10_000;

  /** Work that has not been tried for this long is no longer needed. */
  private static final long FORGOTTEN_MS = 60_000;

  /** The failures of one piece of work, with the worker and the reason of the last. */
  public record Setback(int tries, long firstAt, long lastAt, String worker, String why) {
    Setback plus(Setback other) {
      Setback last = other.lastAt >= lastAt ? other : this;
      long first = Math.min(firstAt, other.firstAt);
      return new Setback(tries + other.tries, first, last.lastAt, last.worker, last.why);
    }

    Setback lastAlone() {
      return new Setback(1, lastAt, lastAt, worker, why);
    }

    boolean hasLasted() {
      return tries >= TRIES && lastAt - firstAt >= LASTING_MS;
    }

    boolean isRecent(long now) {
      return now - lastAt <= FORGOTTEN_MS;
    }

    public String describe() {
      return "a job has failed %d times in %d s, last on worker %s: %s"
          .formatted(tries, (lastAt - firstAt) / 1_000, worker, why);
    }

    public String remedy() {
      return "check the disk, heap and log of worker %s, and the store; the job is being retried"
          .formatted(worker);
    }
  }

  private record Work(Class<? extends Job> kind, Optional<Long> largestInput) {
    static Work of(Job job) {
      return new Work(
          job.getClass(),
          inputs(job)
              .max(Comparator.comparingLong(segment -> segment.content().rows().length()))
              .map(Segment::id));
    }

    boolean isDoneBy(Job job) {
      return kind.isInstance(job)
          && largestInput.map(id -> inputs(job).anyMatch(each -> each.id() == id)).orElse(true);
    }
  }

  private final Map<Work, Setback> setbacks = new HashMap<>();
  private final LongPredicate hasSegment;

  /**
   * @param hasSegment says whether the collection still has the segment of an id
   */
  Setbacks(LongPredicate hasSegment) {
    this.hasSegment = hasSegment;
  }

  /** Returns the setbacks that this has ended. */
  List<Setback> succeeded(Job job) {
    List<Work> done = setbacks.keySet().stream().filter(work -> work.isDoneBy(job)).toList();
    return done.stream()
        .map(work -> Objects.requireNonNull(setbacks.remove(work)))
        .sorted(Comparator.comparingLong(Setback::lastAt).thenComparing(Setback::describe))
        .toList();
  }

  static long largestInputBytes(Job job) {
    return inputs(job).mapToLong(segment -> segment.content().rows().length()).max().orElse(0);
  }

  /** {@code running} still has the job. */
  void failed(Job job, String worker, String why, List<Job> running, long now) {
    setbacks.entrySet().removeIf(each -> isForgotten(each, running, now));
    setbacks.merge(Work.of(job), new Setback(1, now, now, worker, why), Setback::plus);
  }

  /** Of those that have lasted, the one that began first. */
  Optional<Setback> lasting(List<Job> running, long now) {
    return setbacks.entrySet().stream()
        .filter(each -> !isForgotten(each, running, now))
        .map(Map.Entry::getValue)
        .filter(Setback::hasLasted)
        .min(Comparator.comparingLong(Setback::firstAt).thenComparing(Setback::describe));
  }

  /** Work on a segment that another change has replaced will never be tried again. */
  private boolean isForgotten(Map.Entry<Work, Setback> entry, List<Job> running, long now) {
    Work work = entry.getKey();
    return work.largestInput().filter(id -> !hasSegment.test(id)).isPresent()
        || (!entry.getValue().isRecent(now) && running.stream().noneMatch(work::isDoneBy));
  }

  private static Stream<Segment> inputs(Job job) {
    return switch (job) {
      case Job.Compact compact -> compact.inputs().stream().map(Piece::segment);
      case Job.Convert convert -> convert.inputs().stream().map(Piece::segment);
      case Job.Fold fold -> fold.inputs().stream();
      case Job.Rebuild rebuild -> Stream.of(rebuild.segment());
      case Job.Flush flush -> flush.inputs().stream().map(Piece::segment);
      case Job.Summarize _, Job.Spill _, Job.Verify _, Job.Delete _, Job.Sweep _ -> Stream.empty();
    };
  }
}
