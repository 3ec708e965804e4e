package dev.tidemark.coordinator.cells;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a cell that has been replaced from acknowledging anything, from its first moment awake. A
 * cell is restored elsewhere or forgotten while it is down, and may then wake and take writes that
 * the service never sees (GhostCellTest).
 *
 * <p>So a leader answers only once it has been <em>cleared</em> in its term and since it last
 * slept. It is cleared if another cell recognises it. If none answers, it is cleared only by a
 * <em>witness</em>: a member of its own group that has not slept since the cell was last
 * recognised. An outage of the other cells thus stops no cell that is running.
 */
public final class CellFence {
  /** Less than the silence after which a cell may be forgotten, by one heartbeat. */
  static final long SLEEP_MS = 2_000;

  private static final Cells NONE = new Cells(CellId.FIRST, 0, List.of());
  private static final String RETIRED =
      "a restore has put another cluster in this first cell's place. Stop this one or, to go back to its data, back it up and restore that";

  /** What a member tells the others of its group. */
  enum Testimony {
    /** It has been awake since the cell was last recognised. */
    WITNESS,
    UNSURE,
    /** It leads, and the first cell has refused it. */
    REFUSED
  }

  /**
   * A stretch in which this member has neither slept nor changed office. Term 0 is a follower's.
   */
  record AwakePeriod(long term, long wakings) {}

  private final LongSupplier term;
  private final SleepDetector sleep;
  private final Eviction eviction;
  private volatile @Nullable Cells cells;
  private volatile boolean retired;
  private volatile boolean hasUnseenSkip;
  private long wakings;
  private boolean witness;

  private @Nullable AwakePeriod cleared;
  private @Nullable TidemarkException refusal;

  /**
   * Makes a closed fence.
   *
   * @param term in which this member leads, or 0
   * @param clocks a gap in any of them is sleep. The steady one stops with a suspended machine.
   */
  public CellFence(LongSupplier term, List<LongSupplier> clocks, Eviction eviction) {
    this.eviction = eviction;
    this.term = term;
    this.sleep = new SleepDetector(clocks, SLEEP_MS);
  }

  /** Takes in the catalog's list of cells. */
  public void learn(Cells latest) {
    cells = latest;
  }

  /** Whether no other cell could say that this one has been replaced. */
  boolean isAlone() {
    Cells known = cells();
    return known.self().isFirst() && known.met().isEmpty();
  }

  /** Makes the call if the fence is open, and passes its outcome on if it still is. */
  public <R> CompletableFuture<R> guard(Call<R> call, Supplier<CompletableFuture<R>> planner) {
    TidemarkException before = obstacle(call);
    if (before != null) {
      return CompletableFuture.failedFuture(before);
    }
    CompletableFuture<R> outcome = planner.get();
    return outcome
        .handle((_, _) -> Optional.ofNullable(obstacle(call)))
        .thenCompose(after -> after.map(CompletableFuture::<R>failedFuture).orElse(outcome));
  }

  private @Nullable TidemarkException obstacle(Call<?> call) {
    if (retired && !(call instanceof Call.Cluster)) {
      return new TidemarkException(ErrorCode.UNAVAILABLE, RETIRED);
    }
    if (isNeededToMend(Call.unguarded(call))) {
      return null;
    }
    Optional<String> storeless = eviction.obstacle();
    if (storeless.isPresent()) {
      return new TidemarkException(ErrorCode.UNAVAILABLE, storeless.get());
    }
    if (isAlone()) {
      return null;
    }
    synchronized (this) {
      if (period().equals(cleared)) {
        return null;
      }
      if (refusal == null) {
        return new TidemarkException(
            ErrorCode.UNAVAILABLE,
            "this cell has been down, and waits to hear from %s that it has not been replaced"
                .formatted(
                    Objects.requireNonNull(cells).self().isFirst()
                        ? "another cell"
                        : "the first cell"));
      }
      return new TidemarkException(ErrorCode.UNAVAILABLE, refusal.getMessage());
    }
  }

