package dev.tidemark.core.catalog;

import dev.tidemark.model.Piece;
import java.util.List;

/**
 * Rows that stay in the store, so that they can be served again.
 *
 * @param expiresAt the upload epoch in which it goes, or {@link #NEVER}
 */
public record Checkpoint(String name, SavedRows rows, long expiresAt) {
  public static final long NEVER = 0;

  public boolean expires() {
    return expiresAt != NEVER;
  }

  Checkpoint with(List<Piece> pieces) {
    return new Checkpoint(
        name, new SavedRows(rows.spec(), rows.through(), pieces, rows.sources()), expiresAt);
  }

  Checkpoint laterBy(long epochs) {
    return expires() ? new Checkpoint(name, rows, expiresAt + epochs) : this;
  }
}
