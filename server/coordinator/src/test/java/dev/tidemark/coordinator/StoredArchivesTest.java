package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.archive.ArchiveReader;
import dev.tidemark.coordinator.backup.Manifest;
import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.Receipt;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * {@code record-cluster} took each backup last, so it says what its release made of the archive.
 */
class StoredArchivesTest {
  @ParameterizedTest
  @CsvSource({"format-5, 1, first", "format-5-of-0.6.0, 1, second", "format-6, 2, third"})
  void anArchiveHasAllThatItsClustersBackupHas(String sample, int level, String last)
      throws IOException {
    Path folder = Path.of("src/test/samples", sample);
    CatalogImage backedUp =
        Format.unpack(Files.readAllBytes(folder.resolve("backup/manifest")), Manifest.class)
            .catalog();
    CatalogImage archived;
    try (ObjectStore store =
        ObjectStore.open(folder.resolve("store").toAbsolutePath().toString())) {
      archived = new ArchiveReader(store.archive()).read(ArchiveReader.Wanted.LATEST).image();
    }

    assertThat(archived.level()).isEqualTo(level);
    assertThat(archived.collections().stream().map(Restore::essence))
        .containsExactlyInAnyOrderElementsOf(backedUp.collections());
    for (CatalogImage image : List.of(archived, backedUp)) {
      var catalog = new Catalog(image);
      CollectionState state = catalog.collection(last).orElseThrow();
      assertThat(state.tail().isEmpty()).isFalse();
      assertThat(catalog.receipts().find(state.spec().id(), "key sample").map(Receipt::change))
          .contains(state.counters().seal());
    }
  }
}
