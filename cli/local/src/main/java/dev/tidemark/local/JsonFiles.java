package dev.tidemark.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The small JSON files in a cluster's directory. A reader never sees half of one. */
final class JsonFiles {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  private JsonFiles() {}

  static <T> T read(Path file, Class<T> type) {
    return read(file, type, MAPPER.reader());
  }

  /** For a file that a person wrote, in which an unknown key is a mistake. */
  static <T> T readStrictly(Path file, Class<T> type) {
    return read(file, type, MAPPER.reader(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES));
  }

  private static <T> T read(Path file, Class<T> type, ObjectReader reader) {
    try {
      return reader.forType(type).readValue(file);
    } catch (JacksonException e) {
      throw new LocalClusterException("cannot read " + file + ": " + e.getOriginalMessage(), e);
    }
  }

  static void write(Path file, Object value) {
    Path draft = file.resolveSibling("." + file.getFileName());
    try {
      Files.deleteIfExists(draft);
      Files.writeString(
          draft,
          MAPPER.writeValueAsString(value) + "\n",
          StandardOpenOption.CREATE_NEW,
          StandardOpenOption.SYNC);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
