package dev.tidemark.coordinator.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.FeatureLevels;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class StartCheckTest {
  private final ArchivingGroup group = new ArchivingGroup(Duration.ZERO, 1 << 20);

  @BeforeEach
  void archiveAShop() throws IOException {
    group.commit(new CatalogRecord.LevelRaised(FeatureLevels.SECOND));
    group.create("shop");
    group.second();
  }

  static IntStream seeds() {
    return IntStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void disksFromAnyEarlierMomentAreGivenAllThatWasArchived(int seed) throws IOException {
    var dice = new Random(seed);
    var copies = new ArrayList<>(List.of(new Catalog().image(), group.log.getFirst().image()));
    for (int step = 0; step < 25; step++) {
      copies.add(group.catalog.image());
      switch (dice.nextInt(9)) {
        case 0 -> group.startOn(group.catalog);
        case 1 -> group.startOn(Breaks.forced(group.catalog.image(), Restore.base(group.nowMs)));
        case 2 -> group.elect(dice.nextInt(3));
        case 3 -> group.seal("shop");
        case 4 -> group.publish("shop");
        default -> group.append("shop");
      }
      assertThat(check(group.catalog.image())).isEqualTo(new StartCheck.NoLoss());
      group.second();
      assertThat(check(group.catalog.image())).isEqualTo(new StartCheck.NoLoss());
    }

    for (CatalogImage copy : copies) {
      assertArchiveHasAllSince(copy);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 15, 16, 40})
  void soAreDisksFromBeforeManyRestarts(int restarts) throws IOException {
    var copies = new ArrayList<>(List.of(new Catalog().image()));
    for (int restart = 0; restart < restarts; restart++) {
      copies.add(group.catalog.image());
      group.startOn(group.catalog);
      group.append("shop");
      group.second();
    }

    for (CatalogImage copy : copies) {
      assertThat(check(copy)).isInstanceOf(StartCheck.Behind.class);
    }
  }

  @Test
  void disksOfAnUpgradeThatWasNeverFinalizedCatchUpToo() throws IOException {
    var early = new ArchivingGroup(Duration.ZERO, 1 << 20);
    early.create("shop");
    CatalogImage copy = early.catalog.image();
    early.append("shop");
    early.second();

    assertThat(StartCheck.run(early.store, early.cluster, () -> copy))
        .isInstanceOf(StartCheck.Behind.class);
  }

  @Test
  void disksWithWritesOfTheirOwnAreNotOverwritten() throws IOException {
    CatalogImage common = group.catalog.image();
    group.append("shop");
    CatalogImage shorter = group.catalog.image();
    IntStream.range(0, 20).forEach(_ -> group.append("shop"));
    CatalogImage longer = group.catalog.image();
    group.startOn(new Catalog(common));
    group.append("shop");
    group.second();

    assertThat(check(shorter)).isInstanceOf(StartCheck.Lost.class);
    assertThat(check(longer)).isInstanceOf(StartCheck.Lost.class);
  }

  @ParameterizedTest
  @CsvSource({
    "archive/.*snapshot, true",
    "archive/.*snapshot, false",
    "histories/.*snapshot, false"
  })
  void aDamagedArchiveStillShowsTheLoss(String damaged, boolean isMissing) throws IOException {
    CatalogImage copy = group.catalog.image();
    group.append("shop");
    group.second();
    group
        .store
        .keys(damaged)
        .forEach(key -> group.store.files.compute(key, (_, _) -> isMissing ? null : new byte[1]));

    assertThat(check(copy)).isEqualTo(new StartCheck.Lost("the archive is damaged"));
    assertThat(check(group.catalog.image())).isEqualTo(new StartCheck.NoLoss());
    assertThat(check(Breaks.forced(copy, Restore.base(group.nowMs)).image()))
        .as("once the loss is accepted")
        .isEqualTo(new StartCheck.NoLoss());
  }

  @Test
  void aLeaderThatStopsLeavesTheArchiveWithItsLastSecond() throws IOException {
    ArchivingGroup.Member stopping = group.leader();
    Generation generation = stopping.archiver.ownProgress().orElseThrow().generation();
    CatalogImage copy = group.catalog.image();
    group.append("shop");
    group.elect(1);
    stopping.catchUp();

    stopping.archiver.shipRest(generation);

    assertThat(check(copy))
        .isInstanceOfSatisfying(
            StartCheck.Behind.class,
            found -> assertThat(found.archived().position()).isEqualTo(group.catalog.position()));
  }

  @Test
  void soDoesOneThatLostItsLeadSinceTheOthersStoppedFirst() throws IOException {
    ArchivingGroup.Member stopping = group.leader();
    CatalogImage copy = group.catalog.image();
    group.append("shop");
    group.elect(1);
    stopping.catchUp();

    for (Generation generation : stopping.archiver.generationAtStop().stream().toList()) {
      stopping.archiver.shipRest(generation);
    }

    assertThat(check(copy))
        .as("the last write is in the archive")
        .isInstanceOf(StartCheck.Behind.class);
  }

  @Test
  void aFollowerThatStopsOverlapsItsLeadersPartsAndHarmsNone() throws IOException {
    CatalogImage copy = group.catalog.image();
    Archiver follower = group.members.getLast().archiver;
    for (int round = 0; round < 4; round++) {
      group.append("shop");
      if (round % 2 == 0) {
        group.nowMs += 1_000;
        group.leader().archiver.ship(); // The follower does not hear of this part.
        group.append("shop");
      }
      follower.shipRest(follower.generationAtStop().orElseThrow());
      assertArchiveHasAllSince(copy);

      group.append("shop");
      group.second();
      assertArchiveHasAllSince(copy);
    }
  }

  private void assertArchiveHasAllSince(CatalogImage copy) throws IOException {
    assertThat(check(copy))
        .isInstanceOfSatisfying(
            StartCheck.Behind.class,
            found ->
                assertThat(Format.encode(found.archived()))
                    .isEqualTo(Format.encode(group.catalog.image())));
  }

  @Test
  void oneThatIsEvictedOrHasJustStartedCompletesNothing() {
    group.append("shop");
    group.members.getLast().isEvicted = true;
    assertThat(group.members.getLast().archiver.generationAtStop()).isEmpty();

    group.startAndReplay();
    assertThat(group.members).allMatch(each -> each.archiver.generationAtStop().isEmpty());
  }

  @Test
  void aStoreThatIsDownIsNoSignThatNothingWasLost() {
    assertThatIOException()
        .isThrownBy(
            () ->
                StartCheck.run(
                    _ -> {
                      throw new IOException("down");
                    },
                    group.cluster,
                    group.catalog::image));
  }

  @Test
  @KnownBug(id = "LOG-33", fails = "a copy that lacks a write")
  void aCopyIsFoundOutThoughTheArchiveNeverHadWhatItLacks() throws IOException {
    CatalogImage copy = group.catalog.image();
    group.append("shop");

    assertThat(check(copy)).as("a copy that lacks a write").isNotEqualTo(new StartCheck.NoLoss());
  }

  private StartCheck.Finding check(CatalogImage disks) throws IOException {
    return StartCheck.run(group.store, group.cluster, () -> disks);
  }
}
