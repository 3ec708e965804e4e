package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.catalog.ChangeRules;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import java.util.Collection;
import java.util.List;

/**
 * When a collection gets a new {@link Content#isSummary summary}. Each changes every shard's view
 * and perhaps every score, so one is made only when the last is well out of date:
 *
 * <ol>
 *   <li>at once, if there is none, if it is lost, or if the settings have changed;
 *   <li>once a second while the rows double or halve;
 *   <li>when writes pause, or once a minute, after the rows have grown or shrunk by a twentieth;
 *   <li>once a minute while rows are being written, after half of them have been rewritten.
 * </ol>
 */
final class Summaries {
  private static final int DRIFT_SHARE = 20;
  private static final long QUIET_MS = 300;
  private static final long SOON_MS = 1_000;
  private static final long SELDOM_MS = 60_000;

  /** A summary of no more rows than this is a quick job. It reads little but their dictionaries. */
  private static final int QUICK_ROWS = 100_000;

  private Summaries() {}

  enum Need {
    NONE,
    SOON,
    NOW
  }

  static Need need(Situation now, Collection<ReplicaReport.Waste> waste, boolean mayFit) {
    CollectionState state = now.state();
    Piece last = state.current().summary().orElse(null);
    if ((last == null && !state.spec().wantsSummary()) || isUnderWay(state, now.running())) {
      return Need.NONE;
    }
    if (last != null && now.isGone(last.content().rows())) {
      return Need.NOW;
    }
    Content.Basis wanted = basis(state);
    if (!mayFit || (last == null && wanted.rows() == 0)) {
      return Need.NONE;
    }
    Content.Basis has = last == null ? null : last.content().summarizes();
    if (last == null || has == null || has.settings() != wanted.settings()) {
      return Need.NOW;
    }
    if (has.through() == wanted.through()) {
      return Need.NONE; // A compaction alone changes no score.
    }
    long fewer = Math.min(has.rows(), wanted.rows());
    long drift = Math.abs(has.rows() - wanted.rows());
    boolean quiet = now.quietMs() >= QUIET_MS;
    if (drift > fewer / 2
        || (drift > fewer / DRIFT_SHARE && !wereOnlyUpdated(now, waste, has, wanted))) {
      return quiet || now.summaryAgeMs() >= (drift >= fewer ? SOON_MS : SELDOM_MS)
          ? Need.NOW
          : Need.SOON;
    }
    boolean rewritten =
        !quiet
            && now.summaryAgeMs() >= SELDOM_MS
            && 2 * rowsBefore(state, last) < wanted.rows()
            && 2 * now.bytesSinceSummary() >= rowBytes(state);
    return rewritten ? Need.NOW : Need.NONE;
  }

  static boolean isUnderWay(CollectionState state, List<Job> running) {
    return running.stream().anyMatch(Job.Summarize.class::isInstance)
        || ChangeRules.hasWaitingSummary(state);
  }

  /**
   * An update adds a row until it is compacted. Taken for growth, that gave small collections a
   * summary every few seals, and those jobs crowded out the ones that empty the log. See {@code
   * SummaryTest}.
   */
  private static boolean wereOnlyUpdated(
      Situation now,
      Collection<ReplicaReport.Waste> waste,
      Content.Basis has,
      Content.Basis wanted) {
    long live = wanted.rows() - waste.stream().mapToLong(ReplicaReport.Waste::hiddenRows).sum();
    return wanted.rows() > has.rows()
        && (!now.conditions().reported() || live - has.rows() <= has.rows() / DRIFT_SHARE);
  }

  static Job job(Situation now) {
    CollectionState state = now.state();
    List<Content> segments =
        state.current().rowPieces().stream()
            .map(Piece::content)
            .filter(content -> content.objects().stream().noneMatch(now.lost()::containsKey))
            .toList();
    Content.Basis basis = basis(state);
    return new Job.Summarize(
        now.rules(), segments, ChangeRules.summaryInputs(state), basis, basis.rows() <= QUICK_ROWS);
  }

  /** While an index change rolls its settings count as none, so one summary follows its end. */
  private static Content.Basis basis(CollectionState state) {
    CollectionSpec spec = state.spec();
    long rows = 0;
    boolean rolling = false;
    for (Piece piece : state.current().pieces()) {
      Content content = piece.content();
      rows += content.isOfPatches() ? 0 : content.rowCount() - content.deleteCount();
      rolling |= !piece.content().indexes().stream().allMatch(spec::wants);
    }
    long settings = rolling ? 0 : spec.definition().indexesDigest();
    return new Content.Basis(rows, state.current().through(), settings);
  }

  /** A compaction makes new segments of old rows, so the segments' age alone says too little. */
  private static long rowBytes(CollectionState state) {
    return state.current().rowPieces().stream()
        .mapToLong(piece -> piece.content().rows().length())
        .sum();
  }

  private static long rowsBefore(CollectionState state, Piece summary) {
    return state.current().pieces().stream()
        .filter(piece -> piece.id() < summary.id() && !piece.content().isOfPatches())
        .mapToLong(piece -> piece.content().rowCount())
        .sum();
  }
}