  /**
   * With these an operator sees what is wrong, writes off or restores a cell that will never
   * answer, and restores into a cell that is refused, for which it needs a store. If one of them
   * times out, its node passes on no other until it has fenced that.
   */
  private static boolean isNeededToMend(Call<?> call) {
    return call instanceof Call.Cluster
        || call instanceof Call.Replacing
        || call instanceof Call.WhoIsReplaced
        || (call instanceof Call.Fence fence && fence.collection().isEmpty())
        || call instanceof Call.WhichStore
        || call instanceof Call.Restamp;
  }

  /**
   * Whether the planner's messages may go out. Nodes answer searches that carry a version without
   * asking, which is safe in a replaced cell only while its versions are below its successor's. A
   * break raises them to the time of day, so no node may hear of one before the fence is open.
   */
  public boolean passes(ToPeer message) {
    if (message instanceof ToPeer.Leading) {
      return true;
    }
    return !(hasUnseenSkip || cells().hasUnseenBreak()) || isAlone() || isCleared();
  }

  /** A skip raises versions as a break does, so {@link #passes} hides it too. */
  public void withholdUntilRecognised() {
    hasUnseenSkip = !isAlone() && testimony() != Testimony.WITNESS;
  }

  /** The catalog's list of cells. */
  Cells cells() {
    return Objects.requireNonNullElse(cells, NONE);
  }

  /** Whether this cell has it on record that a restore took that first cell's place. */
  boolean hasReplaced(long group) {
    return cells().hasReplaced(group);
  }

  /** Closes for good: this is a first cell, and has heard that a restore has taken its place. */
  void retire() {
    retired = true;
  }

  Optional<String> whyRetired() {
    return retired ? Optional.of(RETIRED) : Optional.empty();
  }

  /** The present period. To be called well within every {@link #SLEEP_MS}. */
  synchronized AwakePeriod period() {
    if (sleep.hasSlept()) {
      wakings++;
      witness = false;
    }
    return new AwakePeriod(term.getAsLong(), wakings);
  }

  synchronized boolean isCleared() {
    return period().equals(cleared);
  }

  /**
   * Another cell has answered a question of that period. An earlier one's answer proves nothing.
   */
  synchronized void recognised(AwakePeriod asked) {
    if (asked.equals(period())) {
      refusal = null;
      hasUnseenSkip = false;
      witness = true;
      cleared = asked;
    }
  }

  synchronized void refused(TidemarkException why) {
    refusal = why;
    witness = false;
    cleared = null;
  }

  /** No other cell has answered, or this member does not lead. It has asked its group instead. */
  synchronized void heard(AwakePeriod asked, List<Testimony> others) {
    if (!asked.equals(period())) {
      return;
    }
    if (asked.term() == 0) {
      refusal = null;
    }
    witness =
        refusal == null
            && !others.contains(Testimony.REFUSED)
            && (witness || others.contains(Testimony.WITNESS));
    cleared = witness && asked.term() > 0 ? asked : null;
  }

  synchronized Testimony testimony() {
    var _ = period();
    if (refusal != null) {
      return Testimony.REFUSED;
    }
    return witness ? Testimony.WITNESS : Testimony.UNSURE;
  }

  /** Why the cell's processes must stop serving, if the first cell has put another in its place. */
  synchronized @Nullable String whyReplaced() {
    if (retired) {
      return RETIRED;
    }
    return !isAlone() && refusal != null && refusal.code() == ErrorCode.FORBIDDEN
        ? refusal.getMessage()
        : null;
  }

  /**
   * Why this member is not ready, if it knows that it is to be stopped. A cell that only waits, to
   * be recognised or for the restore that it was started for, must be ready: whoever starts its
   * workers, or the cell that it waits for, may be waiting for that ({@code CellFenceTest}).
   */
  public Optional<String> whyObsolete() {
    return Optional.ofNullable(eviction.whyEvicted())
        .or(this::whyRetired)
        .or(() -> Optional.ofNullable(cells().all().isEmpty() ? null : whyReplaced()));
  }
}
