package dev.tidemark.node.load;

import java.io.IOException;

/** A running engine was given a whole file, and would not load it. */
public final class RefusedObjectException extends IOException {
  private static final long serialVersionUID = 1;

  RefusedObjectException(String message) {
    super(message);
  }
}
