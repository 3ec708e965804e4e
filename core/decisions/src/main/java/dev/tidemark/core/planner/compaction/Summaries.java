package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.catalog.ChangeRules;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.catalog.Waiting;
import dev.tidemark.core.planner.promotion.Losses;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import java.util.List;
import java.util.Map;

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

  private final ReplicaSet collection;
  private final Losses losses;
  private final Map<Long, Integer> hidden;
  private long startedAt = Long.MIN_VALUE / 2;

  /** Searches do without a summary that found no room. */
  private long unfitUntil;

  Summaries(ReplicaSet collection, Losses losses, Map<Long, Integer> hidden) {
    this.hidden = hidden;
    this.collection = collection;
    this.losses = losses;
  }

  enum Need {
    NONE,
    SOON,
    NOW
  }

  /** {@code sealedAt} is the time of the last seal. It changes nothing. */
  Need need(long sealedAt) {
    CollectionState state = collection.state();
    Piece last = state.current().summary().orElse(null);
    long now = collection.now();
    if ((last == null && !state.spec().wantsSummary()) || ChangeRules.hasWaitingSummary(state)) {
      return Need.NONE;
    }
    if (last != null && losses.isGone(last.content().rows())) {
      return Need.NOW;
    }
    Content.Basis wanted = basis();
    if (now < unfitUntil || (last == null && wanted.rows() == 0)) {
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
    boolean quiet = now - sealedAt >= QUIET_MS;
    if (drift > fewer / 2 || (drift > fewer / DRIFT_SHARE && !wereOnlyUpdated(has, wanted))) {
      return quiet || now - startedAt >= (drift >= fewer ? SOON_MS : SELDOM_MS)
          ? Need.NOW
          : Need.SOON;
    }
    boolean rewritten =
        !quiet && now - startedAt >= SELDOM_MS && 2 * rowsBefore(last) < wanted.rows();
    return rewritten ? Need.NOW : Need.NONE;
  }

  /**
   * An update adds a row until it is compacted. Taken for growth, that gave small collections a
   * summary every few seals, and those jobs crowded out the ones that empty the log. See {@code
   * SummaryTest}.
   */
  private boolean wereOnlyUpdated(Content.Basis has, Content.Basis wanted) {
    long live = wanted.rows() - hidden.values().stream().mapToLong(Integer::longValue).sum();
    boolean unreported = !collection.isCoveredBy(collection.inSync());
    return wanted.rows() > has.rows()
        && (unreported || live - has.rows() <= has.rows() / DRIFT_SHARE);
  }

  Job job(BuildRules rules) {
    CollectionState state = collection.state();
    List<Content> segments =
        state.current().rowPieces().stream()
            .map(Piece::content)
            .filter(content -> content.objects().stream().noneMatch(losses.lost()::containsKey))
            .toList();
    Content.Basis basis = basis();
    return new Job.Summarize(
        rules, segments, ChangeRules.summaryInputs(state), basis, basis.rows() <= QUICK_ROWS);
  }

  void started() {
    startedAt = collection.now();
  }

  /** A change was discarded for lack of room. */
  void unfit(Waiting change) {
    if (change.added().stream().anyMatch(segment -> segment.content().isSummary())) {
      unfitUntil = collection.now() + SELDOM_MS;
    }
  }

  /** While an index change rolls its settings count as none, so one summary follows its end. */
  private Content.Basis basis() {
    CollectionSpec spec = collection.state().spec();
    long rows = 0;
    boolean rolling = false;
    for (Piece piece : collection.state().current().pieces()) {
      rows += piece.content().rowCount() - piece.content().deleteCount();
      rolling |= !piece.content().indexes().stream().allMatch(spec::wants);
    }
    long settings = rolling ? 0 : spec.definition().indexesDigest();
    return new Content.Basis(rows, collection.state().current().through(), settings);
  }

  private long rowsBefore(Piece summary) {
    return collection.state().current().pieces().stream()
        .filter(piece -> piece.id() < summary.id())
        .mapToLong(piece -> piece.content().rowCount())
        .sum();
  }
}
