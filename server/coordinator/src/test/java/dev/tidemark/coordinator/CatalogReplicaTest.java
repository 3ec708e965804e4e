package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.Batch;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.Restore;
import dev.tidemark.store.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogReplicaTest {
  @Test
  void theSummaryChangesWithEachBatchAndSurvivesASnapshot(@TempDir Path dir) throws IOException {
    var shop = new Shop(ObjectStore.open(dir.toString()));
    for (String name : new String[] {"first", "second"}) {
      shop.create(name);
      shop.seal(name);
      shop.promote(name);
    }
    var replica = new CatalogReplica(_ -> {});
    var summaries = new ArrayList<Long>();
    for (Batch batch : shop.batches) {
      assertThat(replica.apply(Format.encode(new LogEntry.Planned(batch)))).isTrue();
      summaries.add(replica.summary());
    }
    assertThat(summaries).doesNotHaveDuplicates();

    var snapshot = new ByteArrayOutputStream();
    replica.capture().writeTo(snapshot);
    var other = new CatalogReplica(_ -> {});
    other.restore(new ByteArrayInputStream(snapshot.toByteArray()));
    assertThat(other.summary()).isEqualTo(summaries.getLast());
  }

  @Test
  void aBreakTakesEffectOnceEvenIfItsClockIsBehindTheCatalogsNumbers() {
    long restored = Restore.base(1_800_000_000_000L);
    long behind = restored - Restore.base(600_000);
    var replica = new CatalogReplica(_ -> {});
    replica.apply(Format.encodeSharing(new LogEntry.Restored(CatalogImage.EMPTY, restored)));

    replica.apply(Format.encode(new LogEntry.Forced(behind)));
    long resumed = replica.term();
    replica.apply(Format.encode(new LogEntry.Forced(behind)));

    assertThat(resumed).as("past a million lost changes").isGreaterThan(restored + 1_000_000);
    assertThat(replica.term()).isEqualTo(resumed);
  }
}
