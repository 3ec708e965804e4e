package dev.tidemark.core.catalog;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.WriteToken;
import java.util.List;
import java.util.stream.Stream;

/**
 * A fence stops the attempts of a call that are still on their way, wherever they are held up. It
 * makes every token so far stale for that one key, so whoever still wants the call can send it
 * again, with a fresh token. Each fence is a receipt that holds the first revision that it lets
 * pass. A break may have lost fences, so it counts as one of every key.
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
  public static String ofRequest(String key, long requestId) {
    return key + "\n" + requestId;
  }

  /** What to fence for a caller who has given a call up, whether or not it sent a token. */
  public static Stream<String> ofCaller(String key) {
    return Stream.of(key, ofRequestsWithoutToken(key));
  }

  private static String ofRequestsWithoutToken(String key) {
    return key + "\nwithout a token";
  }

  /**
   * A request without a token does not show when it was sent, so one that a proxy has held up would
   * pass for a new one. Once its caller has fenced the key, none passes ({@code LateWritesTest}).
   */
  static boolean stopAny(Catalog catalog, String collection, String key, WriteToken token) {
    return token.lent()
        && catalog.revisions().of(ANY) > 0
        && firstGood(catalog, collection, ofRequestsWithoutToken(key)) > 0;
  }

  /** The first revision that the fences of a key and of the token's request let pass. */
  static long firstGood(Catalog catalog, String collection, String key, WriteToken token) {
    long ofAll = catalog.revisions().lastBreak();
    if (catalog.revisions().of(ANY) <= token.revision()) {
      return ofAll;
    }
    return Math.max(
        Math.max(ofAll, firstGood(catalog, collection, key)),
        firstGood(catalog, collection, ofRequest(key, token.requestId())));
  }

  private static long firstGood(Catalog catalog, String collection, String key) {
    return catalog.receipts().find(key(collection, key)).map(Receipt::change).orElse(0L);
  }

  private static long key(String collection, String key) {
    return Receipts.key(0, "fence " + DraftName.owner(collection) + " " + key);
  }
}
