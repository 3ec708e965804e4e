package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.protocol.VersionDelta;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatalogTest {
  private static final CollectionSpec SPEC =
      new CollectionSpec("shop", 0, 4, 2, List.of(Field.of("price", FieldType.LONG)), Map.of());

  private final Catalog catalog = new Catalog();
  private int files;

  CatalogTest() {
    catalog.replay(new CatalogRecord.Created(SPEC));
  }

  @Test
  void aDeposedPlannersBatchIsIgnored() {
    assertThat(catalog.apply(new RecordBatch(0, List.of(new CatalogRecord.TermStarted()))))
        .isTrue();
    assertThat(catalog.apply(new RecordBatch(0, List.of(new CatalogRecord.Dropped("shop")))))
        .isFalse();
    assertThat(catalog.collection("shop")).isPresent();
  }

  @Test
  void onlyTheShardsThatChangedGetANewView() {
    promote(seal("1-2"));
    promote(seal("2"));
    assertThat(state().current().views()).containsExactly(1L, 2L, 3L, 1L);
    assertThat(state().current().viewVersion(ShardSet.parse("0-1"))).isEqualTo(2);
  }

  @Test
  void anAbandonedNumberIsNeverUsedAgain() {
    long change = seal("0");
    catalog.replay(new CatalogRecord.NextChosen("shop", List.of(change)));
    catalog.replay(new CatalogRecord.NextAbandoned("shop"));
    promote(change);
    assertThat(state().current().number()).isEqualTo(3);
  }

  @Test
  void aNextCannotPassOverASeal() {
    seal("0");
    long later = seal("1");
    assertThatThrownBy(() -> promote(later)).hasMessageContaining("older seal");
    assertThat(state().next()).isNull();
  }

  @Test
  void numbersRiseAcrossADropAndARecreation() {
    long before = seal("0");
    promote(before);
    long version = state().current().number();
    catalog.replay(new CatalogRecord.Dropped("shop"));
    catalog.replay(new CatalogRecord.Created(SPEC));
    assertThat(state().current().number()).isGreaterThan(version);
    assertThat(seal("0")).isGreaterThan(before);
  }

  @Test
  void aSpanningSegmentGoesWithItsLastShard() {
    promote(seal("0-3"));
    promote(save(compact(1, "0-1")));
    assertThat(state().current().piece(1)).map(Piece::shards).contains(ShardSet.parse("2-3"));
    promote(save(compact(1, "2-3")));
    assertThat(state().current().pieces()).extracting(Piece::id).containsExactly(2L, 3L);
    assertThat(state().current().through()).isEqualTo(1);
  }

  @Test
  void noRowsAreCompactedTwice() {
    promote(seal("0-3"));
    long first = save(compact(1, "0-1"));
    assertConflict(compact(1, "1-2"));
    promote(first);
    assertConflict(compact(1, "1-2"));
  }

  @Test
  void aFoldTakesOnlyAnUnbrokenRunThatIsNotInNext() {
    long first = seal("0");
    seal("1");
    seal("2");
    long last = seal("3");
    catalog.replay(new CatalogRecord.NextChosen("shop", List.of(first)));
    assertConflict(new Change.Fold(List.of(1L, 2L), List.of(content("0-1"))));
    assertConflict(new Change.Fold(List.of(2L, 4L), List.of(content("1,3"))));
    save(new Change.Fold(List.of(2L, 3L, 4L), List.of(content("1-3"))));
    assertThat(state().waiting()).extracting(Waiting::number).containsExactly(first, last);
  }

  @Test
  void aReceiptOutlastsItsUploadAndThatOfALateRetry() {
    var seal = new Change.Seal(List.of(content("0")));
    catalog.replay(new CatalogRecord.Saved("shop", seal, List.of(77L), 5, List.of()));
    for (int epoch = 0; epoch <= Catalog.OPEN_EPOCHS; epoch++) {
      assertThat(new Catalog(catalog.image()).receipts().find(77)).contains(new Receipt(77, 5, 1));
      ChangeRules.check(catalog, state(), seal);
      catalog.replay(new CatalogRecord.EpochStarted());
    }
    assertConflict(seal);
    for (int epoch = 0; epoch < Catalog.OPEN_EPOCHS; epoch++) {
      assertThat(new Catalog(catalog.image()).receipts().find(77)).isPresent();
      catalog.replay(new CatalogRecord.EpochStarted());
    }
    assertThat(catalog.receipts().find(77)).isEmpty();
  }

  @Test
  void anyVersionCanBeToldAsADifferenceFromAnyOther() {
    promote(seal("0-3"));
    promote(seal("1"));
    promote(save(compact(1, "0-1")));
    promote(save(compact(2, "1")));
    var versions = new ArrayList<Version>();
    for (Version version : state().versions()) {
      List<List<String>> synonyms = List.of(List.of("v", "v" + version.number() / 2));
      versions.add(version.naming(state().spec().withSynonyms(synonyms).definition()));
    }
    for (Version from : versions) {
      for (Version to : versions) {
        assertThat(VersionDelta.between(from, to).applyTo(from)).isEqualTo(to);
      }
    }
  }

  private CollectionState state() {
    return catalog.collection("shop").orElseThrow();
  }

  private Content content(String shards) {
    var name = new FileName(state().spec().id(), catalog.uploadEpoch(), "f" + ++files);
    return new Content(
        ShardSet.parse(shards), 10, 0, new StoredObject(name.toString(), 0, 100, 0), List.of());
  }

  private Change compact(long segment, String shards) {
    return new Change.Compact(
        List.of(new Change.Input(segment, ShardSet.parse(shards))),
        List.of(content(shards)),
        false);
  }

  private long seal(String shards) {
    return save(new Change.Seal(List.of(content(shards))));
  }

  private long save(Change change) {
    ChangeRules.check(catalog, state(), change);
    catalog.replay(new CatalogRecord.Saved("shop", change, List.of(), 0, List.of()));
    return state().counters().change();
  }

  private void promote(long change) {
    catalog.replay(new CatalogRecord.NextChosen("shop", List.of(change)));
    catalog.replay(new CatalogRecord.Promoted("shop"));
  }

  private void assertConflict(Change change) {
    assertThatThrownBy(() -> save(change))
        .isInstanceOfSatisfying(
            TidemarkException.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT));
  }
}
