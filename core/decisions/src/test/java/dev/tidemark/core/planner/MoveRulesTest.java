package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.MoveRules;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.FeatureLevels;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MoveRulesTest {
  private Rig rig = new Rig();

  @BeforeEach
  void create() {
    rig.addNodes(1, 1_000 * Rig.MB);
    rig.create("shop", 1, 1);
  }

  @Test
  void aNewLeaderStillRefusesADropThatWouldLoseAWriteSinceTheBackup() {
    rig.call(new Call.BackedUp("shop", rig.state("shop").spec().id(), 0));
    rig.write("shop", 1_000);
    rig = new Rig(rig.log);

    assertThatThrownBy(
            () -> rig.call(new Call.Guarded<>(new Call.Drop("shop"), "key", rig.log.token())))
        .hasMessageContaining("has been written since");
    assertThat(rig.log.collection("shop")).isPresent();
  }

  @Test
  void noNameMovesWhileATokenFromBeforeTheFinalizeIsGood() {
    rig.log.replay(new CatalogRecord.LevelRaised(FeatureLevels.SECOND - 1));
    rig = new Rig(rig.log);
    rig.call(new Call.Upgrade(FeatureLevels.SECOND));

    var catalog = new Catalog(rig.log.image());
    long finalizedIn = catalog.uploadEpoch();
    while (catalog.uploadFloor() <= finalizedIn) {
      assertThatThrownBy(() -> MoveRules.requireMovableKeys(catalog.image()))
          .hasMessageContaining("ten minutes");
      catalog.replay(new CatalogRecord.EpochStarted());
    }
    MoveRules.requireMovableKeys(catalog);
  }
}
