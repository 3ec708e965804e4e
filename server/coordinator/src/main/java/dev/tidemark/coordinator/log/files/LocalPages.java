package dev.tidemark.coordinator.log.files;

import dev.tidemark.coordinator.pages.PageFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The page files in a folder with a snapshot. A name ends in its file's length and checksum, so one
 * that arrives before its snapshot can be checked.
 */
public record LocalPages(Path folder) {
  private static final Pattern NAME =
      Pattern.compile("pages-[0-9a-f-]{36}\\.([0-9]{1,9})\\.([0-9a-f]{8})");

  public static PageFile newFile(byte[] bytes) {
    int crc = PageFile.of("", bytes).crc32c();
    String name =
        "pages-" + UUID.randomUUID() + "." + bytes.length + "." + HexFormat.of().toHexDigits(crc);
    return new PageFile(name, bytes.length, crc);
  }

  public static Optional<PageFile> named(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches()
        ? Optional.of(
            new PageFile(
                name, Integer.parseInt(parts.group(1)), HexFormat.fromHexDigits(parts.group(2))))
        : Optional.empty();
  }

  public Path pathOf(PageFile file) {
    return folder.resolve(file.name());
  }

  /** Whether it has the file at its length, and if {@code thorough}, with its checksum. */
  public boolean holds(PageFile file, boolean thorough) throws IOException {
    try {
      return Files.size(pathOf(file)) == file.length()
          && (!thorough || file.matches(Files.readAllBytes(pathOf(file))));
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  public byte[] read(PageFile file) throws IOException {
    byte[] bytes = Files.readAllBytes(pathOf(file));
    if (!file.matches(bytes)) {
      throw new IOException(pathOf(file) + " fails its checksum");
    }
    return bytes;
  }
}
