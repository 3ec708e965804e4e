package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.Receipts;
import dev.tidemark.core.catalog.upgrade.Upgrader;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each member takes its snapshots at other entries. So after an upgrade some replay what others
 * read from a snapshot, and both must give the same catalog. The samples are the releases' own:
 * {@code src/test/record-cuts} wrote them. {@code -Dcuts=FOLDER} reads others.
 */
class EveryCutTest {
  static List<Path> samples() throws IOException {
    try (Stream<Path> all = Files.walk(Path.of(System.getProperty("cuts", "src/test/samples")))) {
      return all.filter(path -> path.getParent().endsWith("cuts")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("samples")
  void replayGivesTheReleasesOwnSnapshot(Path sample) throws IOException {
    var replica = new CatalogReplica(_ -> {});
    try (var in = new DataInputStream(new GZIPInputStream(Files.newInputStream(sample)))) {
      for (byte[] entry = read(in); entry.length > 0; entry = read(in)) {
        assertThat(replica.apply(entry)).isTrue();
        CatalogImage replayed = replica.image();
        CatalogImage stored = Format.decode(read(in), CatalogImage.class);

        assertThat(contentOf(replayed))
            .as("after entry %d", stored.position())
            .isEqualTo(contentOf(stored));
        assertThat(CatalogDigest.of(replayed)).isEqualTo(CatalogDigest.of(stored));
        assertConvertedOnce(new Catalog(stored));
      }
    }
    assertThat(replica.position()).isGreaterThan(20);
  }

  private static void assertConvertedOnce(Catalog catalog) {
    Upgrader.conversion(catalog)
        .ifPresent(batch -> assertThat(Upgrader.apply(catalog, batch, 5)).isTrue());
    assertThat(Upgrader.conversion(catalog)).as("a second conversion").isEmpty();
  }

  /** All but the way in which the receipts' table is laid out. */
  private static List<Object> contentOf(CatalogImage image) {
    Receipts receipts = new Catalog(image).receipts();
    return Arrays.asList(
        image.cut(image.collections(), Receipts.Image.EMPTY),
        image.nodes(),
        image.revisions(),
        image
            .receipts()
            .inTable()
            .map(each -> receipts.find(each.key()))
            .collect(Collectors.toSet()),
        image.receipts().windows());
  }

  private static byte[] read(DataInputStream in) throws IOException {
    return in.readNBytes(in.readInt());
  }
}
