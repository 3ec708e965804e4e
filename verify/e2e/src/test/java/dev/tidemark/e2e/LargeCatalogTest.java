package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.CoordinatorConfig;
import dev.tidemark.coordinator.CoordinatorProcess;
import dev.tidemark.coordinator.backup.LiveCatalog;
import dev.tidemark.coordinator.backup.RemoteCatalog;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeCatalogTest {
  @Test
  void aCatalogOfSeveralPartsIsRestoredAndBackedUp(@TempDir Path dir) throws IOException {
    byte[] bytes = new byte[5 * RemoteCatalog.PART_BYTES / 2];
    new Random(1).nextBytes(bytes);
    var rows = new StoredObject("1/0-a", 0, bytes.length, 0, bytes);
    var seal = new Change.Seal(List.of(new Content(ShardSet.of(0), 1, 0, rows, List.of())));
    var catalog = new Catalog();
    catalog.replay(
        new CatalogRecord.Created(new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of())));
    catalog.replay(new CatalogRecord.Saved("shop", seal, List.of(), 0, List.of()));
    for (int day = 0; day < 100; day++) {
      catalog.replay(new CatalogRecord.Checkpointed("shop", "day" + day, Checkpoint.NEVER));
    }

    var member = new Member("c1", CoordinatorGroupTest.freeAddress());
    try (var _ = CoordinatorProcess.start(CoordinatorConfig.of("c1", List.of(member), dir));
        var wire = new Wire("operator", 1, WireOptions.DEFAULT)) {
      var remote = new RemoteCatalog(wire, List.of(member.address()));
      var origin = Provenance.ofRestore(new Provenance.BackupId(1, 1, 1));
      remote.restore(
          catalog.image().with(origin),
          Restore.base(System.currentTimeMillis()),
          new LiveCatalog.Source(Coordinators.UNKNOWN, false, List.of()));
      CatalogImage image = remote.image();

      List<Checkpoint> kept = image.collections().getFirst().checkpoints();
      assertThat(kept).hasSize(100);
      assertThat(kept.getLast().rows().pieces().getFirst().content().rows().logged())
          .isEqualTo(bytes);
    }
  }
}
