package dev.tidemark.bench.chaos.history;

import dev.tidemark.model.TidemarkException;
import org.jspecify.annotations.Nullable;

/**
 * One request and how it ended. Times are microseconds since 1970.
 *
 * @param status the reply's, or {@link #BROKEN} if there was none
 * @param retryable whether an error said so in its body and had a {@code Retry-After}
 * @param error its code, a colon and its message
 */
public record Exchange(
    String url, long sentUs, long doneUs, int status, boolean retryable, @Nullable String error) {
  public static final int BROKEN = 0;

  /** A call of the Java client that failed. */
  public static Exchange of(long sentUs, long doneUs, TidemarkException e) {
    return new Exchange(
        "the Java client",
        sentUs,
        doneUs,
        e.code().httpStatus(),
        e.code().retryable(),
        e.code().code() + ": " + e.getMessage());
  }

  public boolean succeeded() {
    return status / 100 == 2;
  }

  /**
   * Whether a publish was refused because a restart or forced start may have lost its draft's
   * writes.
   */
  public boolean refusedAsBeforeABreak() {
    return refusedAs("conflict")
        && String.valueOf(error).contains("began before a restore or a restart");
  }

  public boolean refusedAs(String code) {
    return error != null && error.startsWith(code + ":");
  }
}
