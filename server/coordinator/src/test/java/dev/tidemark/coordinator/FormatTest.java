package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.disk.Format;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormatTest {
  record Mixed(String before, List<long[]> receipts, String after) {}

  @Test
  void whatARecordHasGainedSinceFormat4IsEmpty() {
    record Then(long a) {}
    record Now(
        long a, long b, List<String> list, Map<String, Long> map, @Nullable List<String> maybe) {}
    assertThat(Format.decode(EarlierFormat.encode(4, new Then(1)), Now.class))
        .isEqualTo(new Now(1, 0, List.of(), Map.of(), null));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 99, 102, 9_999, 10_002, 65_535, 900_000})
  void receiptsOfAnyNumberAreStoredWholeAndWhatSurroundsThemIsCompressed(int hashes)
      throws IOException {
    var random = new Random(hashes);
    var epochs =
        List.of(
            random.longs(hashes).toArray(),
            random.longs(3).toArray(),
            random.longs(hashes).toArray());
    var value = new Mixed("oak ".repeat(250_000), epochs, "elm ".repeat(250_000));

    byte[] packed = Format.pack(value);

    assertThat(Format.unpack(packed, Mixed.class))
        .usingRecursiveComparison()
        .withEqualsForType(Arrays::equals, long[].class)
        .isEqualTo(value);
    assertThat(packed.length).isLessThan(19 * hashes + 100_000);
    byte[] plain = new GZIPInputStream(new ByteArrayInputStream(packed)).readAllBytes();
    assertThat(plain).isEqualTo(Format.encode(value));
  }
}
