package dev.tidemark.local;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The {@code cluster.json} that a ready cluster leaves in its directory.
 *
 * @param url the first query node's
 */
public record ClusterFile(String url, List<Entry> processes) {
  public static final String NAME = "cluster.json";

  /**
   * One process.
   *
   * @param command starts it again, from any directory
   */
  public record Entry(
      Role role, String id, long pid, String url, String dir, List<String> command) {
    /** The process, unless it has gone. Another may have its id by now. */
    public Optional<ProcessHandle> running() {
      return ProcessHandle.of(pid).filter(process -> Commands.runsIn(process, Path.of(dir)));
    }
  }

  public static ClusterFile read(Path clusterDir) {
    return JsonFiles.read(clusterDir.resolve(NAME), ClusterFile.class);
  }
}
