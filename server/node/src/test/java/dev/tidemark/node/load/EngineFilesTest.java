package dev.tidemark.node.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class EngineFilesTest {
  @TempDir Path dir;

  /** No {@code /dev/shm} has room for the second budget. */
  @ParameterizedTest
  @ValueSource(longs = {1 << 20, Long.MAX_VALUE})
  void anotherProcessReadsACopyWhateverBecomesOfTheDisk(long budget) throws Exception {
    Path file = Files.writeString(dir.resolve("rows"), "right");
    try (EngineFiles files = EngineFiles.forBudget(budget);
        EngineFiles.Copy copy = files.copyOf(file)) {
      Files.writeString(file, "wrong");

      Process reader = new ProcessBuilder("cat", copy.path().toString()).start();
      assertThat(reader.getInputStream()).hasContent("right");
      assertThat(reader.waitFor()).isZero();
    }
  }

  @Test
  void nobodyCanChangeASealedCopy() throws IOException {
    Path file = Files.writeString(dir.resolve("rows"), "right");
    try (EngineFiles.Copy copy = EngineFiles.sealedCopyOf(file)) {
      assertThatIOException()
          .isThrownBy(() -> Files.writeString(copy.path(), "wrong", StandardOpenOption.WRITE));
      assertThatIOException().isThrownBy(() -> Files.writeString(copy.path(), ""));
      assertThat(copy.path()).hasContent("right");
    }
  }

  @Test
  void aCopyInSharedMemoryHasAnOrdinaryPathUntilItIsClosed() throws IOException {
    Path root = Files.createDirectory(dir.resolve("shm")).toRealPath();
    try (var files = new SharedMemoryFiles(root)) {
      EngineFiles.Copy copy = files.copyOf(Files.writeString(dir.resolve("rows"), "right"));
      assertThat(copy.path().toRealPath()).isEqualTo(copy.path());
      copy.close();
      assertThat(copy.path()).doesNotExist();
    }
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void aNodeDeletesWhatAKilledOneLeftAndNothingElse() throws IOException {
    Path root = Files.createDirectory(dir.resolve("shm"));
    Path left = Files.createDirectory(root.resolve("tidemark-engine-1"));
    Files.createFile(left.resolve("1"));
    Path outside = Files.createDirectory(dir.resolve("outside"));
    Path file = Files.writeString(outside.resolve("rows"), "right");
    Files.createSymbolicLink(root.resolve("tidemark-engine-2"), outside);

    try (var running = new SharedMemoryFiles(root);
        EngineFiles.Copy copy = running.copyOf(file);
        var _ = new SharedMemoryFiles(root)) {
      assertThat(left).doesNotExist();
      assertThat(copy.path()).exists();
      assertThat(file).exists();
    }
  }
}
