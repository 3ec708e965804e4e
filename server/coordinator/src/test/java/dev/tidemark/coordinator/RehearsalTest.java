package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Registration;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.FileName;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RehearsalTest {
  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.SECOND, FeatureLevels.THIRD})
  void itSavesSealsAndChangesOnlyTheLevelOfItsCatalog(int level) {
    var rows = new StoredObject(new FileName(1, 0, "a").toString(), 0, 9, 0, new byte[9]);
    var seal = new Change.Seal(List.of(new Content(ShardSet.of(0), 1, 0, rows, List.of())));
    var node = new NodeInfo("n1", "n1:1", "http://n1:2", "m1", "z", 1 << 30, 1);
    var catalog = new Catalog();
    List.of(
            new CatalogRecord.LevelRaised(level),
            new CatalogRecord.NodeSet(new Registration(node, false, 0)),
            new CatalogRecord.Created(new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of())),
            new CatalogRecord.Placed("shop", Placement.NONE.assign("n1", ShardSet.of(0))),
            new CatalogRecord.Saved("shop", seal, List.of(), 0, List.of()),
            new CatalogRecord.NextChosen("shop", List.of(1L)),
            new CatalogRecord.Promoted("shop"))
        .forEach(catalog::replay);
    var raised = new Catalog(catalog.image());
    raised.replay(new CatalogRecord.LevelRaised(FeatureLevels.THIRD));

    assertThat(new Rehearsal(catalog, PlannerSettings.DEFAULTS).run(() -> false))
        .isEqualTo(Rehearsal.WRITES_EACH);
    assertThat(catalog.image()).isEqualTo(raised.image());
  }
}
