package dev.tidemark.node.load;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class SpentPagesTest {
  @Test
  void aCopiedFileLeavesThePageCache(@TempDir Path dir) throws IOException {
    assumeThat(Files.getFileStore(dir).type()).isNotIn("tmpfs", "zfs");
    Path file = Files.write(dir.resolve("rows"), new byte[1 << 20], CREATE, WRITE, SYNC);
    var pages = new SpentPages();
    pages.add(dir.resolve("deleted"));
    pages.add(file);

    pages.advance(SpentPages.AFTER_MS);

    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(file)) {
      assertThat(channel.map(FileChannel.MapMode.READ_ONLY, 0, 1 << 20, arena).isLoaded())
          .isFalse();
    }
  }
}
