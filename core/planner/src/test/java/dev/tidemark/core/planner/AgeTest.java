package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.catalog.Receipts;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.UsageTotals;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.planner.state.Adviser;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.ToPeer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two members of a cluster that 0.2.0 restored. One has replayed the restore, and the other has
 * loaded a snapshot of 0.2.0, which did not record how many epochs it jumped over.
 */
class AgeTest implements Planner.Io {
  private static final long BASE = Restore.base(1_800_000_000_000L);
  private static final int EPOCHS = 5;

  private final List<Catalog> members = List.of(restored(BASE), restored(0));

  private static Catalog restored(long skippedEpochs) {
    var catalog =
        new Catalog(
            new CatalogImage(
                1,
                BASE,
                BASE,
                BASE,
                BASE,
                BASE,
                List.of(),
                List.of(),
                Receipts.Image.EMPTY,
                null,
                null,
                skippedEpochs,
                Provenance.NONE,
                1,
                UsageTotals.Image.EMPTY,
                List.of()));
    for (int i = 0; i < EPOCHS; i++) {
      catalog.replay(new CatalogRecord.EpochStarted());
    }
    return catalog;
  }

  @ParameterizedTest
  @CsvSource({"0, 5", "1, 0"})
  void aPlannerGivesAllMembersOneAgeAndNoneALaterOne(int leader, long age) {
    var _ = new Planner(members.get(leader), PlannerSettings.DEFAULTS, this, 0).advance(0, false);

    assertThat(members)
        .extracting(member -> member.uploadEpoch() - member.skippedEpochs())
        .containsOnly(age);
  }

  @Override
  public void append(RecordBatch batch) {
    members.forEach(member -> assertThat(member.apply(batch)).isTrue());
  }

  @Override
  public void confirm() {}

  @Override
  public void send(String peer, ToPeer message) {}

  @Override
  public void consult(Adviser.Question question) {}
}
