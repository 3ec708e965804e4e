package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.calls.Fences;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.catalog.history.SavedCollection;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A request without a token that was fenced before a restore stays fenced after it. */
class RestoredFencesTest {
  private static final long BASE = Restore.base(1_800_000_000_000L);

  private final Catalog catalog = new Catalog(CatalogImage.EMPTY);

  @Test
  void aWholeRestoreKeepsTheFencesOfItsBackup() {
    create();
    fence(Fences.ofCaller("k").toList());

    Catalog restored = wholeRestore();

    assertThat(stops(restored, "k")).isTrue();
    assertThat(stops(restored, "other")).isFalse();
  }

  @Test
  void aKeyThatFoundNoCollectionIsRefusedByOneThatIsRestored() {
    restoreAfterNotFound("k");
    assertThat(stops(catalog, "k")).isTrue();
    assertThat(stops(catalog, "other")).isFalse();

    restart(BASE + 1000);
    assertThat(stops(catalog, "k")).isTrue();
  }

  @Test
  void butNotByOneThatIsCreated() {
    fence(List.of(Fences.ofNotFound("k")));
    create();
    assertThat(stops(catalog, "k")).isFalse();
  }

  @Test
  void restartsMakeNoRestoreOfACreate() {
    restart(BASE);
    fence(List.of(Fences.ofNotFound("k")));
    create();
    assertThat(stops(catalog, "k")).isFalse();

    restart(BASE + 1000);
    assertThat(stops(catalog, "k")).isFalse();
  }

  @Test
  void aWholeRestoreThatFollowsTheCollectionsStillRefusesTheKey() {
    restoreAfterNotFound("k");
    assertThat(stops(wholeRestore(), "k")).isTrue();
  }

  private void restoreAfterNotFound(String key) {
    create();
    SavedCollection saved = SavedCollection.of(catalog.image(), "shop").orElseThrow();
    catalog.replay(new CatalogRecord.Dropped("shop"));
    fence(List.of(Fences.ofNotFound(key)));
    catalog.replay(saved.as("shop", 2, file -> file).into(catalog, BASE));
  }

  private Catalog wholeRestore() {
    CatalogImage image = catalog.image();
    CatalogImage backup =
        image
            .cut(image.collections(), image.receipts())
            .with(Provenance.ofRestore(new Provenance.BackupId(7, 1, 0)));
    return new Catalog(Restore.into(CatalogImage.EMPTY, backup, BASE + 1000));
  }

  private void restart(long base) {
    catalog.replay(new CatalogRecord.NumbersSkipped(base));
  }

  private void create() {
    var spec = new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of());
    catalog.replay(new CatalogRecord.Created(Breaks.inherited(catalog, spec)));
  }

  private void fence(List<String> keys) {
    Fences.records(catalog, new Call.Fence("shop", keys)).forEach(catalog::replay);
  }

  private static boolean stops(Catalog in, String key) {
    return Fences.stopAny(in, "shop", key, in.token().lentTo(1));
  }
}
