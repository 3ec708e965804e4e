package dev.tidemark.core.planner.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SinceForkFoldsTest {
  private static final CollectionSpec SPEC =
      new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of());

  @Test
  void deletesByFilterAreFoldedBeforeTheyOverrunADraft() {
    var catalog = new Catalog();
    catalog.replay(new CatalogRecord.Created(SPEC));
    catalog.replay(new CatalogRecord.Drafted(SPEC.named("shop/new"), false, false));
    for (int n = 0; n < Draft.MAX_WAITING / 2; n++) {
      var rows = new StoredObject("1/0-f" + n, 0, 100, 0);
      var delete = new Change.Seal(List.of(new Content(ShardSet.of(0), 1, 1, rows, List.of(), 1)));
      catalog.replay(
          new CatalogRecord.Saved("shop", delete, List.of(), 0, List.of(), Map.of(), null));
      catalog.replay(new CatalogRecord.Followed("shop/new", Map.of(), true));
    }
    ChangesSinceFork sinceFork =
        catalog.collection("shop/new").orElseThrow().sinceFork().orElseThrow();

    assertThat(SinceForkFolds.job(sinceFork, new BuildRules(SPEC, 0, 1 << 20, 1 << 20)))
        .as("a job that folds the changes since the fork")
        .isPresent();
  }
}
