package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.backup.LastBackup;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.upgrade.Upgrader;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LastBackupTest {
  private final Catalog catalog = new Catalog(CatalogImage.EMPTY);

  @Test
  void nothingIsDroppedUntilTheKeysFromBeforeTheUpgradeHaveExpired() {

    catalog.replay(new CatalogRecord.Called(7, List.of(), 0, 0));

    Upgrader.conversion(catalog).ifPresent(catalog::apply);
    for (int epoch = 0; epoch <= Catalog.OPEN_EPOCHS; epoch++) {
      assertRefused();
      catalog.replay(new CatalogRecord.EpochStarted());
    }
    assertThatThrownBy(this::takeAndDrop).hasMessage("the backup has begun");
  }

  private void takeAndDrop() throws IOException {
    new LastBackup(null, "shop")
        .takeAndDrop(
            catalog.image(),
            () -> {
              throw new IOException("the backup has begun");
            });
  }

  private void assertRefused() {
    assertThatThrownBy(this::takeAndDrop)
        .hasMessageContainingAll("nothing was dropped", "after the upgrade");
  }
}
