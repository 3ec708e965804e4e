package dev.tidemark.engine.flat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SpillOutput;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OffsetsTest {
  private static final long[] CENTRES = {-1, 0, 255, 70_000, 1L << 31, 1L << 50, Long.MAX_VALUE};

  private final Random dice = new Random(1);

  @Test
  void anyNumbersAreReadAsTheyWereWritten() {
    for (int round = 0; round < 2_000; round++) {
      var numbers = new long[1 + dice.nextInt(1 << dice.nextInt(10))];
      long usual = centre();
      long spread = 1L << (dice.nextInt(40) * dice.nextInt(2));
      double far = dice.nextDouble() * dice.nextInt(2);
      Arrays.setAll(
          numbers, _ -> (dice.nextDouble() < far ? centre() : usual) ^ dice.nextLong(spread));
      if (round % 50 == 0) {
        Arrays.setAll(numbers, at -> at);
      }

      SpillOutput out = Scratch.HEAP.newOutput();
      Offsets.write(out, numbers);
      ByteBuffer bytes = out.finish().order(ByteOrder.LITTLE_ENDIAN);
      Offsets read = Offsets.read(bytes, 0);

      assertThat(IntStream.range(0, numbers.length).mapToLong(read::get).toArray())
          .isEqualTo(numbers);
      assertThat(read.end(numbers.length)).isEqualTo(bytes.remaining());
    }
  }

  private long centre() {
    return CENTRES[dice.nextInt(CENTRES.length)];
  }
}
