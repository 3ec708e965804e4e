package dev.tidemark.bench.chaos.check;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/**
 * What a history is checked for.
 *
 * <ul>
 *   <li>{@code whole_version}: Every answer equals a scan of all writes up to its {@code through}.
 *   <li>{@code one_meaning}, {@code same_answer}, {@code pinned}: A version has one content and
 *       gives one answer, and a pinned cursor reads one version.
 *   <li>{@code monotonic}, {@code read_your_write}: No answer is older than one that it must
 *       follow.
 *   <li>{@code exactly_once}, {@code last_command}: A call takes effect once, and never after a
 *       later one.
 *   <li>{@code own_cluster}: A cluster at another's old addresses is ignored.
 *   <li>{@code retryable}, {@code outage}: Every failure is a retryable refusal. Searches with a
 *       version need no coordinator.
 *   <li>{@code freed_in_use}, {@code budget}, {@code honest_status}: Nothing is freed while read,
 *       no node passes its budget, and status claims nothing early.
 *   <li>{@code deadline}: After healing, the newest version is on every copy in 120 s, and the rest
 *       is freed in 60 s more.
 *   <li>{@code restorable}: The archive catches up, and can be restored. The other rules then
 *       require all that was acknowledged to be there.
 *   <li>{@code graceful}, {@code no_crash}, {@code evidence}: SIGTERM stops a node in 10 s, no
 *       process exits unasked, and the run did real work.
 * </ul>
 */
public enum Rule {
  WHOLE_VERSION,
  ONE_MEANING,
  SAME_ANSWER,
  MONOTONIC,
  READ_YOUR_WRITE,
  PINNED,
  EXACTLY_ONCE,
  LAST_COMMAND,
  OWN_CLUSTER,
  RETRYABLE,
  OUTAGE,
  FREED_IN_USE,
  BUDGET,
  HONEST_STATUS,
  DEADLINE,
  RESTORABLE,
  NO_CRASH,
  GRACEFUL,
  /** The history holds too little to show anything. */
  EVIDENCE;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
