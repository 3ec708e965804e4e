package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.calls.NameGuards;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.io.IOException;
import java.util.UUID;

/**
 * Backs a collection up, and drops it only if the backup has all that it ever acknowledged. The
 * drop bears a write token from before the backup, so the catalog refuses it as late after any
 * write or other change ({@code MovedCollectionTest}).
 */
public record LastBackup(RemoteCatalog catalog, String collection) {
  /** They follow a first backup, which could outlast a token, and copy only what is new. */
  private static final int ROUNDS = 3;

  /** Writes the collection's backup, or brings it up to date. */
  public interface Round {
    Manifest backUp() throws IOException;
  }

  /** {@code live} is the catalog as it is now. */
  public Manifest takeAndDrop(CatalogImage live, Round round) throws IOException {
    requireMovable(live);
    var _ = round.backUp();
    for (int left = ROUNDS; left > 0; left--) {
      String key = UUID.randomUUID().toString();
      WriteToken before = tokenFor(key);
      Manifest backup = round.backUp();
      backup.catalog().collections().forEach(LastBackup::requireNoDraft);
      if (drops(new RemoteCatalog.Drop(collection, key, before))) {
        return backup;
      }
    }
    throw new TidemarkException(
        ErrorCode.CONFLICT,
        "%s was not dropped, since it changed during each backup. Stop its writers, and run this again"
            .formatted(collection));
  }

  /** The restore would be refused, with the collection gone ({@code LastBackupTest}). */
  private static void requireMovable(CatalogImage live) {
    if (!NameGuards.canMove(live)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "nothing was dropped, since the collection's idempotency keys and fences cannot move yet. "
              + NameGuards.AWAIT_LEVEL);
    }
  }

  private WriteToken tokenFor(String key) {
    try {
      catalog.drop(new RemoteCatalog.Drop(collection, key, WriteToken.NONE));
    } catch (TidemarkException refusal) {
      WriteToken fresh = refusal.freshToken();
      if (fresh == null) {
        throw refusal;
      }
      return fresh;
    }
    throw new AssertionError("a drop without a token was carried out");
  }

  private static void requireNoDraft(CollectionState state) {
    if (state.draft() != null) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "nothing was dropped, since a restore would leave out the draft %s. Publish or discard it, and run this again"
              .formatted(state.spec().name()));
    }
  }

  private boolean drops(RemoteCatalog.Drop attempt) {
    try {
      catalog.drop(attempt);
      return true;
    } catch (TidemarkException refusal) {
      if (refusal.freshToken() != null) {
        return false;
      }
      throw !refusal.code().retryable()
          ? refusal
          : new TidemarkException(
              refusal.code(),
              "%s. Run this again: if there is then no collection %s, it was dropped, and the backup is complete"
                  .formatted(refusal.getMessage(), collection),
              refusal);
    }
  }
}
