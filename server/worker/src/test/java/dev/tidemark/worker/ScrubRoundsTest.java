package dev.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.Payload;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScrubRoundsTest extends WorkerFixture {
  private static final Job.Sweep SWEEP = new Job.Sweep(2);

  /** Fills the store with files that are in use, one object each. */
  private List<StoredObject> use(int count) throws Exception {
    var objects = new ArrayList<StoredObject>();
    byte[] bytes = {1, 2, 3};
    Files.createDirectory(Path.of(storeLocation(), "1"));
    for (int i = 0; i < count; i++) {
      objects.add(
          new StoredObject("1/9-f" + i, 0, 3, StoredObject.checksum(ByteBuffer.wrap(bytes))));
      Files.write(fileOf(objects.getLast()), bytes);
    }
    coordinator.uses(objects);
    return objects;
  }

  private Path fileOf(StoredObject object) {
    return Path.of(storeLocation(), object.file());
  }

  @Test
  void aFileThatCannotBeReadIsReportedAndStopsNothing() throws Exception {
    List<StoredObject> objects = use(3);
    Files.delete(fileOf(objects.get(0)));
    Files.createDirectory(fileOf(objects.get(0))); // Not even root can read this one.
    Files.delete(fileOf(objects.get(1)));
    store.put("1/1-abandoned", Payload.of(new byte[1]));

    assertThat(failureOf(SWEEP)).isNull();
    await()
        .untilAsserted(
            () ->
                assertThat(coordinator.putBack)
                    .containsExactlyInAnyOrder(objects.get(0), objects.get(1)));
    assertThat(storedFiles()).doesNotContain("1/1-abandoned");
    awaitWarning("cannot read 1 files, such as 1/9-f0");
    awaitWarning("the store had lost 2 objects");
  }

  @Test
  void roundsGoOnWhereTheLastEndedUntilEveryObjectIsRead() throws Exception {
    List<StoredObject> objects = use(400);
    for (StoredObject object : objects) {
      Files.write(fileOf(object), new byte[3]);
    }
    assertThat(failureOf(SWEEP)).isNull();
    assertThat(failureOf(SWEEP)).isNull();
    await().untilAsserted(() -> assertThat(coordinator.putBack).hasSize(400));
  }

  @Test
  void aStoreOfAnySizeIsReadThroughInAWeek() {
    int roundsInAWeek = 7 * 24 * 12;
    var segment = new StoredObject("1/1-a", 0, 512 << 20, 0);
    assertThat(Scrub.bytesPerRound(Collections.nCopies(10 * roundsInAWeek, segment)))
        .isEqualTo(10 * segment.length());
  }
}
