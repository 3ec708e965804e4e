package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.catalog.history.SavedCollection;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Reindex;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailEntry;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SavedCollectionTest {
  private static final long BASE = Restore.base(1_800_000_000_000L);
  private static final CollectionSpec SHOP =
      new CollectionSpec("shop", 0, 1, 2, List.of(), Map.of());

  private final Catalog source = new Catalog();
  private int files;

  private static Catalog aged(Catalog catalog, int epochs) {
    IntStream.range(0, epochs).forEach(_ -> catalog.replay(new CatalogRecord.EpochStarted()));
    return catalog;
  }

  private static SavedCollection saved(Catalog catalog) {
    return SavedCollection.of(catalog.image(), "shop").orElseThrow();
  }

  private static Catalog restore(Catalog from, Catalog into) {
    into.replay(saved(from).into(into, BASE));
    return new Catalog(into.image());
  }

  private static void append(Catalog catalog) {
    var lines = List.of(new ShardLines(0, new byte[1], 1, 0, 0, 0));
    catalog.replay(
        new CatalogRecord.Appended(
            "shop", lines, 0, new CatalogRecord.Write(1, 1, null), Map.of()));
  }

  @ParameterizedTest
  @CsvSource({"5, 4000", "4000, 5"})
  void itsClocksGoOnFromWhereTheyStoodInAClusterOfAnyAge(int sourceAge, int targetAge) {
    aged(source, sourceAge).replay(new CatalogRecord.Created(SHOP));
    source.replay(new CatalogRecord.Checkpointed("shop", "before-1", sourceAge + 100));
    append(source);

    Catalog between = aged(restore(source, aged(new Catalog(), targetAge)), 3);
    Catalog target = aged(restore(between, aged(new Catalog(), 77)), 4);
    append(target);

    CollectionState shop = target.collection("shop").orElseThrow();
    assertThat(shop.tail().entries())
        .extracting(TailEntry::age)
        .containsExactly((long) sourceAge, sourceAge + 7L);
    assertThat(target.ageOf("shop/draft")).isEqualTo(sourceAge + 7);
    assertThat(shop.checkpoints().getFirst().expiresAt() - target.uploadEpoch()).isEqualTo(93);
    assertThat(Breaks.forced(target.image(), 2 * BASE).ageOf("shop")).isEqualTo(sourceAge + 7);
  }

  private StoredObject object() {
    return new StoredObject("1/0-old" + ++files, 0, 10, 1, null, 1_000 + files);
  }

  private Index index() {
    return new Index("i", new IndexSettings.Text("standard"), object(), "index " + files);
  }

  private Content content() {
    return new Content(
        ShardSet.all(1),
        1,
        0,
        object(),
        List.of(index()),
        0,
        false,
        List.of(),
        null,
        null,
        null,
        "segment " + files);
  }

  private void save(Change change) {
    source.replay(
        new CatalogRecord.Saved("shop", change, List.of(), 0, List.of(), Map.of("feed", 7L), true));
  }

  @Test
  void anOpaqueOneChangesNothingButItsNameItsIdAndAllItsFiles() {
    source.replay(
        new CatalogRecord.Created(
            SHOP.withEngine("sum")
                .withSettings("any")
                .withQuota(5L)
                .withSynonyms(List.of(List.of("a", "b")))));
    save(new Change.Seal(List.of(content(), content(), content())));
    source.replay(new CatalogRecord.Skipped("shop", List.of(1L), 0));
    save(new Change.Swap(1, index()));
    save(
        new Change.Compact(
            List.of(new Change.Input(2, ShardSet.all(1))), List.of(content()), false));
    save(
        new Change.Seal(
            List.of(content()), List.of(), List.of(new Reindex(3, List.of(index()), List.of()))));
    source.replay(new CatalogRecord.Checkpointed("shop", "one", Checkpoint.NEVER));
    assertOnlyRenamed();

    save(new Change.Seal(List.of(content()))); // A checkpoint keeps it as withdrawable.
    source.replay(new CatalogRecord.Checkpointed("shop", "two", Checkpoint.NEVER));
    assertOnlyRenamed();

    source.replay(new CatalogRecord.RolledBack("shop", "one"));
    assertOnlyRenamed();
  }

  private void assertOnlyRenamed() {
    SavedCollection copy = saved(source).as("copy", 9, file -> file.replace("1/0-old", "9/0-new"));

    assertThat(copy.state().toString()).doesNotContain("shop", "1/0-old");
    assertThat(copy.objects()).hasSameSizeAs(saved(source).objects());
    SavedCollection back = copy.as("shop", 1, file -> file.replace("9/0-new", "1/0-old"));
    assertThat(back).isEqualTo(saved(source));
    assertThat(back.objects().stream().map(StoredObject::charge))
        .containsExactlyElementsOf(
            saved(source).objects().stream().map(StoredObject::charge).toList());
  }
}
