package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.catalog.calls.Fences;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.NumberedKey;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** However one tenant fills the catalog with receipts, the others go on writing and fencing. */
class ReceiptSharesTest {
  private static final int PER_EPOCH = 10_000;

  private final Catalog catalog = crowded();

  @Test
  void byFences() {
    assertOnlyItIsRefused(round -> fence("mine", round));
  }

  @Test
  void byFencesOfEverNewNames() {
    assertOnlyItIsRefused(round -> fence("mine-" + round, round));
  }

  @Test
  void byFencesOfAnySizeThroughManyCollections() {
    List<String> shops = IntStream.range(0, 20).mapToObj(number -> "shop" + number).toList();
    List<String> mine = IntStream.range(0, 200).mapToObj(number -> "mine" + number).toList();
    for (String name : Stream.concat(shops.stream(), mine.stream()).toList()) {
      catalog.replay(
          new CatalogRecord.Created(new CollectionSpec(name, 0, 1, 1, List.of(), Map.of())));
    }

    int refused = 0;
    for (int round = 0; round < 40; round++) {
      List<String> keys = keys(round).subList(0, round == 0 ? 1_000 : 1);
      for (String name : mine) {
        try {
          Fences.records(catalog, new Call.Fence(name, keys)).forEach(catalog::replay);
        } catch (TidemarkException _) {
          refused++;
        }
      }
    }

    assertThat(refused).isGreaterThan(mine.size());
    assertThat(catalog.receipts().size() - catalog.receipts().limit())
        .isLessThan(PER_EPOCH * 9 / 8);
    for (int number = 0; number < 10_000; number++) {
      String shop = shops.get(number % shops.size());
      assertThat(admit(shop)).isEmpty();
      var write = new CatalogRecord.Write(number, 0, new NumberedKey(shop, number, number));
      catalog.receipts().put(shop, write, number);
    }
  }

  @Test
  void byWrites() {
    assertOnlyItIsRefused(
        round -> {
          admit("mine");
          var rows = new StoredObject("1/0-" + round, 0, 100, 0);
          var seal = new Change.Seal(List.of(new Content(ShardSet.of(0), 1, 0, rows, List.of())));
          List<Long> keys = keys(round).stream().map(key -> Receipts.key(1, key)).toList();
          catalog.replay(new CatalogRecord.Saved("mine", seal, keys, 0, null));
        });
  }

  @Test
  void butNotByNumberedWrites() {
    for (int number = 0; number < 2 * PER_EPOCH; number++) {
      var write = new CatalogRecord.Write(number, 0, new NumberedKey("w", number, number));
      catalog.receipts().put("mine", write, number);
    }
    assertThat(admit("mine")).isEmpty();
  }

  @Test
  void belowTheLimitNobodyIsRefused() {
    catalog.receipts().limitTo(catalog.receipts().size() + 3 * PER_EPOCH);
    IntStream.range(0, 2 * PER_EPOCH / 1_000).forEach(round -> fence("mine", round));
    assertThat(admit("mine")).isEmpty();
  }

  private void assertOnlyItIsRefused(IntConsumer thousandReceipts) {
    assertThatThrownBy(() -> IntStream.range(0, PER_EPOCH / 1_000 + 2).forEach(thousandReceipts))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BACKLOG);

    fence("shop", 0);
    assertThat(admit("shop")).isEmpty();

    catalog.replay(new CatalogRecord.EpochStarted());
    thousandReceipts.accept(-1);
  }

  private void fence(String collection, int round) {
    Fences.records(catalog, new Call.Fence(collection, keys(round))).forEach(catalog::replay);
  }

  private static List<String> keys(int round) {
    return IntStream.range(0, 1_000).mapToObj(key -> round + "-" + key).toList();
  }

  private Optional<Call.Saved> admit(String collection) {
    CollectionSpec spec = catalog.collection(collection).orElseThrow().spec();
    return CallRules.earlier(catalog, spec, new Call.Write("k", 7, catalog.token()));
  }

  private static Catalog crowded() {
    var catalog = new Catalog();
    int limit = PER_EPOCH * Receipts.CROWDED_EPOCHS_SHARE;
    catalog.receipts().limitTo(limit);
    new Random(1).longs(limit).forEach(key -> catalog.receipts().put(new Receipt(key, 0, 0)));
    for (String name : List.of("mine", "shop")) {
      catalog.replay(
          new CatalogRecord.Created(new CollectionSpec(name, 0, 1, 1, List.of(), Map.of())));
    }
    return catalog;
  }
}
