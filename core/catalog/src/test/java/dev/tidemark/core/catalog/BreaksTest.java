package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Counters;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CallToken;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FileName;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BreaksTest {
  private static final CollectionSpec SHOP =
      new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of());
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final long BASE = Restore.base(NOW_MS);

  @Test
  void aCollectionThatIsCreatedAfterARestoreHasNoneOfTheEarlierNumbers() {
    var catalog = new Catalog(Restore.into(CatalogImage.EMPTY, CatalogImage.EMPTY, BASE));

    CollectionSpec spec = Breaks.inherited(catalog, SHOP);

    assertThat(List.of(spec, spec.named("shop/nightly")))
        .allMatch(each -> each.hasLost(7) && !each.hasLost(0) && !each.hasLost(BASE + 1));
  }

  @Test
  void aDropIsNoBreak() {
    var catalog = new Catalog();
    catalog.replay(new CatalogRecord.FloorRaised(1_000_000));

    assertThat(Breaks.inherited(catalog, SHOP).hasLost(7)).isFalse();
  }

  @Test
  void aForcedGroupUsesNoNumberTwice() {
    Catalog old = withShop();

    Catalog forced = Breaks.forced(old.image(), BASE);

    CollectionState shop = forced.collection("shop").orElseThrow();
    assertThat(List.of(forced.term(), forced.uploadEpoch(), shop.current().number()))
        .containsOnly(BASE);
    assertThat(shop.spec().hasLost(1)).isTrue();
    assertThat(forced.position()).isGreaterThan(old.position());
  }

  @ParameterizedTest(name = "the whole log was lost: {0}")
  @ValueSource(booleans = {false, true})
  void theSweepSparesFilesThatALostLogMayHaveNamed(boolean whole) {
    Catalog forced = Breaks.forced(whole ? CatalogImage.EMPTY : withShop().image(), BASE);

    assertThat(FileUse.unused(forced, List.of(file(1, 0), file(1, 9), file(2, 9))).get()).isEmpty();
  }

  @Test
  void theSweepTakesWhatWasAbandonedSinceTheLastBreak() {
    long later = BASE + 1_000;
    Catalog forced = Breaks.forced(Breaks.forced(withShop().image(), BASE).image(), later);
    while (forced.uploadFloor() <= later) {
      forced.replay(new CatalogRecord.EpochStarted());
    }

    assertThat(FileUse.unused(forced, List.of(file(1, BASE), file(1, later))).get())
        .containsExactly(file(1, later));
  }

  @Test
  void aWriteThatWasUnderWayAtABreakIsSentAgain() {
    Catalog old = withShop();
    var token = new CallToken(old.token());
    var _ = token.forAttempt();
    Catalog forced = Breaks.forced(old.image(), BASE);
    CollectionSpec shop = forced.collection("shop").orElseThrow().spec();

    WriteToken borne = token.forAttempt();
    try {
      var _ = CallRules.earlier(forced, shop, new Call.Write("key", 1, borne));
    } catch (TidemarkException refusal) {
      assertThat(token.renew(borne, refusal)).isTrue();
    }

    assertThat(CallRules.earlier(forced, shop, new Call.Write("key", 1, token.forAttempt())))
        .isEmpty();
  }

  @Test
  void aTokenFromBeforeABreakIsNeverGoodAndAgesAsIfThereHadBeenNone() {
    Catalog catalog = withShop();
    WriteToken token = catalog.token();
    for (int epoch = 0; epoch <= Catalog.OPEN_EPOCHS; epoch++) {
      if (epoch % 3 == 1) {
        catalog = new Catalog(Breaks.forced(catalog.image(), BASE + 1_000L * epoch).image());
      }
      if (epoch > 0) {
        TidemarkException refusal = refusalOf(catalog, token);
        assertThat(refusal.code()).isEqualTo(ErrorCode.FENCED);
        assertThat(refusal.freshToken().epoch()).isEqualTo(catalog.uploadEpoch() - epoch);
      }
      catalog.replay(new CatalogRecord.EpochStarted());
    }
    for (int epoch = 0; epoch <= Catalog.OPEN_EPOCHS; epoch++) {
      assertThat(refusalOf(catalog, token).code()).isEqualTo(ErrorCode.EXPIRED_TOKEN);
      catalog.replay(new CatalogRecord.EpochStarted());
    }
    assertThat(catalog.image().revisions().jumps()).isEmpty();
  }

  @Test
  void aTokenFromThePartOfTheLogThatWasLostIsRenewed() {
    Catalog forced = Breaks.forced(withShop().image(), BASE);

    TidemarkException refusal = refusalOf(forced, new WriteToken(500, 70));

    assertThat(refusal.code()).isEqualTo(ErrorCode.FENCED);
    assertThat(refusal.freshToken()).isEqualTo(forced.token());
  }

  private static TidemarkException refusalOf(Catalog catalog, WriteToken token) {
    CollectionSpec shop = catalog.collection("shop").orElseThrow().spec();
    return catchThrowableOfType(
        TidemarkException.class,
        () -> CallRules.earlier(catalog, shop, new Call.Write("key", 1, token)));
  }

  @Test
  void aNewClusterTakesARestoreAfterABreak() {
    CatalogImage live = Breaks.forced(CatalogImage.EMPTY, BASE).image();

    assertThat(Restore.obstacle(live, withShop().image(), BASE + 1_000)).isEmpty();
  }

  @Test
  void aSecondBreakLeavesItNewAndOneAfterACollectionDoesNot() {
    CatalogImage once = Breaks.forced(CatalogImage.EMPTY, BASE).image();
    CatalogImage twice = Breaks.forced(once, BASE + 500).image();
    CatalogImage restored = Restore.into(once, withShop().image(), BASE + 100);

    assertThat(Restore.isNew(twice)).isTrue();
    assertThat(Restore.isNew(restored)).isFalse();
    assertThat(Restore.isNew(Breaks.forced(restored, BASE + 500).image())).isFalse();
    assertThat(Restore.isNew(Breaks.forced(withShop().image(), BASE).image())).isFalse();
  }

  @Test
  void theSweepSparesWhatABreakLostTrackOfAfterARestoreToo() {
    CatalogImage live = Breaks.forced(CatalogImage.EMPTY, BASE).image();
    var restored = new Catalog(Restore.into(live, withShop().image(), BASE + 1_000));

    assertThat(FileUse.unused(restored, List.of(file(7, 3), file(7, BASE))).get())
        .containsExactly(file(7, BASE));
  }

  @Test
  void aCopyThatSkipsStaysAboveASecondOfChangesAtTheFullRate() {
    Catalog original = skipped(withShop(), NOW_MS);
    Catalog copy = skipped(original, NOW_MS + 1_000);

    CollectionState shop = copy.collection("shop").orElseThrow();
    long lastLost = BASE + 60_000;
    Counters last = shop.counters();
    assertThat(
            List.of(
                last.version(),
                last.change(),
                last.segment(),
                copy.floor(),
                copy.lastCollectionId(),
                copy.token().revision()))
        .allMatch(number -> number > lastLost);
    assertThat(shop.spec().hasLost(lastLost)).isTrue();
    assertThat(shop.spec().hasLost(last.change() + 1)).isFalse();
  }

  @Test
  void aSkipLeapsIfTheClockIsBehind() {
    assertThat(skipped(skipped(withShop(), NOW_MS), NOW_MS - 1).floor())
        .isGreaterThan(BASE + 60_000);
  }

  @Test
  void aSkipLeavesVersionsTokensTheStampAndTheSweepAlone() {
    Catalog old = withShop();
    old.replay(new CatalogRecord.StoreStamped(7));
    while (old.uploadFloor() <= 0) {
      old.replay(new CatalogRecord.EpochStarted());
    }

    Catalog skipped = skipped(old, NOW_MS);

    CollectionState shop = skipped.collection("shop").orElseThrow();
    assertThat(shop.current()).isEqualTo(old.collection("shop").orElseThrow().current());
    assertThat(CallRules.earlier(skipped, shop.spec(), new Call.Write("key", 1, old.token())))
        .isEmpty();
    assertThat(skipped.provenance().stamp()).isEqualTo(7);
    assertThat(FileUse.unused(skipped, List.of(file(1, 0))).get()).hasSize(1);
  }

  @Test
  void aNewClusterThatSkipsTakesARestoreAndGivesNoLostCollectionsIdAgain() {
    Catalog skipped = skipped(new Catalog(), NOW_MS);
    assertThat(Restore.obstacle(skipped.image(), withShop().image(), BASE + 100)).isEmpty();

    skipped.replay(new CatalogRecord.Created(Breaks.inherited(skipped, SHOP)));
    assertThat(skipped.collection("shop").orElseThrow().spec().id()).isEqualTo(BASE);
  }

  private static Catalog skipped(Catalog catalog, long atMs) {
    var copy = new Catalog(catalog.image());
    assertThat(copy.apply(Breaks.skip(copy.image(), atMs))).isTrue();
    return copy;
  }

  private static Catalog withShop() {
    var catalog = new Catalog();
    catalog.replay(new CatalogRecord.TermStarted());
    catalog.replay(new CatalogRecord.Created(SHOP));
    return catalog;
  }

  private static String file(long collectionId, long uploadEpoch) {
    return new FileName(collectionId, uploadEpoch, "ab").toString();
  }
}
