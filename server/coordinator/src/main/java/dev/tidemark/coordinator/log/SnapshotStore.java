package dev.tidemark.coordinator.log;

import dev.tidemark.coordinator.log.files.SnapshotFile;
import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * A member's snapshot on disk. Its own are written in the background and appear whole. One from the
 * leader is written by Ratis, which swaps the whole directory and syncs nothing, so this syncs it.
 */
final class SnapshotStore implements StateMachineStorage {
  private record Draft(TermIndex at, CompletableFuture<Void> written) {}

  private final Path draftFile;
  private @Nullable RaftStorageDirectory storage;
  private @Nullable Draft draft;
  private boolean installing;
  private volatile @Nullable SingleFileSnapshotInfo latest;

  SnapshotStore(Path draftFile) {
    this.draftFile = draftFile;
  }

  @Override
  public synchronized void init(RaftStorage raftStorage) throws IOException {
    storage = raftStorage.getStorageDir();
    findLatest();
  }

  @Override
  public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
    return latest;
  }

  long latestBytes() {
    SingleFileSnapshotInfo snapshot = latest;
    return snapshot == null ? 0 : snapshot.getFile().getFileSize();
  }

  synchronized boolean isDrafting() {
    return draft != null;
  }

  /** Starts to write the state as of {@code at}, on a thread of its own. */
  synchronized CompletableFuture<Void> draft(TermIndex at, DurableFiles.Writer state) {
    CompletableFuture<Void> written = new CompletableFuture<>();
    draft = new Draft(at, written);
    Thread.ofPlatform()
        .daemon()
        .name("snapshot")
        .start(
            () -> {
              try {
                DurableFiles.write(draftFile, state);
                written.complete(null);
              } catch (IOException | RuntimeException e) {
                written.completeExceptionally(e);
              }
            });
    return written;
  }

  /** Makes the draft the latest snapshot, if it is written and none is newer. */
  synchronized Optional<TermIndex> publish() throws IOException {
    if (draft == null || !draft.written().isDone() || installing) {
      return Optional.empty();
    }
    Draft done = draft;
    draft = null;
    TermIndex at = done.at();
    SingleFileSnapshotInfo previous = latest;
    if (done.written().isCompletedExceptionally()
        || (previous != null && previous.getIndex() > at.getIndex())) {
      return Optional.empty();
    }
    String name = SimpleStateMachineStorage.getSnapshotFileName(at.getTerm(), at.getIndex());
    Path file = directory().resolve(name);
    DurableFiles.move(draftFile, file);
    findLatest();
    for (Path other : files()) {
      if (!other.equals(file)) {
        Files.delete(other); // A transfer that has it open can still finish.
      }
    }
    return Optional.of(at);
  }

  /** Waits until no draft is being written, so that the directory can be given up. */
  synchronized void awaitDraft() {
    if (draft != null) {
      draft.written().exceptionally(_ -> null).join();
    }
  }

  /** Deletes what is left of transfers that broke off. */
  void clearArrivals() throws IOException {
    FileUtils.deleteFully(storage().getTmpDir());
  }

  /** Whether so many more bytes can be written where snapshots arrive. */
  boolean takesArrivalOf(int bytes) {
    try {
      Path trial = Files.createDirectories(storage().getTmpDir().toPath()).resolve("trial");
      DurableFiles.replace(trial, out -> out.write(new byte[bytes]));
      Files.delete(trial);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Checks a snapshot from the leader before Ratis is given its last chunk, and swaps it in. */
  void verifyArrival(SnapshotChunkProto last) throws IOException {
    for (FileChunkProto chunk : last.getFileChunksList()) {
      Path earlier =
          storage()
              .getTmpDir()
              .toPath()
              .resolve("snapshot-" + last.getRequestId())
              .resolve(Path.of(chunk.getFilename()).getFileName());
      InputStream head =
          chunk.getOffset() == 0 ? InputStream.nullInputStream() : Files.newInputStream(earlier);
      if (!SnapshotFile.isSound(new SequenceInputStream(head, chunk.getData().newInput()))) {
        throw new IOException("the snapshot arrived damaged");
      }
    }
  }

  /** The leader's snapshot has arrived, and Ratis is about to move it into place. */
  synchronized void beforeInstall() throws IOException {
    installing = true;
    DurableFiles.syncAll(storage().getTmpDir().toPath());
  }

  synchronized void afterInstall() throws IOException {
    DurableFiles.sync(storage().getRoot().toPath());
    findLatest();
    installing = false;
  }

  private void findLatest() throws IOException {
    latest =
        files().stream()
            .filter(f -> SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(name(f)).matches())
            .map(
                file ->
                    new SingleFileSnapshotInfo(
                        new FileInfo(file, null),
                        SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile())))
            .max(Comparator.comparingLong(SingleFileSnapshotInfo::getIndex))
            .orElse(null);
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(Files.createDirectories(directory()))) {
      return files.toList();
    }
  }

  private static String name(Path file) {
    return file.toFile().getName();
  }

  private Path directory() {
    return storage().getStateMachineDir().toPath();
  }

  private RaftStorageDirectory storage() {
    return Objects.requireNonNull(storage);
  }

  @Override
  public void format() {}

  /** Does nothing, as {@link #publish} keeps only the latest. */
  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}
}
