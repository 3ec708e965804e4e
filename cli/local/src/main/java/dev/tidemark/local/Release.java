package dev.tidemark.local;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Another build of Tidemark, whose servers a local cluster can run in place of this one's.
 *
 * @param lib the folder of its jars
 * @param jvmOptions the folder of its JVM flags for each role
 */
public record Release(Path lib, Path jvmOptions) {
  /** The one that a {@code tidemark} script runs. A checkout is built first if need be. */
  public static Release of(Path launcher) {
    try {
      Path script = launcher.toRealPath();
      Process asked =
          new ProcessBuilder(script.toString(), "--lib-dir")
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      String lib =
          new String(asked.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
      if (asked.onExit().join().exitValue() != 0 || lib.isEmpty()) {
        throw new LocalClusterException(launcher + " did not say where its jars are");
      }
      return new Release(Path.of(lib), script.resolveSibling("deploy").resolve("jvm"));
    } catch (IOException e) {
      throw new LocalClusterException("cannot run the launcher " + launcher + ": " + e);
    }
  }

  List<Path> jars() throws IOException {
    try (Stream<Path> files = Files.list(lib)) {
      return files.filter(file -> file.toString().endsWith(".jar")).sorted().toList();
    }
  }
}
