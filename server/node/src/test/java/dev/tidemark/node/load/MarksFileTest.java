package dev.tidemark.node.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.engine.HeapAllowance;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarksFileTest {
  @Test
  void marksThatWereDamagedOnTheDiskAreNeverUsed(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("marks");
    BitSet dead = BitSet.valueOf(new byte[] {1, 2});
    MarksFile marks = MarksFile.write(file, Map.of(7L, dead));
    assertThat(marks.read(7, HeapAllowance.unlimited())).isEqualTo(dead);

    Files.write(file, new byte[] {0, 2});
    assertThatThrownBy(() -> marks.read(7, HeapAllowance.unlimited()))
        .isInstanceOf(UncheckedIOException.class);
  }
}
