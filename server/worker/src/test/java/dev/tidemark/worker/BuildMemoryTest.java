package dev.tidemark.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BuildMemoryTest {
  private static byte[] lines(String value) {
    return "{\"id\":\"a\",\"f\":\"%s\"}\n".formatted(value).repeat(1_000).getBytes(UTF_8);
  }

  @Test
  void aBodyWeighsItsLengthOrItsCellsOrItsWordsWhicheverIsMost() {
    assertThat(BuildMemory.weigh(lines("oak"), 8)).isEqualTo(lines("oak").length);
    assertThat(BuildMemory.weigh(lines("oak"), 128)).isEqualTo(256_000);
    assertThat(BuildMemory.weigh(lines("0f3a9c ".repeat(100)), 8)).isEqualTo(1_600_000);
  }
}
