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
    // A token may cover any number of names that no collection has, so those have one share.
    String owner = DraftName.owner(call.collection());
    String tenant = catalog.collection(owner).isPresent() ? owner : "";
    catalog.receipts().requireRoom(tenant);
    catalog.receipts().charge(tenant, call.keys().size());
    long firstGood = catalog.token().revision() + 1;
    return call.keys().stream()
        .map(
            key ->
                new CatalogRecord.Called(key(call.collection(), key), List.of(ANY), firstGood, 0))
        .toList();
  }

  /** What to fence in order to stop one request with a key. No client's key has a line end. */
  public static String ofPassage(String key, long passage) {
    return key + "\n" + passage;
  }

  /** The first revision that the fences of a key and of the token's passage let pass. */
  static long firstGood(Catalog catalog, String collection, String key, WriteToken token) {
    if (catalog.revisions().of(ANY) <= token.revision()) {
      return 0;
    }
    return Math.max(
        firstGood(catalog, collection, key),
        firstGood(catalog, collection, ofPassage(key, token.passage())));
  }

  private static long firstGood(Catalog catalog, String collection, String key) {
    return catalog.receipts().find(key(collection, key)).map(Receipts.Receipt::change).orElse(0L);
  }

  private static long key(String collection, String key) {
    return Receipts.key(0, "fence " + DraftName.owner(collection) + " " + key);
  }
}
