package dev.tidemark.coordinator;

import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.status.UpgradeStatus.Member;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides what becomes of tails that a release before feature level 3 left. No two releases can
 * serve one together.
 *
 * <ul>
 *   <li>If a process of that release still runs, this coordinator stops. It has logged nothing that
 *       the old release cannot read, so that can take its directory again, and flush the tails.
 *   <li>Otherwise the cluster has had a full stop, and its leader raises the level before it plans.
 * </ul>
 *
 * <p>A mistake costs no data. An old process that shows itself only after the level has risen is
 * refused at its hello, as after any finalization.
 */
final class OldTails {
  /** How long a leader waits for absent processes. One that runs dials ten times a second. */
  static final long ROLL_CALL_MS = 5_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final BooleanSupplier exist;
  private final Supplier<List<Member>> connected;
  private final Supplier<List<String>> expected;
  private final LongSupplier clockMs;
  private long metAtMs = NEVER;

  /**
   * @param exist whether the catalog has such tails now, and not just at an earlier place of the
   *     log
   * @param expected the ids of the other coordinators, and of the query nodes
   */
  OldTails(
      BooleanSupplier exist,
      Supplier<List<Member>> connected,
      Supplier<List<String>> expected,
      LongSupplier clockMs) {
    this.exist = exist;
    this.connected = connected;
    this.expected = expected;
    this.clockMs = clockMs;
  }

  /** Why this coordinator must stop, in words for an operator. For any thread. */
  Optional<String> conflict() {
    return !exist.getAsBoolean()
        ? Optional.empty()
        : connected.get().stream()
            .filter(OldTails::isOld)
            .findFirst()
            .map(
                old ->
                    ("release %s has saved small writes that are in no segment yet, and %s still runs it."
                            + " Nothing is lost. Start that release here again, pause the feeds, run"
                            + " 'tidemark upgrade flush', and go on. Or upgrade by a full stop")
                        .formatted(old.release(), old.id()));
  }

  /** Whether a leader that has met such tails may take them over. For the planner's thread. */
  boolean mayBeTaken() {
    if (!exist.getAsBoolean()) {
      return false;
    }
    long nowMs = clockMs.getAsLong();
    metAtMs = Math.min(metAtMs, nowMs);
    List<Member> present = connected.get();
    return present.stream().noneMatch(OldTails::isOld)
        && (nowMs - metAtMs >= ROLL_CALL_MS
            || present.stream().map(Member::id).toList().containsAll(expected.get()));
  }

  private static boolean isOld(Member process) {
    return process.levels() != null && !process.levels().contains(FeatureLevels.THIRD);
  }
}
