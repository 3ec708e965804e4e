package dev.tidemark.node.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.cache.Hold;
import dev.tidemark.store.cache.ObjectCache;
import dev.tidemark.store.cache.Peers;
import dev.tidemark.wire.Delivery;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeliveriesTest {
  private static final int BYTES = 2 * Delivery.MAX_BYTES;
  private static final StoredObject OBJECT =
      new StoredObject("1/1-a", 0, BYTES, StoredObject.checksum(ByteBuffer.allocate(BYTES)));
  private static final List<Delivery> HALVES = Delivery.of(Map.of(OBJECT, new byte[BYTES]));

  @TempDir Path dir;
  @AutoClose private ObjectStore emptyStore;
  private ObjectCache cache;
  private Deliveries deliveries;

  @BeforeEach
  void start(@TempDir Path store) throws IOException {
    emptyStore = ObjectStore.open(store.toString());
    cache = new ObjectCache(dir, emptyStore);
    deliveries = new Deliveries(cache);
    deliveries.trim(BYTES, 0, Runnable::run);
  }

  private void receive(int half) {
    deliveries.receive(HALVES.get(half).parcels(), Runnable::run).join();
  }

  @Test
  void aLoadGetsWhatWasStillOnItsWay() throws IOException {
    receive(0);
    try (Hold load = cache.hold(OBJECT)) {
      deliveries.take(OBJECT);
      deliveries.trim(0, 1, Runnable::run);
      assertThat(load.check()).isFalse();
      receive(1);
      assertThat(load.fetch(Peers.NONE, _ -> {})).hasSize(BYTES);
      deliveries.release(OBJECT);
    }
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aSealThatIsNeverSavedIsDropped() {
    receive(0);
    receive(1);
    deliveries.trim(BYTES, Deliveries.KEPT_MS + 1, Runnable::run);
    assertThat(dir).isEmptyDirectory();
    try (Hold load = cache.hold(OBJECT)) {
      assertThatThrownBy(() -> load.fetch(Peers.NONE, _ -> {}))
          .isInstanceOf(LostObjectException.class);
    }
  }

  @Test
  void aSmallObjectThatNoLoadTakesLeavesTheHeap() {
    byte[] bytes = {1, 2, 3};
    var crc = new CRC32C();
    crc.update(bytes);
    var early = new StoredObject("1/1-b", 0, bytes.length, (int) crc.getValue());
    var late = new StoredObject("1/1-c", 0, bytes.length, (int) crc.getValue());
    deliveries
        .receive(Delivery.of(Map.of(early, bytes)).getFirst().parcels(), Runnable::run)
        .join();
    deliveries.trim(BYTES, 1, Runnable::run);
    deliveries.receive(Delivery.of(Map.of(late, bytes)).getFirst().parcels(), Runnable::run).join();
    deliveries.trim(BYTES, Deliveries.KEPT_MS + 1, Runnable::run);
    assertThat(deliveries.takeSmall(early)).isNull();
    assertThat(deliveries.takeSmall(late)).isEqualTo(bytes);
  }

  @Test
  void itGivesWayToLoadsAndIsRefusedWithoutRoom() {
    receive(0);
    deliveries.trim(BYTES - 1, 1, Runnable::run);
    assertThatThrownBy(() -> receive(1)).isInstanceOf(TidemarkException.class);
    assertThatThrownBy(() -> receive(0)).isInstanceOf(TidemarkException.class);
    assertThat(dir).isEmptyDirectory();
  }
}
