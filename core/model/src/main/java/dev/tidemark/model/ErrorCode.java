package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Why a call failed. Its name in lower case is the {@code code} that clients see. */
public enum ErrorCode {
  BAD_REQUEST(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  METHOD_NOT_ALLOWED(405),
  /** The call contradicts what is saved: a reused key, a replaced input, another definition. */
  CONFLICT(409),
  /** The write is at or below its source's position. A node answers that as a success. */
  DUPLICATE(409),
  CURSOR_EXPIRED(410),
  /** The writer of a {@link NumberedKey} has ended that call, and its receipt may be gone. */
  FORGOTTEN(410),
  /** No attempt with the call's {@link WriteToken} took effect or ever will. Send the fresh one. */
  STALE_TOKEN(412),
  /** The call's token is so old that the catalog cannot tell whether an attempt took effect. */
  EXPIRED_TOKEN(412),
  /** A {@link #STALE_TOKEN} whose cause is a fence. A node tells clients only that it is stale. */
  FENCED(412),
  TOO_LARGE(413),
  /** The request names another cluster than the node's. */
  WRONG_CLUSTER(421),
  /** A queue is full. */
  OVERLOADED(429),
  /** Too many of the collection's seals are waiting to be served. */
  BACKLOG(429),
  /** The write would take its collection past its quota. */
  OVER_QUOTA(429),
  /** No tail can take the write. Its node then has a worker build it, so no client sees this. */
  LOG_FULL(429),
  INTERNAL(500),
  /** The query nodes have no memory for it. */
  NO_ROOM(503),
  /** The coordinator that was asked does not lead. */
  NOT_LEADER(503),
  /** The entry has not reached the version or change that was asked for. */
  BEHIND(503),
  /** A node does not hold the view that was asked for. */
  VIEW_NOT_HELD(503),
  TIMEOUT(503),
  UNAVAILABLE(503);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int httpStatus() {
    return httpStatus;
  }

  /** Whether the same call may succeed later. */
  public boolean retryable() {
    return httpStatus == 429 || httpStatus == 503;
  }

  /**
   * Whether it tells the caller that no attempt of the call will take effect. A change of the
   * collection may cure its cause, so it is true only once the call has been fenced. The other
   * final refusals need no fence: whatever cures them makes the call's token stale.
   */
  public boolean judgesTheCall() {
    return httpStatus == 400 || httpStatus == 403 || httpStatus == 409 || httpStatus == 413;
  }

  /** Whether the attempt that got it may have taken effect, or may yet. */
  public boolean leavesDoubt() {
    return this == UNAVAILABLE
        || this == TIMEOUT
        || this == NOT_LEADER
        || this == INTERNAL
        || this == FORGOTTEN;
  }

  @JsonValue
  public String code() {
    return name().toLowerCase(Locale.ROOT);
  }
}
