package dev.tidemark.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class BackupLocationTest {
  @Test
  void aMirrorOnAnotherServerIsAnotherPlace() throws IOException {
    assertThat(hashAt(1)).isEqualTo(hashAt(1)).isNotEqualTo(hashAt(2));
  }

  /** Nothing is sent there. */
  private static long hashAt(int port) throws IOException {
    try (var location =
        BackupLocation.open("s3://bucket/shop?region=r&endpoint=http://127.0.0.1:" + port)) {
      return location.hash();
    }
  }
}
