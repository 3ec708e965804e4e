package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.CollectionSpec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BreaksTest {
  private static final CollectionSpec SHOP =
      new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of());
  private static final long BASE = Restore.base(1_800_000_000_000L);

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
    var old = new Catalog();
    old.replay(new CatalogRecord.TermStarted());
    old.replay(new CatalogRecord.Created(SHOP));

    Catalog forced = Breaks.forced(old.image(), BASE);

    CollectionState shop = forced.collection("shop").orElseThrow();
    assertThat(List.of(forced.term(), forced.uploadEpoch(), shop.current().number()))
        .containsOnly(BASE);
    assertThat(shop.spec().hasLost(1)).isTrue();
    assertThat(forced.position()).isGreaterThan(old.position());
  }
}
