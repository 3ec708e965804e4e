package dev.tidemark.model;

/** A client's one {@link WriteToken} for all the attempts of a call. For one thread. */
public final class CallToken {
  private WriteToken token;

  /** How many attempts have borne {@link #token}. */
  private int attempts;

  private volatile boolean givenUp;

  /**
   * @param known from any earlier reply about the collection, or {@link WriteToken#NONE}
   */
  public CallToken(WriteToken known) {
    token = known;
  }

  /** The token for an attempt that is about to be sent. */
  public WriteToken forAttempt() {
    attempts++;
    return token;
  }

  /** An attempt that bore {@code borne} has reached no node of the cluster. */
  public void missed(WriteToken borne) {
    attempts -= borne.equals(token) ? 1 : 0;
  }

  /** Any thread may. A fence then stops every attempt, as none can bear a later token. */
  public void giveUp() {
    givenUp = true;
  }

  public boolean isGivenUp() {
    return givenUp;
  }

  /** Whether a later token has replaced {@code borne}, so that its attempt no longer counts. */
  public boolean hasReplaced(WriteToken borne) {
    return !borne.equals(token);
  }

  /** Whether an attempt has been sent that the catalog could carry out. */
  public boolean isInDoubt() {
    return attempts > 0 && !token.equals(WriteToken.NONE);
  }

  /**
   * What a call's last refusal says of the call. Only some speak for every attempt: one node may
   * lack the bearer token while another has the write in hand.
   */
  public TidemarkException conclude(TidemarkException last) {
    return switch (last.code()) {
      case BAD_REQUEST, CONFLICT, TOO_LARGE, NOT_FOUND, INTERNAL -> last;
      default -> !last.code().retryable() && isInDoubt() && attempts > 1 ? last.inDoubt() : last;
    };
  }

  /**
   * Takes in the refusal of an attempt that bore {@code borne}.
   *
   * @return whether only its token was at fault, so that the call should be sent again now
   * @throws TidemarkException if the token has expired, and another attempt may have taken effect
   */
  public boolean renew(WriteToken borne, TidemarkException refusal) {
    WriteToken fresh = refusal.freshToken();
    if (fresh == null) {
      return false;
    }
    if (borne.equals(token)) {
      if (refusal.code() == ErrorCode.EXPIRED_TOKEN && attempts > 1) {
        throw new TidemarkException(
            ErrorCode.UNAVAILABLE,
            "the cluster can no longer tell whether an earlier attempt of this call took effect");
      }
      token = fresh;
      attempts = 0;
    }
    return true;
  }
}
