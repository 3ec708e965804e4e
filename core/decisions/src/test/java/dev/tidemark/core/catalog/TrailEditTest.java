package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A copy that does not follow, beside a write and then a delete by filter. */
class TrailEditTest {
  private static final CollectionSpec SPEC =
      new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of());
  private static final String DRAFT = "shop/copy";

  private final Catalog catalog = new Catalog();
  private int files;

  TrailEditTest() {
    catalog.replay(new CatalogRecord.Created(SPEC));
    catalog.replay(new CatalogRecord.Drafted(SPEC.named(DRAFT), true, false));
  }

  private void save(String collection, int deletes) {
    var rows = new StoredObject("1/0-f" + ++files, 0, 100, 0);
    var seal = new Change.Seal(List.of(new Content(ShardSet.of(0), 1, deletes, rows, List.of())));
    catalog.replay(
        new CatalogRecord.Saved(collection, seal, List.of(), 0, List.of(), Map.of(), null));
  }

  private List<Transfer.Kind> carry() {
    save("shop", 0);
    catalog.replay(new CatalogRecord.Followed(DRAFT, Map.of(), false));
    save("shop", 1);
    catalog.replay(new CatalogRecord.Followed(DRAFT, Map.of(), true));
    catalog.replay(new CatalogRecord.Carried(DRAFT, false, false));
    return catalog.collection(DRAFT).orElseThrow().sealsBehindNext().stream()
        .map(Waiting.Seal::transfer)
        .filter(Objects::nonNull)
        .map(Transfer::kind)
        .toList();
  }

  @Test
  void withNoRowsOfItsOwnItDeletesJustWhatTheCollectionDid() {
    assertThat(carry()).contains(Transfer.Kind.CARRIED).doesNotContain(Transfer.Kind.REFILTERED);
  }

  @Test
  void withRowsOfItsOwnItRunsTheFilterAgain() {
    save(DRAFT, 0);
    assertThat(carry()).contains(Transfer.Kind.REFILTERED);
  }
}
