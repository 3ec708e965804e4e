package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.backup.LastBackup;
import dev.tidemark.coordinator.backup.Manifest;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.model.FeatureLevels;
import java.util.List;
import org.junit.jupiter.api.Test;

class LastBackupTest {
  @Test
  void aMoveBeforeTheUpgradeIsFinalizedIsRefusedBeforeAnyDropIsSent() {
    var catalog = new Catalog(CatalogImage.EMPTY);
    catalog.replay(new CatalogRecord.LevelRaised(FeatureLevels.SECOND - 1));
    var backup = new Manifest(catalog.image(), 0, 7L, List.of());

    assertThatThrownBy(() -> new LastBackup(null, "shop").takeAndDrop(() -> backup))
        .hasMessageContainingAll("nothing was dropped", "upgrade finalize");
  }
}
