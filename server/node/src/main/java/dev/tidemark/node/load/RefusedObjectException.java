package dev.tidemark.node.load;

import java.io.IOException;

/** A running engine was given whole files, and would not load or open them. */
public final class RefusedObjectException extends IOException {
  private static final long serialVersionUID = 1;

  RefusedObjectException(String message) {
    super(message);
  }
}
