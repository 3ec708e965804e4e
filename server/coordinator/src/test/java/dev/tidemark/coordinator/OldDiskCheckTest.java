package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.status.Memory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OldDiskCheckTest {
  private static final long BASE = Restore.base(1_900_000_000_000L);

  private final Catalog catalog = new Catalog();
  private List<LogEntry> sinceTheStart = List.of();

  OldDiskCheckTest() {
    catalog.replay(
        new CatalogRecord.Created(new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of())));
  }

  @Test
  void aNextThatAKillKeptOutOfTheLogShowsNoLossHoweverOftenThatHappens() {
    for (int kill = 0; kill < 3; kill++) {
      assertThat(lossShownByANodeWith(logged() + 1)).isEmpty();
      catalog.replay(new CatalogRecord.TermStarted());
      catalog.replay(new CatalogRecord.VersionsSkipped());
    }
  }

  @Test
  void aLaterVersionDoes() {
    assertThat(lossShownByANodeWith(logged() + 2)).get().asString().contains("node n1");
  }

  @Test
  void soDoesAnyThatItServesPastCurrentEvenAfterAnEarlierStartHasSkippedNumbers() {
    long current = logged();
    assertThat(catalog.apply(Breaks.skip(catalog.image(), 1_800_000_000_000L))).isTrue();

    assertThat(lossShownByANodeWith(current + 1, new ReplicaReport.Pin(1, current))).isEmpty();
    assertThat(lossShownByANodeWith(current + 1, new ReplicaReport.Pin(1, current + 1)))
        .isPresent();
  }

  @Test
  void soDoesALengthOfTheTailOnABaseThatTheLogHas() {
    long current = logged();
    var base = new ReplicaReport.Pin(1, current);

    assertThat(lossShownByANodeWith(current, base, current)).isEmpty();
    assertThat(lossShownByANodeWith(current, base, current + 1)).isPresent();
  }

  @Test
  void aVersionThatAnotherLeaderGaveOutAfterTheSkipDoesNot() {
    assertThat(lossShownByANodeWith(BASE + 9, new ReplicaReport.Pin(1, BASE + 9))).isEmpty();
  }

  @Test
  void norDoesAnyOnceARestoreOrAForcedStartHasReplacedTheCatalog() {
    for (LogEntry replacing :
        List.of(new LogEntry.Restored(catalog.image(), BASE, 0, 0), new LogEntry.Forced(BASE))) {
      sinceTheStart = List.of(replacing);
      assertThat(lossShownByANodeWith(logged() + 2)).isEmpty();
    }
  }

  private long logged() {
    return catalog.collection("shop").orElseThrow().counters().version();
  }

  private Optional<String> lossShownByANodeWith(long version) {
    return lossShownByANodeWith(version, null);
  }

  private Optional<String> lossShownByANodeWith(long version, ReplicaReport.@Nullable Pin base) {
    return lossShownByANodeWith(version, base, base == null ? 0 : base.version());
  }

  private Optional<String> lossShownByANodeWith(
      long version, ReplicaReport.@Nullable Pin base, long served) {
    var replica = new CatalogReplica(_ -> {});
    var check = new OldDiskCheck(replica::restores);
    check.begin(catalog.image(), BASE);
    sinceTheStart.forEach(entry -> assertThat(replica.apply(Format.encode(entry))).isTrue());
    List<SliceId> ready = List.of(new SliceId(ShardSet.of(0), version));
    var holding =
        new ReplicaReport(
            "shop", ready, List.of(), List.of(), List.of(), 0, 0, 0, 0, List.of(), base, List.of(),
            List.of(), List.of(), served);
    return check.lossShownBy(
        "n1",
        new FromPeer.Report(
            Session.NONE, 0, 0, Memory.NONE, List.of(holding), List.of(), 0, null, false, false));
  }
}
