package dev.tidemark.bench.coordinators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bench.coordinators.SavedWrites.Held;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SavedWritesTest {
  private static final ShardSet EVEN = ShardSet.of(0);
  private static final ShardSet ODD = ShardSet.of(1);

  private final SavedWrites writes = new SavedWrites("shop", 2, 2);

  SavedWritesTest() {
    LongStream.of(2, 1, 4, 3, 6).forEach(it -> writes.acknowledged(it, List.of(linesOf(it))));
  }

  private static ShardLines linesOf(long change) {
    return new ShardLines((int) (change % 2), new byte[] {(byte) change}, 1, 0, 0, 0);
  }

  private static Held held(String node, ShardSet shards, long... changes) {
    ShardSum sum =
        LongStream.of(changes)
            .mapToObj(it -> ShardSum.of(it, linesOf(it)))
            .reduce(ShardSum.NONE, ShardSum::plus);
    return new Held(node, shards, sum);
  }

  @Test
  void acceptsEveryPrefixOfACopysShards() {
    writes.wasHeld(held("a", EVEN, 2, 4));
    writes.wasHeld(held("a", EVEN));
    writes.wasHeld(held("b", ShardSet.all(2), 1, 2, 3));
    assertThat(writes.faults()).isEmpty();
  }

  @Test
  void findsAWriteThatWasSkippedRepeatedChangedOrNeverSaved() {
    writes.wasHeld(held("skips", EVEN, 2, 6));
    writes.wasHeld(held("repeats", EVEN, 2, 2, 4));
    writes.wasHeld(new Held("changes", EVEN, ShardSum.of(2, linesOf(4))));
    writes.wasHeld(held("invents", ODD, 1, 3, 5));
    assertThat(writes.faults().stream().map(it -> it.substring(0, it.indexOf(' '))))
        .containsExactlyInAnyOrder("skips", "repeats", "changes", "invents");
  }

  @Test
  void findsANumberThatWasGivenTwice() {
    writes.acknowledged(4, List.of(linesOf(2)));
    assertThat(writes.faults()).containsExactly("two writes of shop are change 4");
  }

  @Test
  void wantsAllWritesInEnoughCopiesAtTheEnd() {
    Held whole = held("a", ShardSet.all(2), 1, 2, 3, 4, 6);
    Held odd = held("b", ODD, 1, 3);
    assertThat(writes.areAllIn(List.of(whole, odd, held("c", EVEN, 2, 4, 6)))).isTrue();
    assertThat(writes.areAllIn(List.of(whole, odd, held("c", EVEN, 2, 4)))).isFalse();
    assertThat(writes.areAllIn(List.of(whole, odd, held("a", EVEN, 2, 4, 6)))).isFalse();
  }
}
