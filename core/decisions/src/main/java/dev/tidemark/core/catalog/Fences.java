package dev.tidemark.core.catalog;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.WriteToken;
import java.util.List;

/**
 * A fence stops the attempts of a call that are still on their way, wherever they are held up. It
 * makes every token so far stale for that one key, so whoever still wants the call can send it
 * again, with a fresh token. Each fence is a receipt that holds the first revision that it lets
 * pass.
 */
public final class Fences {
  /** Marks the latest fence, so that a later token is spared the look-up. */
  private static final String ANY = "the fences";

  private Fences() {}

  public static List<CatalogRecord.Called> records(Catalog catalog, Call.Fence call) {
    catalog.receipts().requireRoom();
    long firstGood = catalog.token().revision() + 1;
    return call.keys().stream()
        .map(
            key ->
                new CatalogRecord.Called(key(call.collection(), key), List.of(ANY), firstGood, 0))
        .toList();
  }

  /** Whether the key has been fenced since the token. */
  static boolean stop(Catalog catalog, String collection, String key, WriteToken token) {
    return catalog.revisions().of(ANY) > token.revision()
        && catalog
            .receipts()
            .find(key(collection, key))
            .filter(fence -> fence.change() > token.revision())
            .isPresent();
  }

  private static long key(String collection, String key) {
    return Receipts.key(0, "fence " + DraftName.owner(collection) + " " + key);
  }
}
