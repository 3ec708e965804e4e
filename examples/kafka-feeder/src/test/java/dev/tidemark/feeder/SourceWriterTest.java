package dev.tidemark.feeder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.feeder.SourceWriter.Ask;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.CollectionSpec.Gap;
import dev.tidemark.model.SourceHistory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Restarts and restores both leave a gap in a collection's numbers, and must be told apart. */
class SourceWriterTest {
  private static final long ID = 1;
  private static final long HEARD = 5;
  private static final long EPOCH = 30;
  private static final long BASE = 180_000_000_000_000L;
  private static final SourceHistory TOLD = new SourceHistory(1, Map.of(), Map.of());
  private static final long LATER = BASE + 1_000_000;

  @Test
  void restartsReplaceNothing() {
    assertThat(wasReplaced(HEARD, ID, EPOCH, new Gap(HEARD, BASE))).isFalse();
    assertThat(wasReplaced(HEARD, ID, EPOCH, new Gap(9, BASE), new Gap(BASE + 2, LATER))).isFalse();
  }

  @Test
  void unlessTheyLoseAChangeThatWasHeardOf() {
    assertThat(wasReplaced(HEARD, ID, EPOCH, new Gap(HEARD - 1, BASE))).isTrue();
  }

  @Test
  void aWholeRestoreOrForcedStartShowsByItsUploadEpoch() {
    assertThat(wasReplaced(HEARD, ID, BASE, new Gap(HEARD, BASE))).isTrue();
    assertThat(wasReplaced(HEARD, ID, BASE, new Gap(9, BASE), new Gap(BASE, LATER))).isTrue();
  }

  @Test
  void aRestoreOfOneCollectionShowsByItsNewId() {
    assertThat(wasReplaced(HEARD, ID + 1, EPOCH, new Gap(HEARD, BASE))).isTrue();
    assertThat(wasReplaced(BASE + 2, BASE + 3, EPOCH, new Gap(9, BASE), new Gap(BASE + 2, LATER)))
        .isTrue();
  }

  @Test
  void aRestartAfterARestoreThatWasHeardOfReplacesNothing() {
    Gap[] gaps = {new Gap(9, BASE), new Gap(BASE + 2, LATER)};
    assertThat(wasReplaced(BASE + 2, ID, BASE + EPOCH, gaps)).isFalse();
    assertThat(wasReplaced(BASE + 2, ID + 1, EPOCH, gaps)).isFalse();
  }

  @Test
  void aCollectionThatIsCreatedAfterARestartWasNotRestored() {
    assertThat(wasReplaced(HEARD, BASE, EPOCH, new Gap(0, BASE))).isFalse();
  }

  @Test
  void withoutBookmarksOnlyTheHistoryTellsSuchARestoreFromARestart() {
    var spec = new CollectionSpec("shop", ID, 1, 1, List.of(), Map.of());
    var rules = new BuildRules(spec.withLost(new Gap(HEARD, BASE)), EPOCH, 0, 0);
    var ask = new Ask("shop", 0, Track.NO_CHANGE);

    assertThat(SourceWriter.wasReplaced(ask, rules, TOLD)).isFalse();
    assertThat(SourceWriter.wasReplaced(ask, rules, SourceHistory.UNKNOWN)).isTrue();
  }

  private static boolean wasReplaced(long heard, long idNow, long uploadEpoch, Gap... gaps) {
    var spec = new CollectionSpec("shop", idNow, 1, 1, List.of(), Map.of());
    for (Gap gap : gaps) {
      spec = spec.withLost(gap);
    }
    return SourceWriter.wasReplaced(
        new Ask("shop", ID, heard), new BuildRules(spec, uploadEpoch, 0, 0), TOLD);
  }
}
