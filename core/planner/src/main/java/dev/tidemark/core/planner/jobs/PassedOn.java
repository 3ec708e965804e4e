package dev.tidemark.core.planner.jobs;

import dev.tidemark.model.status.Problem;
import java.util.Optional;

/**
 * The work that one worker failed and others then did. No collection is held up by it, so nothing
 * else shows that the worker is sick. One with a full disk still finishes small jobs, and so is
 * cleared only by a job as large as one that it failed ({@code JobsTest}).
 *
 * @param failures one for each piece of work
 * @param smallestBytes of those pieces, each weighed by its largest input
 */
record PassedOn(Setbacks.Setback failures, long smallestBytes) {
  PassedOn plus(PassedOn more) {
    return new PassedOn(failures.plus(more.failures), Math.min(smallestBytes, more.smallestBytes));
  }

  Optional<Problem> problem(long now) {
    if (!failures.hasLasted() || !failures.isRecent(now)) {
      return Optional.empty();
    }
    return Optional.of(
        new Problem(
            Problem.Kind.WARNING,
            failures.worker(),
            "worker %s has failed %d jobs that other workers then finished, the last time: %s"
                .formatted(failures.worker(), failures.tries(), failures.why()),
            "check its disk, heap and log, and that it can reach the store"));
  }
}
