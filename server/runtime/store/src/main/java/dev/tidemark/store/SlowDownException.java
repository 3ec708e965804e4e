package dev.tidemark.store;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The store has asked for fewer requests. */
final class SlowDownException extends IOException {
  private static final long serialVersionUID = 1;

  SlowDownException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
