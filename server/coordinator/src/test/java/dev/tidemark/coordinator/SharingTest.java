package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A hundred checkpoints of one logged seal have its bytes once, on disk and when read back. */
class SharingTest {
  private static final int BYTES = 100_000;

  private CatalogImage image;

  @BeforeEach
  void checkpointOften(@TempDir Path dir) throws IOException {
    var shop = new Shop(ObjectStore.open(dir.toString()));
    shop.create("shop");
    byte[] bytes = new byte[BYTES];
    new Random(1).nextBytes(bytes);
    var rows = new StoredObject("1/0-a", 0, BYTES, 0, bytes);
    shop.save("shop", new Change.Seal(List.of(new Content(ShardSet.of(0), 1, 0, rows, List.of()))));
    for (int day = 0; day < 100; day++) {
      if (day == 50) {
        shop.promote("shop");
      }
      shop.apply(new CatalogRecord.Checkpointed("shop", "day" + day, Checkpoint.NEVER));
    }
    image = shop.image();
  }

  private void assertShared(CatalogImage read) {
    assertThat(read).isEqualTo(image);
    CollectionState state = read.collections().getFirst();
    byte[] logged = state.current().pieces().getFirst().content().rows().logged();
    assertThat(state.checkpoints())
        .extracting(each -> each.rows().pieces().getFirst().content().rows().logged())
        .allSatisfy(bytes -> assertThat(bytes).isSameAs(logged));
  }

  @Test
  void inASnapshotOrBackup() {
    byte[] packed = Format.pack(image);
    assertThat(packed.length).isLessThan(2 * BYTES);
    assertShared(Format.unpack(packed, CatalogImage.class));
  }

  @Test
  void inTheEntryOfARestore() {
    byte[] entry = Format.encodeSharing(image);
    assertThat(entry.length).isLessThan(2 * BYTES);
    assertShared(Format.decode(entry, CatalogImage.class));
  }

  @Test
  void evenIfTheyWereWrittenApartAsFormat2Did() {
    byte[] plain = EarlierFormat.encode(2, image);
    assertThat(plain.length).isGreaterThan(100 * BYTES);
    assertShared(Format.decode(plain, CatalogImage.class));
  }
}
