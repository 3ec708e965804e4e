package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Transfer;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy that does not follow, beside a write and then a delete by filter. */
class SinceForkEditTest {
  private static final CollectionSpec SPEC =
      new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of());
  private static final String DRAFT = "shop/copy";

  private final Catalog catalog = new Catalog();
  private int files;

  SinceForkEditTest() {
    catalog.replay(new CatalogRecord.Created(SPEC));
    catalog.replay(new CatalogRecord.Drafted(SPEC.named(DRAFT), true, false));
  }

  private void save(String collection, int deletes) {
    var rows = new StoredObject("1/0-f" + ++files, 0, 100, 0);
    // Each line of a delete by filter has a condition, and so is an edit.
    save(collection, new Content(ShardSet.of(0), 1, deletes, rows, List.of(), deletes));
  }

  private void save(String collection, Content content) {
    var seal = new Change.Seal(List.of(content));
    catalog.replay(
        new CatalogRecord.Saved(collection, seal, List.of(), 0, List.of(), Map.of(), null));
  }

  private List<Transfer.Kind> carry() {
    save("shop", 0);
    catalog.replay(new CatalogRecord.Followed(DRAFT, Map.of(), false));
    save("shop", 1);
    catalog.replay(new CatalogRecord.Followed(DRAFT, Map.of(), true));
    catalog.replay(new CatalogRecord.Carried(DRAFT, false, false, false));
    return catalog.collection(DRAFT).orElseThrow().sealsBehindNext().stream()
        .map(Waiting.Seal::transfer)
        .filter(Objects::nonNull)
        .map(Transfer::kind)
        .toList();
  }

  @Test
  void withNoRowsOfItsOwnItDeletesJustWhatTheCollectionDid() {
    assertThat(carry()).contains(Transfer.Kind.CARRIED).doesNotContain(Transfer.Kind.REPLAYED);
  }

  /** What 0.3.0 compacted does not say whether its rows have revisions. */
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void aPlainDeleteReadsTheCollectionUnlessThatIsKnownToHaveNoRevisions(
      boolean says, boolean copy) {
    var rows = new StoredObject("1/0-old", 0, 100, 0);
    save("shop", new Content(ShardSet.of(0), 1, 0, rows, List.of(), 0, says, List.of(), null));
    catalog.replay(new CatalogRecord.Drafted(SPEC.named("shop/new"), copy, false));
    save("shop/new", 0);
    save("shop", new Content(ShardSet.of(0), 1, 1, rows, List.of(), 0, true, List.of(), null));
    catalog.replay(new CatalogRecord.Followed("shop/new", Map.of(), false));
    catalog.replay(new CatalogRecord.Carried("shop/new", false, false, false));

    Waiting.Seal delete = catalog.collection("shop/new").orElseThrow().sealsBehindNext().getLast();
    assertThat(delete.needsConverting()).isEqualTo(!says);
  }

  @Test
  void withRowsOfItsOwnItRunsTheFilterAgain() {
    save(DRAFT, 0);
    assertThat(carry()).contains(Transfer.Kind.REPLAYED);
  }

  @Test
  void aRetypedCopyTakesAnEditsOutcome() {
    catalog.replay(new CatalogRecord.Created(withOneField("days", FieldType.DATE)));
    catalog.replay(
        new CatalogRecord.Drafted(withOneField("days/copy", FieldType.KEYWORD), true, true));
    save("days", 1);
    catalog.replay(new CatalogRecord.Followed("days/copy", Map.of(), false));

    CollectionState draft = catalog.collection("days/copy").orElseThrow();
    assertThat(draft.sealsBehindNext().getLast().transfer().kind())
        .isEqualTo(Transfer.Kind.CARRIED);
  }

  /** Its own compactions would judge a late write by another date than the collection's. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, true"})
  void anOldCopyTakesAnEditsOutcome(int beyond, boolean converted) {
    for (int epoch = 0; epoch < BuildRules.SURE_EPOCHS + beyond; epoch++) {
      catalog.replay(new CatalogRecord.EpochStarted());
    }
    save("shop", 1);
    catalog.replay(new CatalogRecord.Followed(DRAFT, Map.of(), false));
    catalog.replay(new CatalogRecord.Carried(DRAFT, false, false, false));

    Waiting.Seal edit = catalog.collection(DRAFT).orElseThrow().sealsBehindNext().getLast();
    assertThat(edit.needsConverting()).isEqualTo(converted);
  }

  private static CollectionSpec withOneField(String name, FieldType type) {
    return new CollectionSpec(name, 0, 1, 1, List.of(Field.of("day", type)), Map.of());
  }

  /** Each delete once listed all the writes before it, and a thousand ended the coordinators. */
  @Test
  void manyDeletesByFilterAreCarriedInFewSealsOfTheirOwnSegments() {
    save(DRAFT, 0);
    for (int n = 0; n < 300; n++) {
      save("shop", 0);
      catalog.replay(new CatalogRecord.Followed(DRAFT, Map.of(), false));
      save("shop", 1);
      catalog.replay(new CatalogRecord.Followed(DRAFT, Map.of(), true));
    }
    catalog.replay(new CatalogRecord.Carried(DRAFT, false, false, false));

    List<Waiting.Seal> seals = catalog.collection(DRAFT).orElseThrow().sealsBehindNext();
    assertThat(seals.stream().mapToInt(seal -> seal.segments().size()).sum()).isEqualTo(601);
    assertThat(seals).hasSizeLessThan(10);
  }

  /** Its lines share one filter, and each gets its own once they are rewritten or merged. */
  @ParameterizedTest
  @CsvSource({"1, true", "3, true", "3, false"})
  void aCopyNeverTakesTheLinesOfADeleteByFilter(int shards, boolean follow) {
    var spec = new CollectionSpec("shop/new", 0, shards, 1, List.of(), Map.of());
    catalog.replay(new CatalogRecord.Drafted(spec, true, follow));
    save("shop", 1);
    catalog.replay(new CatalogRecord.Followed("shop/new", Map.of(), true));
    if (!follow) {
      catalog.replay(new CatalogRecord.Carried("shop/new", false, false, false));
    }
    assertThat(catalog.collection("shop/new").orElseThrow().sealsBehindNext().getLast().transfer())
        .hasFieldOrPropertyWithValue("kind", Transfer.Kind.CARRIED);
  }
}
