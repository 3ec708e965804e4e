package dev.tidemark.engine.history;

import dev.tidemark.api.Edit;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.RowMark.Kind;
import dev.tidemark.model.BuildRules;

/**
 * The last revision of one id, and which writes it stops. All its times are in the data, so no
 * clock decides what a version holds.
 *
 * <ol>
 *   <li>The revision of a row that exists always counts.
 *   <li>A compaction that finds the row deleted dates the revision, which then counts for {@link
 *       #KEPT_EPOCHS}. Any write that takes effect removes the date.
 *   <li>Once that day is surely over, a compaction marks it {@link Kind#EXPIRED}, and a later one
 *       forgets it.
 * </ol>
 *
 * <p>It cannot be forgotten at once. A row without a revision, and then one with a low revision,
 * may be served while the compaction runs, and the second would come alive when it ended. So the
 * first still {@link Kind#INHERITED inherits} an expired revision for a day, and keeps it for good
 * if it has stopped a write by then ({@code LastRevisionTest}).
 */
public final class LastRevision {
  public static final long KEPT_EPOCHS = BuildRules.DAY_EPOCHS;

  private RowMark mark = undated(Edit.NO_REVISION);

  public long value() {
    return mark.revision();
  }

  /** Whether there is one, and it is to stop counting in a known epoch. */
  public boolean isDated() {
    return value() != Edit.NO_REVISION && mark.epoch() != 0;
  }

  /** Whether a write from {@code epoch} must be above it. */
  public boolean countsIn(long epoch) {
    return value() != Edit.NO_REVISION && mark.kind() != Kind.EXPIRED && epoch <= lastEpoch();
  }

  /** Whether a write is ignored for its revision. */
  boolean stops(RowMark write) {
    boolean stale =
        write.kind() == Kind.REVISED && countsIn(write.epoch()) && write.revision() <= value();
    if (stale && mark.kind() == Kind.INHERITED) {
      mark = undated(value());
    }
    return stale;
  }

  /**
   * Follows a write that took effect, after which the row {@code exists} or not. 0.4.0 left the
   * date of an earlier delete on rows that were written again, where it means nothing.
   */
  void follow(RowMark write, boolean exists) {
    mark =
        switch (write.kind()) {
          case PLAIN ->
              mark.kind() == Kind.SETTLED
                  ? undated(value())
                  : new RowMark(Kind.INHERITED, value(), mark.epoch());
          case REVISED -> undated(write.revision());
          case SETTLED -> exists ? undated(write.revision()) : write;
          case EXPIRED, INHERITED -> write;
          case STEPS, REWRITTEN -> throw new IllegalArgumentException("that is several writes");
        };
  }

  /** Takes the next step towards forgetting it, if no write from {@code over} is still to come. */
  public void expire(long over, long now) {
    if (over > lastEpoch()) {
      mark =
          mark.kind() == Kind.SETTLED
              ? new RowMark(Kind.EXPIRED, value(), now + KEPT_EPOCHS)
              : undated(Edit.NO_REVISION);
    }
  }

  /** The mark that says all this. If the row is newly found deleted, that is in {@code epoch}. */
  RowMark settled(boolean exists, long epoch) {
    boolean newlyDeleted = !exists && value() != Edit.NO_REVISION && mark.epoch() == 0;
    return newlyDeleted ? new RowMark(Kind.SETTLED, value(), epoch) : mark;
  }

  private long lastEpoch() {
    if (mark.epoch() == 0) {
      return Long.MAX_VALUE;
    }
    return mark.kind() == Kind.SETTLED ? mark.epoch() + KEPT_EPOCHS : mark.epoch();
  }

  private static RowMark undated(long revision) {
    return new RowMark(Kind.SETTLED, revision, 0);
  }
}
