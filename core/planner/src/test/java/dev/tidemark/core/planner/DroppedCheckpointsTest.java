package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.DroppedCollection;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.InPlaceRestore;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.catalog.history.SavedCollection;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.ShardLines;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In a service with cells, what a drop takes stays in the store for a day. */
class DroppedCheckpointsTest {
  private static final String SHOP = "shop";
  private static final long BASE = Restore.base(1_800_000_000_000L);

  /** A day is 24 of its epochs. */
  private static final PlannerSettings SETTINGS =
      new PlannerSettings(30_000, Duration.ofHours(1).toMillis(), 512 * MB, 100_000);

  enum LateChange {
    BATCH,
    SMALL_WRITE,
    FIELD,
    QUOTA,
    CHECKPOINT
  }

  enum Interruption {
    FAILOVER,
    RESTART,
    FORCED,
    ARCHIVE
  }

  private Rig rig = lead(new Service(0).cell("east").log);
  private int keys;

  private static Rig lead(Catalog catalog) {
    var led = new Rig(catalog, SETTINGS);
    led.addNodes(1, 1_000 * MB);
    led.pass(2_000);
    return led;
  }

  /** Returns its files. */
  private List<String> fillShop() {
    var spec = new CollectionSpec(SHOP, 0, 1, 1, List.of(), Map.of());
    var home = new Call.Home("east", rig.log.floor(), Long.MAX_VALUE);
    rig.call(new Call.Create(spec, 0).at(home));
    rig.write(SHOP, MB);
    return List.copyOf(rig.state(SHOP).files());
  }

  private void drop(boolean discards) {
    rig.call(new Call.Drop(SHOP, true, discards));
  }

  private List<Call.DroppedList.Entry> kept() {
    return rig.call(new Call.ListDropped(SHOP)).entries();
  }

  private long backUp() {
    return DroppedCollection.contentsOf(
        SavedCollection.of(rig.log.image(), SHOP).orElseThrow().state());
  }

  private List<String> deleted() {
    return new FakeWorker(rig)
        .work(5_000, Job.Delete.class).stream().flatMap(job -> job.files().stream()).toList();
  }

  private List<String> swept(List<String> files) {
    return rig.call(new Call.Unused(files)).files();
  }

  private void passHours(int hours) {
    for (int hour = 0; hour < hours; hour++) {
      for (long end = rig.now + SETTINGS.epochMs(); rig.now < end; rig.now += 500) {
        rig.settle();
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void itTellsAnyChangeThatABackupLacks(LateChange late) {
    fillShop();
    long before = backUp();
    switch (late) {
      case BATCH -> rig.write(SHOP, MB);
      case SMALL_WRITE ->
          rig.call(
              Call.Append.of(
                  rig.state(SHOP).spec(),
                  new Call.Write("late", 0, rig.log.token()),
                  List.of(new ShardLines(0, new byte[10], 1, 0, 0, 0))));
      case FIELD -> rig.call(new Call.AddField(SHOP, Field.of("price", FieldType.LONG), null));
      case QUOTA -> rig.call(new Call.SetQuota(SHOP, 100 * MB));
      case CHECKPOINT -> guarded(new Call.SetCheckpoint(SHOP, "good", true));
    }
    long after = backUp();
    drop(false);

    assertThat(kept().getFirst().contents()).isEqualTo(after).isNotEqualTo(before);
  }

  @Test
  void aCompactionIsNoChange() {
    fillShop();
    long before = backUp();
    rig.rewrite(SHOP);
    drop(false);

    assertThat(kept().getFirst().contents()).isEqualTo(before);
  }

  @ParameterizedTest
  @EnumSource
  void itsFilesStayForADayThroughAnyInterruption(Interruption kind) {
    List<String> files = fillShop();
    long contents = backUp();
    drop(false);
    assertThat(deleted()).isEmpty();

    CatalogImage image = rig.log.image();
    rig =
        lead(
            switch (kind) {
              case FAILOVER -> new Catalog(image);
              case RESTART -> {
                var restarted = new Catalog(image);
                restarted.replay(new CatalogRecord.NumbersSkipped(BASE));
                yield restarted;
              }
              case FORCED -> Breaks.forced(image, BASE);
              case ARCHIVE -> InPlaceRestore.into(CatalogImage.EMPTY, image, BASE);
            });
    rig.checks = false;
    passHours(24);
    assertThat(swept(files)).isEmpty();
    assertThat(kept()).extracting(Call.DroppedList.Entry::contents).containsExactly(contents);

    passHours(2);
    assertThat(kept()).isEmpty();
    assertThat(deleted()).containsExactlyInAnyOrderElementsOf(files);
  }

  @Test
  void aNamesakesDropLeavesItAsItIs() {
    List<String> first = fillShop();
    drop(false);
    List<String> second = fillShop();
    drop(false);
    List<String> third = fillShop();
    drop(true);
    List<Long> ids = kept().stream().map(Call.DroppedList.Entry::id).toList();
    assertThat(ids).hasSize(2).isSorted();

    rig.call(new Call.DiscardDropped(SHOP, List.of(ids.getLast())));
    rig.call(new Call.DiscardDropped(SHOP, List.of(ids.getLast())));

    assertThat(deleted()).containsAll(second).containsAll(third).doesNotContainAnyElementsOf(first);
    assertThat(kept()).extracting(Call.DroppedList.Entry::id).containsExactly(ids.getFirst());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingIsKeptWithoutCellsOrBeforeTheUpgradeIsFinalized(boolean hasCells) {
    if (hasCells) {
      rig.log.replay(new CatalogRecord.LevelRaised(FeatureLevels.SECOND));
      rig = lead(rig.log);
      fillShop();
    } else {
      rig = new Rig();
      rig.addNodes(1, 100 * MB);
      rig.create(SHOP, 1, 1);
      rig.write(SHOP, MB);
    }
    List<String> files = List.copyOf(rig.state(SHOP).files());
    drop(false);

    assertThat(kept()).isEmpty();
    assertThat(deleted()).containsExactlyElementsOf(files);
  }

  @Test
  void pastTheirShareOfTheHeapADropIsRefusedAndNoneGivesWay() {
    assertThatThrownBy(
            () -> {
              for (int round = 0; round < 100; round++) {
                fillShop();
                drop(false);
              }
            })
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
        .hasMessageContaining("--discard-changes");
    List<Call.DroppedList.Entry> all = kept();
    rig = lead(rig.log);
    assertThatThrownBy(() -> drop(false)).hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
    assertThat(kept()).isEqualTo(all).hasSizeGreaterThan(10);

    rig.call(new Call.DiscardDropped(SHOP, List.of(all.getFirst().id())));
    drop(false);
    assertThat(kept()).hasSameSizeAs(all);
  }

  private void guarded(Call<?> call) {
    rig.call(new Call.Guarded<>(call, "key" + ++keys, rig.log.token()), 10_000);
  }
}
