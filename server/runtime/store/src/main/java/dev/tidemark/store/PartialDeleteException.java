package dev.tidemark.store;

import java.io.IOException;
import java.util.List;

/** The store has answered a batch of deletes, and kept some of its keys. */
final class PartialDeleteException extends IOException {
  private static final long serialVersionUID = 1;

  final transient List<String> kept;
  final IOException reason;

  PartialDeleteException(List<String> kept, IOException reason) {
    super(reason.getMessage(), reason);
    this.kept = kept;
    this.reason = reason;
  }
}
