package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a draft's list of changes since the fork short and out of the log, however long the draft
 * takes to fill. It folds runs of entries of like size, so each write is rewritten only a few
 * times.
 */
final class SinceForkFolds {
  private static final int RUN_ENTRIES = 32;

  /** An entry of up to this length joins any run, and a longer one a run of half its length. */
  private static final long SMALL_BYTES = 256 << 10;

  private static final long MAX_RUN_BYTES = 256 << 20;

  /** Bounds the filters that one replay holds on a worker's heap. */
  private static final long MAX_FILTER_BYTES = 2 << 20;

  /** A fold reads the collection's rows for a delete by filter, so a few of those are left. */
  private static final int CROWDED_ENTRIES = Draft.MAX_WAITING / 8;

  private SinceForkFolds() {}

  /** {@code rules} are the draft's. The entries stay as the collection defines them. */
  static Optional<Job> job(ChangesSinceFork sinceFork, BuildRules rules) {
    boolean logDue = sinceFork.loggedBytes() > ChangesSinceFork.USUAL_LOGGED_BYTES / 4;
    boolean takesDeletes =
        sinceFork.entries().size() >= CROWDED_ENTRIES
            || (logDue
                && loggedBytesOf(deletesIn(sinceFork.entries()))
                    > ChangesSinceFork.USUAL_LOGGED_BYTES / 8);
    var run = new ArrayList<ChangesSinceFork.Entry>();
    long bytes = 0;
    long filterBytes = 0;
    for (ChangesSinceFork.Entry entry : sinceFork.entries().reversed()) {
      long length = entry.segments().stream().mapToLong(each -> each.content().charge()).sum();
      boolean stays = entry.byFilter() && !takesDeletes;
      if (stays
          || !sinceFork.mayFoldPast(entry)
          || length > Math.max(SMALL_BYTES, 2 * bytes)
          || bytes + length > MAX_RUN_BYTES
          || filterBytes + entry.filterBytes() > MAX_FILTER_BYTES) {
        if (isDue(run, logDue)) {
          break;
        }
        run.clear();
        bytes = 0;
        filterBytes = 0;
      }
      if (!stays) {
        run.add(entry);
        bytes += length;
        filterBytes += entry.filterBytes();
      }
    }
    return isDue(run, logDue)
        ? Optional.of(foldOf(run.reversed(), bytes, sinceFork, rules))
        : Optional.empty();
  }

  private static Job foldOf(
      List<ChangesSinceFork.Entry> run, long bytes, ChangesSinceFork sinceFork, BuildRules rules) {
    CollectionSpec spec = rules.spec().inEdition(rules.spec().edition(), sinceFork.source());
    List<Long> deletes = deletesIn(run).stream().map(ChangesSinceFork.Entry::through).toList();
    long after =
        sinceFork.entries().stream()
            .mapToLong(ChangesSinceFork.Entry::through)
            .takeWhile(seal -> seal < run.getFirst().through())
            .max()
            .orElse(sinceFork.start().through());
    // The run has no gap, so an id's plain writes in it cannot have an edit between them. The last
    // stands for them all, unless a delete among them has a revision to take along (RebuildTest).
    return new Job.Fold(
        rules
            .withSpec(spec)
            .withEdits(!sinceFork.noRevisions())
            .keepingDeletes(!sinceFork.noRevisions()),
        segmentsOf(run),
        bytes <= ChangesSinceFork.USUAL_LOGGED_BYTES && deletes.isEmpty(),
        deletes,
        deletes.isEmpty() ? List.of() : sinceFork.rowsThrough(after),
        after);
  }

  private static List<ChangesSinceFork.Entry> deletesIn(List<ChangesSinceFork.Entry> entries) {
    return entries.stream().filter(ChangesSinceFork.Entry::byFilter).toList();
  }

  private static long loggedBytesOf(List<ChangesSinceFork.Entry> entries) {
    return segmentsOf(entries).stream().mapToLong(each -> each.content().loggedBytes()).sum();
  }

  private static boolean isDue(List<ChangesSinceFork.Entry> run, boolean logDue) {
    return run.size() >= RUN_ENTRIES
        || (logDue && loggedBytesOf(run) > 0)
        || (run.size() > 1
            && deletesIn(run).stream().mapToLong(ChangesSinceFork.Entry::filterBytes).sum()
                > MAX_FILTER_BYTES / 2);
  }

  private static List<Segment> segmentsOf(List<ChangesSinceFork.Entry> run) {
    return run.stream().flatMap(entry -> entry.segments().stream()).toList();
  }
}
