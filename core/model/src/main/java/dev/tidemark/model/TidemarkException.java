package dev.tidemark.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A refusal, with a message that is fit to show to the caller. */
public final class TidemarkException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final transient @Nullable WriteToken freshToken;
  private final boolean ofOnlyAttempt;

  public TidemarkException(ErrorCode code, String message) {
    this(code, message, null);
  }

  /** Retryable refusals come in floods and are expected, so they take no stack trace. */
  public TidemarkException(ErrorCode code, String message, @Nullable Throwable cause) {
    this(code, message, cause, null, false);
  }

  private TidemarkException(
      ErrorCode code,
      String message,
      @Nullable Throwable cause,
      @Nullable WriteToken freshToken,
      boolean ofOnlyAttempt) {
    super(message, cause, true, !code.retryable() && freshToken == null);
    this.code = code;
    this.freshToken = freshToken;
    this.ofOnlyAttempt = ofOnlyAttempt;
  }

  /** A refusal that may bring a token to send in place of the call's own. */
  public static TidemarkException withToken(
      ErrorCode code, String message, @Nullable WriteToken freshToken) {
    return new TidemarkException(code, message, null, freshToken, false);
  }

  /** The same refusal, saying whether the refused attempt is the only one that was passed on. */
  public TidemarkException ofOnlyAttempt(boolean only) {
    return only == ofOnlyAttempt
        ? this
        : new TidemarkException(code, getMessage(), getCause(), freshToken, only);
  }

  /** False unless this process knows it to be so. It is not sent to others. */
  public boolean isOfOnlyAttempt() {
    return ofOnlyAttempt;
  }

  /** This refusal of one attempt, for a call of which another attempt may yet take effect. */
  public TidemarkException inDoubt() {
    return new TidemarkException(
        ErrorCode.UNAVAILABLE, getMessage() + "; an earlier attempt has had no answer");
  }

  /** This failure to answer a call that has taken effect, which no refusal may then deny. */
  public TidemarkException afterEffect() {
    return code.leavesDoubt()
        ? this
        : new TidemarkException(
            ErrorCode.UNAVAILABLE, "the call has taken effect, but has no reply: " + getMessage());
  }

  public @Nullable WriteToken freshToken() {
    return freshToken;
  }

  public ErrorCode code() {
    return code;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
