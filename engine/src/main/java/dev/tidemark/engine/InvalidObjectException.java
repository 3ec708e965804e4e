package dev.tidemark.engine;

import java.util.Objects;

/** An object is corrupt, of an unknown format, or not the one that its segment needs. */
public final class InvalidObjectException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InvalidObjectException(String message) {
    super(message);
  }

  public InvalidObjectException(String message, Throwable cause) {
    super(message + ": " + cause, cause);
  }

  /** Throws unless {@code holds}, with a message formatted from the rest. */
  @SuppressWarnings("AnnotateFormatMethod")
  public static void require(boolean holds, String format, Object... arguments) {
    if (!holds) {
      throw new InvalidObjectException(format.formatted(arguments));
    }
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
