package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import org.junit.jupiter.api.Test;

class PausedSmallWritesTest {
  @Test
  void noTailBeginsUntilTheUpgradeIsFinalized() {
    var log = new Catalog();
    log.apply(new RecordBatch(0, List.of(new CatalogRecord.TermStarted())));
    var rig = new Rig(log);
    rig.addNodes(1, 100 * Rig.MB);
    rig.create("shop", 1, 1);
    Call.Append write =
        Call.Append.of(
            rig.state("shop").spec(),
            new Call.Write("key", 1, rig.log.token()),
            List.of(new ShardLines(0, new byte[10], 1, 0, 0, 0)));

    assertThatThrownBy(() -> rig.call(write))
        .isInstanceOfSatisfying(
            TidemarkException.class, why -> assertThat(why.code().retryable()).isTrue())
        .hasMessageContaining("tidemark upgrade finalize");
    rig.write("shop", Rig.MB);
    assertThat(rig.log.tails()).isZero();

    rig.call(new Call.Upgrade(FeatureLevels.THIRD));
    assertThat(rig.call(write).repeated()).isFalse();
    assertThat(rig.log.tails()).isOne();
  }
}
