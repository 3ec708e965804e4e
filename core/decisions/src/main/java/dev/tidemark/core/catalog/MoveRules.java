package dev.tidemark.core.catalog;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.TidemarkException;
import java.util.List;

/**
 * A collection moves to another cell by a backup, a drop and a restore. These rules refuse a step
 * that would leave something behind ({@code MoveRulesTest}).
 */
public final class MoveRules {
  private static final String UNMOVABLE_KEYS = "the keys from below feature level 2";

  /** Recorded with that level. The catalog forgets it when the earlier tokens have expired. */
  public static final CatalogRecord FINALIZED =
      new CatalogRecord.Called(0, List.of(UNMOVABLE_KEYS), 0, 0);

  private MoveRules() {}

  /** Nothing tells the drop of a move from that of a spoiled collection, so its caller must. */
  public static void requireNoWriteSinceBackup(CollectionState state) {
    if (state.backedUp() != null && state.backedUp() != state.counters().seal()) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          ("%1$s was backed up by itself, as for a move, and has been written since. To keep those"
                  + " writes, run `tidemark backup --collection %1$s --drop`. To give them up, run"
                  + " `tidemark drop %1$s --discard-changes`, or send {\"discard_changes\": true}")
              .formatted(state.spec().name()));
    }
  }

  public static void requireMovableKeys(Catalog catalog) {
    requireMovableKeys(catalog.level(), catalog.revisions());
  }

  public static void requireMovableKeys(CatalogImage image) {
    requireMovableKeys(image.level(), new Revisions(image.revisions()));
  }

  private static void requireMovableKeys(int level, Revisions revisions) {
    if (level < FeatureLevels.SECOND || revisions.of(UNMOVABLE_KEYS) > 0) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "a name cannot move to another cell until about ten minutes after `tidemark upgrade finalize`, since its idempotency keys and fences would be forgotten");
    }
  }
}
