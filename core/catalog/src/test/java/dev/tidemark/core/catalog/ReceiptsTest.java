package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiptsTest {
  private static final List<Long> EDGES = List.of(0L, 1L, -1L, Long.MIN_VALUE, Long.MAX_VALUE);

  private record Put(Receipt receipt, int epoch) {}

  private final Random random = new Random(1);

  /** Two buckets get all of these, so that few fill their buffers many times. */
  private long crowdedKey() {
    return (random.nextLong() << ReceiptBucket.NUMBER_BITS) - random.nextInt(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 26, 64})
  void findsWhatAMapWouldUntilItExpiresAndAcrossSnapshots(int changeBits) {
    var receipts = new Receipts(Receipts.Image.EMPTY);
    var expected = new HashMap<Long, Put>();
    var keys = new ArrayList<>(EDGES);
    for (int epoch = 0; epoch < 3 * Receipts.KEPT_EPOCHS; epoch++) {
      for (int left = epoch > 35 ? 0 : 1 << random.nextInt(12); left > 0; left--) {
        long key = random.nextInt(5) == 0 ? keys.get(random.nextInt(keys.size())) : crowdedKey();
        var receipt = new Receipt(key, random.nextLong(), random.nextLong() >> -changeBits);
        keys.add(key);
        expected.put(key, new Put(receipt, epoch));
        receipts.put(receipt);
      }
      if (random.nextBoolean()) {
        receipts = new Receipts(receipts.image());
      }
      assertHas(receipts, expected, epoch);
      receipts.startEpoch();
    }
    assertThat(receipts.image()).isEqualTo(Receipts.Image.EMPTY);
    assertThat(receipts.size()).isZero();
  }

  private void assertHas(Receipts receipts, Map<Long, Put> expected, int epoch) {
    expected.forEach(
        (key, put) ->
            assertThat(receipts.find(key).orElse(null))
                .isEqualTo(epoch - put.epoch() <= Receipts.KEPT_EPOCHS ? put.receipt() : null));
    for (long bits : new Random(-1).longs(1_000).toArray()) {
      long neverPut = (bits << ReceiptBucket.NUMBER_BITS) - (bits & 1);
      assertThat(receipts.find(neverPut)).isEmpty();
    }
  }

  @Test
  void aSnapshotStaysAsItWasAndABackupLeavesOutJustWhatItNames() {
    var receipts = new Receipts(Receipts.Image.EMPTY);
    var early = new ArrayList<Receipt>();
    for (int change = 0; change < 2_000; change++) {
      early.add(new Receipt(crowdedKey(), change % 3, change));
      receipts.put(early.getLast());
    }
    Receipts.Image image = receipts.image();
    receipts.startEpoch();
    early.forEach(each -> receipts.put(new Receipt(each.key(), 9, 9)));

    assertThat(image.inTable()).hasSameElementsAs(early);
    var restored = new Receipts(image.without(each -> each.digest() == 1));
    for (Receipt each : early) {
      assertThat(restored.find(each.key()).isPresent()).isEqualTo(each.digest() != 1);
    }
  }

  @Test
  void aLeadersTwoCatalogsHaveEachReceiptOnceInUnderSeventeenBytes() {
    var planned = new Receipts(Receipts.Image.EMPTY);
    var committed = new Receipts(Receipts.Image.EMPTY);
    for (int i = 0; i < 3_000; i++) {
      var receipt = new Receipt(crowdedKey(), random.nextLong(), random.nextInt(1_000_000_000));
      planned.put(receipt);
      committed.put(receipt);
    }

    ReceiptRun run = planned.image().table().getFirst().runs().getFirst();
    assertThat(committed.image().table().getFirst().runs().getFirst()).isSameAs(run);
    assertThat(Long.BYTES * run.bits().length).isLessThan(17 * run.count());
  }
}
