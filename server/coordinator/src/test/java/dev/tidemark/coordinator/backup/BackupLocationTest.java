package dev.tidemark.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupLocationTest {
  @Test
  void aMirrorOnAnotherServerIsAnotherPlace() throws IOException {
    assertThat(hashAt(1)).isEqualTo(hashAt(1)).isNotEqualTo(hashAt(2));
  }

  @Test
  void soIsTheSamePathOnAnotherMachine(@TempDir Path dir) throws IOException {
    Path path = Files.createDirectory(dir.resolve("backup"));
    long first = BackupLocation.of(path).identity();
    assertThat(BackupLocation.of(path).identity()).isEqualTo(first);

    Files.move(path, dir.resolve("on the first machine"));
    Files.createDirectory(path);

    assertThat(BackupLocation.of(path).identity()).isNotEqualTo(first);
  }

  /** Nothing is sent there. */
  private static long hashAt(int port) throws IOException {
    try (var location =
        BackupLocation.open("s3://bucket/shop?region=r&endpoint=http://127.0.0.1:" + port)) {
      return location.hash();
    }
  }
}
