package dev.tidemark.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A local file that is deleted when it is closed. */
public record TemporaryFile(Path path) implements Closeable {
  public TemporaryFile() throws IOException {
    this(Files.createTempFile("tidemark-", null));
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(path);
  }
}
