package dev.tidemark.worker;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The machine's volumes, by two tables in the format of {@code fstab(5)}. A bare mount point looks
 * like any empty directory, and only these tell them apart.
 */
record Mounts(Path declared, Path mounted) {
  static final Mounts OF_SYSTEM = new Mounts(Path.of("/etc/fstab"), Path.of("/proc/self/mounts"));

  private static final Pattern OCTAL = Pattern.compile("\\\\([0-7]{3})");

  /** The mount point at or above a directory whose volume is missing, if the system says so. */
  Optional<Path> missingAbove(Path directory) throws IOException {
    if (!Files.isReadable(declared) || !Files.isReadable(mounted)) {
      return Optional.empty();
    }
    Path real = directory.toRealPath();
    List<String> present = pointsIn(mounted);
    for (String written : pointsIn(declared)) {
      // The kernel's table has no links, and inside a chroot no root.
      Path point = Files.exists(Path.of(written)) ? Path.of(written).toRealPath() : null;
      if (point != null
          && point.getNameCount() > 0
          && real.startsWith(point)
          && !present.contains(point.toString())) {
        return Optional.of(point);
      }
    }
    return Optional.empty();
  }

  private static List<String> pointsIn(Path table) throws IOException {
    return new String(Files.readAllBytes(table), StandardCharsets.UTF_8)
        .lines()
        .map(line -> line.strip().split("[ \t]+", -1))
        .filter(fields -> fields.length > 1 && !fields[0].startsWith("#"))
        .map(fields -> unescaped(fields[1]))
        .filter(point -> point.startsWith("/"))
        .toList();
  }

  private static String unescaped(String field) {
    return OCTAL
        .matcher(field)
        .replaceAll(
            code ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 8))));
  }
}
