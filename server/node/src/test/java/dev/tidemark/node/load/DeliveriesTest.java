package dev.tidemark.node.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Delivery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeliveriesTest {
  private static final int BYTES = 2 * Delivery.MAX_BYTES;
  private static final StoredObject OBJECT = new StoredObject("1/1-a", 0, BYTES, 0);
  private static final List<Delivery> HALVES = Delivery.of(Map.of(OBJECT, new byte[BYTES]));

  @TempDir Path dir;
  private Deliveries deliveries;

  @BeforeEach
  void start() throws IOException {
    deliveries = new Deliveries(new DiskCache(dir));
    deliveries.trim(BYTES, 0, Runnable::run);
  }

  private void receive(int half) {
    deliveries.receive(HALVES.get(half).parcels(), Runnable::run).join();
  }

  @Test
  void aLoadGetsWhatWasStillOnItsWay() {
    receive(0);
    CompletableFuture<Path> file = deliveries.take(OBJECT);
    deliveries.trim(0, 1, Runnable::run);
    assertThat(file).isNotDone();
    receive(1);
    assertThat(file.resultNow()).hasSize(BYTES);
    deliveries.release(OBJECT);
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aSealThatIsNeverSavedIsDropped() {
    receive(0);
    receive(1);
    deliveries.trim(BYTES, Deliveries.KEPT_MS + 1, Runnable::run);
    assertThat(dir).isEmptyDirectory();
    assertThat(deliveries.take(OBJECT)).isNotDone();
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
