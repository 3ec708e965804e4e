package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.catalog.LogRoom;
import dev.tidemark.core.catalog.Trail;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a draft's trail short and out of the log, however long the draft takes to fill. It folds
 * runs of entries of like size, so each write is rewritten only a few times.
 */
final class TrailFolds {
  private static final int RUN_ENTRIES = 32;

  /** An entry of up to this length joins any run, and a longer one a run of half its length. */
  private static final long SMALL_BYTES = 256 << 10;

  private static final long MAX_RUN_BYTES = 256 << 20;

  private TrailFolds() {}

  /** {@code rules} are the draft's. The entries stay as the collection defines them. */
  static Optional<Job> job(Trail trail, BuildRules rules) {
    boolean logDue = trail.loggedBytes() > LogRoom.COLLECTION_BYTES / 4;
    var run = new ArrayList<Trail.Entry>();
    long bytes = 0;
    for (Trail.Entry entry : trail.entries().reversed()) {
      long length = entry.segments().stream().mapToLong(each -> each.content().charge()).sum();
      if (entry.byFilter()
          || !trail.mayFoldPast(entry)
          || length > Math.max(SMALL_BYTES, 2 * bytes)
          || bytes + length > MAX_RUN_BYTES) {
        if (isDue(run, logDue)) {
          break;
        }
        run.clear();
        bytes = 0;
      }
      if (!entry.byFilter()) {
        run.add(entry);
        bytes += length;
      }
    }
    CollectionSpec spec = rules.spec().inEdition(rules.spec().edition(), trail.source());
    // The run has no gap, so an id's plain writes in it cannot have an edit between them. The last
    // stands for them all, unless a delete among them has a revision to take along (RebuildTest).
    return isDue(run, logDue)
        ? Optional.of(
            new Job.Fold(
                rules.withSpec(spec).withEdits(!trail.noRevisions()),
                segmentsOf(run.reversed()),
                bytes <= LogRoom.COLLECTION_BYTES))
        : Optional.empty();
  }

  private static boolean isDue(List<Trail.Entry> run, boolean logDue) {
    return run.size() >= RUN_ENTRIES
        || (logDue && segmentsOf(run).stream().anyMatch(each -> each.content().loggedBytes() > 0));
  }

  private static List<Segment> segmentsOf(List<Trail.Entry> run) {
    return run.stream().flatMap(entry -> entry.segments().stream()).toList();
  }
}
