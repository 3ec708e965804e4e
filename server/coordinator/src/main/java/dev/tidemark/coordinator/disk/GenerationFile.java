package dev.tidemark.coordinator.disk;

import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A lone coordinator's count, of which the store has a copy that is never ahead. */
public record GenerationFile(Path path) {
  /** One that is missing or damaged counts as 0, and so vouches for nothing. */
  public long read() throws IOException {
    try {
      return exists() ? Format.unpack(Files.readAllBytes(path), Long.class) : 0;
    } catch (UncheckedIOException _) {
      return 0;
    }
  }

  /** An earlier release's directory has none until its store has been given a count. */
  public boolean exists() {
    return Files.exists(path);
  }

  public void write(long count) throws IOException {
    DurableFiles.replace(path, out -> out.write(Format.pack(count)));
  }
}
