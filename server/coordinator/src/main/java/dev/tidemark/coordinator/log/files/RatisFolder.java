package dev.tidemark.coordinator.log.files;

import dev.tidemark.coordinator.pages.PageFile;
import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.jspecify.annotations.Nullable;

/**
 * The folder of Ratis's one group. {@code current} has the log files, the vote and a copy of the
 * list of seats. {@code sm} has the snapshot and its page files. One from the leader arrives in
 * {@code tmp}, and the old {@code sm} is called {@code sm.tmp...} while they are swapped.
 */
public final class RatisFolder {
  private final Path root;
  private final Path current;
  private final Path snapshots;
  private final Path vote;

  /** The log file that was open when the names were last synced, and its inode. */
  private @Nullable Path open;

  private @Nullable Object openKey;

  public RatisFolder(Path root) {
    this.root = root;
    current = root.resolve(RaftStorageDirectory.CURRENT_DIR_NAME);
    snapshots = root.resolve(RaftStorageDirectory.STATE_MACHINE_DIR_NAME);
    vote = current.resolve("raft-meta");
  }

  List<LogFile> logFiles() throws IOException {
    return list(current).stream().flatMap(path -> LogFile.named(path).stream()).toList();
  }

  List<SnapshotFile> snapshots() throws IOException {
    var found = new ArrayList<SnapshotFile>();
    for (Path folder : list(root)) {
      if (folder.toFile().getName().startsWith(RaftStorageDirectory.STATE_MACHINE_DIR_NAME)) {
        list(folder).forEach(path -> SnapshotFile.named(path).ifPresent(found::add));
      }
    }
    return found;
  }

  /** Returns its files. Page files are copied, so that a crash leaves it whole where it was. */
  List<Path> putInPlace(SnapshotFile snapshot) throws IOException {
    var files = new ArrayList<Path>();
    Path place = Files.createDirectories(snapshots).resolve(snapshot.path().getFileName());
    for (PageFile pages : snapshot.pageFiles()) {
      Path from = snapshot.path().resolveSibling(pages.name());
      files.add(place.resolveSibling(pages.name()));
      if (!from.equals(files.getLast())) {
        DurableFiles.replace(files.getLast(), out -> Files.copy(from, out));
      }
    }
    DurableFiles.move(snapshot.path(), place);
    files.add(place);
    return files;
  }

  /**
   * All but the vote. That includes the list of seats, which has no checksum and which Ratis is
   * given at every start.
   */
  List<Path> contents() throws IOException {
    return Stream.of(list(current), list(snapshots), list(root))
        .flatMap(List::stream)
        .filter(path -> !List.of(current, snapshots, vote).contains(path))
        .toList();
  }

  /**
   * Without this file Ratis would refuse the log, or delete the snapshot. A vote that is forgotten
   * does no harm, as the gate allows none in any term that has begun.
   */
  void raiseTermTo(long term) throws IOException {
    if (savedTerm() < term) {
      var saved = new Properties();
      saved.setProperty("term", Long.toString(term));
      saved.setProperty("votedFor", "");
      Files.createDirectories(current);
      DurableFiles.replace(vote, out -> saved.store(out, null));
    }
  }

  private long savedTerm() throws IOException {
    var saved = new Properties();
    try (InputStream in = Files.newInputStream(vote)) {
      saved.load(in);
      return saved.containsKey("votedFor") ? Long.parseLong(saved.getProperty("term")) : -1;
    } catch (NoSuchFileException | IllegalArgumentException _) {
      return -1;
    }
  }

  void sync() throws IOException {
    DurableFiles.syncAll(root);
  }

  /**
   * Ratis syncs a new log file but not its name, so a power cut could take the whole file. For the
   * thread that writes the log, before each sync.
   */
  public void syncNewNames() throws IOException {
    if (open != null && Files.exists(open) && Objects.equals(openKey, keyOf(open))) {
      return;
    }
    DurableFiles.sync(current);
    for (LogFile file : logFiles()) {
      if (file.last().isEmpty()) {
        open = file.path();
        openKey = keyOf(open);
      }
    }
  }

  private static @Nullable Object keyOf(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }
}
