package dev.tidemark.engine.flat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.engine.Scratch;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeMaskTest {
  @ParameterizedTest
  @ValueSource(ints = {0xFF, 0xFFFF, Integer.MAX_VALUE})
  void marksExactlyTheRangeAtEveryEdgeOfALane(int most) {
    int[] edges = {0, 1, 2, most / 3, most / 2 - 1, most / 2, most / 2 + 1, most - 1, most};
    int[] values =
        new SplittableRandom(most).ints(5_003, 0, edges.length).map(at -> edges[at]).toArray();
    var out = Scratch.HEAP.newOutput();
    out.writeBytes(new byte[5]);
    Numbers.write(out, values, Numbers.widthOf(most));
    var bytes = out.finish();
    var numbers = new Numbers(bytes, 5, Numbers.widthOf(most));

    for (int lowest : edges) {
      for (int highest : edges) {
        FixedBitSet mask = RangeMask.of(numbers, values.length, lowest, highest);
        assertThat(IntStream.range(0, values.length))
            .allMatch(at -> mask.get(at) == (values[at] >= lowest && values[at] <= highest));
      }
    }
  }
}
