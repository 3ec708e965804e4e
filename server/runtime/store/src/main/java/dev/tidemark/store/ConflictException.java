package dev.tidemark.store;

import java.io.IOException;

/** The store has turned an upload away because another upload of the same key is under way. */
final class ConflictException extends IOException {
  private static final long serialVersionUID = 1;

  ConflictException(String message, Throwable cause) {
    super(message, cause);
  }
}
