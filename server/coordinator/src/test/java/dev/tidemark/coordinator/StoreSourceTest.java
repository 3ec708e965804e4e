package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.archive.ArchiveReader;
import dev.tidemark.coordinator.archive.ArchivedState;
import dev.tidemark.coordinator.backup.StoreSource;
import dev.tidemark.core.catalog.FileUse;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restoring from the archive of a cluster that goes on compacting. */
class StoreSourceTest {
  private Shop shop;
  private ArchivedState read;
  private int compactions;
  private long restoredPosition;

  @BeforeEach
  void readAState(@TempDir Path dir) throws IOException {
    shop = new Shop(ObjectStore.open(dir.toString()));
    shop.create("shop");
    shop.seal("shop");
    shop.promote("shop");
    read = new ArchivedState(shop.image(), shop.group(), 1, true, List.of());
  }

  @AfterEach
  void closeStore() throws IOException {
    shop.store.close();
  }

  private void restore(ArchiveReader.Wanted wanted) throws IOException {
    var source = new StoreSource(shop.store, shop);
    source.restore(
        read,
        wanted,
        state -> {
          if (compactions-- > 0) {
            shop.compact("shop");
          }
          var missing = new ArrayList<List<StoredObject>>();
          for (StoredObject object : FileUse.needed(state.image().collections().getFirst())) {
            if (!source.holds(object)) {
              missing.add(List.of(object));
            }
          }
          source.requireUndamaged(missing);
          restoredPosition = state.image().position();
        });
  }

  @Test
  void theLatestStateGivesWayToANewerOneWhenItsFilesAreCompactedAway() throws IOException {
    compactions = 3;
    restore(ArchiveReader.Wanted.LATEST);
    assertThat(restoredPosition).isEqualTo(shop.catalog.position());
  }

  @Test
  void oneOfAGivenTimeDoesNot() {
    compactions = 1;
    assertThatIOException()
        .isThrownBy(() -> restore(ArchiveReader.Wanted.at(1)))
        .withMessageContaining("--history");
  }

  @Test
  void anArchiveWhoseEndNobodyKnowsIsComparedWithItsClusterOrRefused() throws IOException {
    var doubted = new ArchivedState(read.image(), shop.group(), 1, false, List.of());
    var running = new StoreSource(shop.store, shop);
    var lost = new StoreSource(shop.store, null);
    ArchiveReader.Wanted latest = ArchiveReader.Wanted.LATEST;
    ArchiveReader.Wanted earlier = ArchiveReader.Wanted.at(2);
    assertThat(lost.complete(read, latest, "shop")).isSameAs(read);
    assertThatThrownBy(() -> lost.complete(doubted, latest, "shop"))
        .hasMessageContaining("--assume-complete");
    assertThat(running.complete(doubted, earlier, "shop")).isSameAs(doubted);

    shop.seal("shop");
    assertThatThrownBy(() -> running.complete(doubted, earlier, "shop"))
        .hasMessageContaining("--assume-complete");
    assertThat(running.complete(doubted, latest, "shop").image().position())
        .isEqualTo(shop.catalog.position());
  }

  @Test
  void aFileThatTheNewerStateStillUsesIsLost() throws IOException {
    shop.store.delete(shop.state("shop").files());
    assertThatIOException()
        .isThrownBy(() -> restore(ArchiveReader.Wanted.LATEST))
        .withMessageContaining("is damaged");
  }
}
