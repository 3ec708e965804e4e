package dev.tidemark.core.catalog.calls;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Receipt;
import dev.tidemark.core.catalog.Receipts;
import dev.tidemark.core.catalog.RestoreLease;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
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
  static final String ANY = "the fences";

  /** A subject takes as much of the heap as so many receipts. */
  static final long RECEIPTS_PER_SUBJECT = 16;

  private static final String WITHOUT_TOKEN = "\nwithout a token";

  private Fences() {}

  public static List<CatalogRecord.Called> records(Catalog catalog, Call.Fence call) {
    // A token may cover any number of names that no collection has, so those have one share.
    String owner = DraftName.owner(call.collection());
    String tenant = catalog.collection(owner).isPresent() ? owner : "";
    catalog.receipts().requireRoom(tenant, call.keys().size(), catalog.collections().size());
    catalog.receipts().charge(tenant, call.keys().size());
    long firstGood = catalog.token().revision() + 1;
    long family = family(owner);
    return call.keys().stream()
        .map(
            key ->
                isOfOneRequest(key)
                    ? new CatalogRecord.Called(key(owner, key), List.of(ANY), firstGood, 0)
                    : new CatalogRecord.Called(
                        key(owner, key), subjects(catalog, owner), firstGood, family))
        .toList();
  }

  /** Such a request goes to no other cell, so its fence is none of the {@link NameGuards}. */
  private static boolean isOfOneRequest(String key) {
    return key.contains("\n") && !key.endsWith(WITHOUT_TOKEN);
  }

  private static List<String> subjects(Catalog catalog, String owner) {
    if (owner.isEmpty() || catalog.collection(owner).isPresent()) {
      return List.of(ANY);
    }

    String kept = NameGuards.keptSubject(owner);
    if (catalog.revisions().of(kept) == 0
        && catalog.revisions().subjects() * RECEIPTS_PER_SUBJECT > catalog.receipts().limit()) {
      throw new TidemarkException(
          ErrorCode.BACKLOG,
          "the catalog remembers too many names that no collection has; try again later");
    }
    return List.of(ANY, kept);
  }

  /** The digest of the receipts that are a name's fences. */
  static long family(String owner) {
    return Receipts.key(0, "fences of " + owner) & Receipt.DIGEST_MASK;
  }

  /** What to fence in order to stop one request with a key. No client's key has a line end. */
  public static String ofRequest(String key, long requestId) {
    return key + "\n" + requestId;
  }

  /** What to fence for a caller who has given a call up, whether or not it sent a token. */
  public static Stream<String> ofCaller(String key) {
    return Stream.of(key, ofRequestsWithoutToken(key));
  }

  /** What to fence before a request without a token is told that there is no such collection. */
  public static String ofNotFound(String key) {
    return ofRequestsWithoutToken(key + "\nnot found");
  }

  private static String ofRequestsWithoutToken(String key) {
    return key + WITHOUT_TOKEN;
  }

  /**
   * A request without a token does not show when it was sent, so one that a proxy has held up would
   * pass for a new one. Once its caller has fenced the key, none passes ({@code LateWritesTest}).
   * Nor does one whose key got a 404 before its collection was restored ({@code
   * RestoredFencesTest}).
   */
  public static boolean stopAny(Catalog catalog, String collection, String key, WriteToken token) {
    return token.lent()
        && mayHaveFences(catalog)
        && (firstGood(catalog, collection, ofRequestsWithoutToken(key)) > 0
            || (hasComeBack(catalog, collection)
                && firstGood(catalog, collection, ofNotFound(key)) > 0));
  }

  /** A backup has the fences, but not their mark. */
  private static boolean mayHaveFences(Catalog catalog) {
    return catalog.revisions().of(ANY) > 0 || catalog.provenance().restoredFrom() != null;
  }

  /**
   * Whoever creates a collection after a 404 must be able to send the same write again. A gap in
   * its numbers shows no restore, since restarts leave those too ({@code RestoredFencesTest}).
   */
  private static boolean hasComeBack(Catalog catalog, String collection) {
    return catalog
        .collection(collection)
        .filter(
            it ->
                RestoreLease.of(catalog, it.spec().id()) == RestoreLease.USED
                    || Breaks.lastLoss(catalog, it.spec()) > 0)
        .isPresent();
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
