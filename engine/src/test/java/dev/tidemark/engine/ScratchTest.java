package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A scratch file has no name, so it is damaged through this process's own descriptor of it. */
@EnabledOnOs(OS.LINUX)
class ScratchTest {
  @Test
  void aFileThatTheDiskHasChangedFailsTheBuild(@TempDir Path dir) throws IOException {
    Path file = dir.toRealPath().resolve("spill");
    try (var scratch = new Scratch(() -> file, 1_000)) {
      SpillOutput out = scratch.newOutput();
      out.writeBytes(new byte[500_000]);
      out.overwriteStart(new byte[] {1, 2, 3});
      assertThat(out.read().get(2)).isEqualTo((byte) 3);
      scratch.requireIntact();

      Files.write(descriptorOf(file), new byte[] {9}, StandardOpenOption.WRITE);

      assertThatThrownBy(scratch::requireIntact).hasMessageContaining("went bad");
      assertThatThrownBy(() -> Scratch.HEAP.newOutput().take(out)).hasMessageContaining("went bad");
    }
  }

  private static Path descriptorOf(Path file) throws IOException {
    try (Stream<Path> all = Files.list(Path.of("/proc/self/fd"))) {
      return all.filter(each -> leadsTo(each, file)).findFirst().orElseThrow();
    }
  }

  private static boolean leadsTo(Path descriptor, Path file) {
    try {
      return Files.readSymbolicLink(descriptor).toString().startsWith(file.toString());
    } catch (IOException closedMeanwhile) {
      return false;
    }
  }
}
