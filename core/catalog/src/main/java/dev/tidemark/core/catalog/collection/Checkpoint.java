package dev.tidemark.core.catalog.collection;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Piece;
import dev.tidemark.model.TidemarkException;
import java.util.List;

/**
 * Rows that stay in the store, so that they can be served again.
 *
 * @param expiresAt the upload epoch in which it goes, or {@link #NEVER}
 */
public record Checkpoint(String name, SavedRows rows, long expiresAt) {
  public static final long NEVER = 0;

  private static final String MISSING = " has no checkpoint ";

  public static TidemarkException missing(String collection, String name) {
    return new TidemarkException(ErrorCode.NOT_FOUND, collection + MISSING + name);
  }

  /** A missing collection has the same code, so only the words tell the two apart. */
  public static boolean isMissing(TidemarkException refusal) {
    return refusal.code() == ErrorCode.NOT_FOUND && refusal.getMessage().contains(MISSING);
  }

  public boolean expires() {
    return expiresAt != NEVER;
  }

  public Checkpoint with(List<Piece> pieces) {
    return new Checkpoint(
        name, new SavedRows(rows.spec(), rows.through(), pieces, rows.sources()), expiresAt);
  }

  public Checkpoint laterBy(long epochs) {
    return expires() ? new Checkpoint(name, rows, expiresAt + epochs) : this;
  }
}
