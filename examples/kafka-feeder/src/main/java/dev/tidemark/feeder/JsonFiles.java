package dev.tidemark.feeder;

import dev.tidemark.api.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import tools.jackson.core.JacksonException;

/** Small files that a crash leaves either old or new. */
final class JsonFiles {
  private JsonFiles() {}

  static <T> T read(Path file, Class<T> type) {
    try {
      return Json.REPLIES.readValue(file, type);
    } catch (JacksonException e) {
      throw new IllegalStateException("cannot read " + file + ". If it is damaged, delete it", e);
    }
  }

  static void write(Path file, Object value) {
    Path part = file.resolveSibling(file.getFileName() + ".part");
    try (FileChannel folder = FileChannel.open(file.toAbsolutePath().getParent())) {
      Files.deleteIfExists(part);
      Files.write(part, Json.write(value), StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
      Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
      folder.force(true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
