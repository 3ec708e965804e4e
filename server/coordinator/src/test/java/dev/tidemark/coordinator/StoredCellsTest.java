package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** As {@link StoredFormatsTest}, for what only a catalog with cells holds. */
class StoredCellsTest {
  private static final Path SAMPLES = Path.of("src/test/samples/format-1-cells");
  private static final Cells CELLS =
      new Cells(
          CellId.FIRST,
          3,
          List.of(
              new Cells.Member(CellId.FIRST, List.of("localhost:2"), false),
              new Cells.Member(new CellId("east", 7, 9), List.of(), true)));
  private static final RecordBatch BATCH =
      new RecordBatch(
          0,
          List.of(
              new CatalogRecord.CellsSet(CELLS),
              new CatalogRecord.Bound("east", List.of("shop", "shed")),
              new CatalogRecord.Bound("west", List.of("gone")),
              new CatalogRecord.Unbound("west"),
              new CatalogRecord.FloorRaised(41)));

  @Test
  void opensALogEntry() throws IOException {
    assertThat(Format.decode(Files.readAllBytes(SAMPLES.resolve("entry")), LogEntry.class))
        .isEqualTo(new LogEntry.Planned(BATCH));
  }

  @Test
  void opensASnapshot() throws IOException {
    assertThat(Format.unpack(Files.readAllBytes(SAMPLES.resolve("snapshot")), CatalogImage.class))
        .isEqualTo(image());
  }

  @Test
  @EnabledIfSystemProperty(named = "cell-samples", matches = ".+")
  void writeSamples() throws IOException {
    Path to = Files.createDirectory(Path.of(System.getProperty("cell-samples")));
    Files.write(to.resolve("entry"), Format.encode(new LogEntry.Planned(BATCH)));
    Files.write(to.resolve("snapshot"), Format.pack(image()));
  }

  private static CatalogImage image() {
    var catalog = new Catalog();
    assertThat(catalog.apply(BATCH)).isTrue();
    return catalog.image();
  }
}
