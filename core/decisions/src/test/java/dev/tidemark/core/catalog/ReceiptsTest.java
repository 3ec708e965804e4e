package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReceiptsTest {
  @Test
  void pastAmpleAnEpochTakesOnlyItsShare() {
    var epoch = new Receipts.Packed(new long[3 * Receipts.AMPLE / Receipts.KEPT_EPOCHS]);
    var young = new Receipts(List.of(epoch, new Receipts.Packed(new long[0])));
    var image = new ArrayList<>(Collections.nCopies(Receipts.KEPT_EPOCHS, epoch));
    image.add(new Receipts.Packed(new long[0]));
    var old = new Receipts(image);
    int half = Receipts.AMPLE / Receipts.KEPT_EPOCHS / 2;
    young.charge("shop", 2 * half);
    young.requireRoom("shop");
    old.charge("shop", half);
    old.requireRoom("shop");
    old.charge("shop", 1);
    assertThatThrownBy(() -> old.requireRoom("shop")).hasMessageContaining("too many");
    old.startEpoch();
    old.requireRoom("shop");
  }

  @Test
  void findsWhatAMapWouldInOpenAndFinishedEpochsAndAfterASnapshot() {
    var random = new Random(1);
    var receipts = new Receipts(List.of());
    var expected = new HashMap<Long, Receipts.Receipt>();
    List<Long> edges = List.of(0L, 1L, -1L, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE - 1);
    for (int i = 0; i < 20_000; i++) {
      long key = i < edges.size() ? edges.get(i) : random.nextLong();
      expected.put(key, new Receipts.Receipt(random.nextLong(), i));
      receipts.put(key, expected.get(key));
      if (i == 5 || i == 6 || i == 9_000) {
        receipts.startEpoch();
      }
    }
    for (Receipts each : List.of(receipts, new Receipts(receipts.image()))) {
      expected.forEach((key, receipt) -> assertThat(each.find(key)).contains(receipt));
      random.longs(1_000).forEach(key -> assertThat(each.find(key)).isEmpty());
    }
  }
}
