package dev.tidemark.feeder;

import dev.tidemark.api.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;

/**
 * Spares a restart from reading a whole partition again. It says that a collection which has
 * reached its position here needs no record below {@code offset}. That stays true whatever happens
 * later, so an old bookmark is as safe as a new one, or as none.
 *
 * @param firsts the offset of each collection's first record
 */
record Bookmark(long offset, Map<String, Long> positions, Map<String, Long> firsts) {
  static Bookmark read(Path file) {
    return Files.exists(file)
        ? Json.REPLIES.readValue(file, Bookmark.class)
        : new Bookmark(0, Map.of(), Map.of());
  }

  void write(Path file) {
    Path part = file.resolveSibling(file.getFileName() + ".part");
    try {
      Files.deleteIfExists(part);
      Files.write(part, Json.write(this), StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
      Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
