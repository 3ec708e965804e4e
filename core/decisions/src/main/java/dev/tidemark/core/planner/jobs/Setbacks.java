package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    private Setback then(Setback next) {
      return new Setback(tries + next.tries, firstAt, next.lastAt, next.worker, next.why);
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

  void succeeded(Job job) {
    setbacks.keySet().removeIf(work -> work.isDoneBy(job));
  }

  /** {@code running} still has the job. */
  void failed(Job job, String worker, String why, List<Job> running, long now) {
    setbacks.entrySet().removeIf(each -> isForgotten(each, running, now));
    setbacks.merge(Work.of(job), new Setback(1, now, now, worker, why), Setback::then);
  }

  /** Of those that have lasted, the one that began first. */
  Optional<Setback> lasting(List<Job> running, long now) {
    return setbacks.entrySet().stream()
        .filter(each -> !isForgotten(each, running, now))
        .map(Map.Entry::getValue)
        .filter(each -> each.tries() >= TRIES && each.lastAt() - each.firstAt() >= LASTING_MS)
        .min(Comparator.comparingLong(Setback::firstAt).thenComparing(Setback::describe));
  }

  private static boolean isForgotten(Map.Entry<Work, Setback> entry, List<Job> running, long now) {
    return now - entry.getValue().lastAt() > FORGOTTEN_MS
        && running.stream().noneMatch(entry.getKey()::isDoneBy);
  }

  private static Stream<Segment> inputs(Job job) {
    return switch (job) {
      case Job.Compact compact -> compact.inputs().stream().map(Piece::segment);
      case Job.Convert convert -> convert.inputs().stream().map(Piece::segment);
      case Job.Fold fold -> fold.inputs().stream();
      case Job.Rebuild rebuild -> Stream.of(rebuild.segment());
      case Job.Summarize _, Job.Delete _, Job.Sweep _ -> Stream.empty();
    };
  }
}
