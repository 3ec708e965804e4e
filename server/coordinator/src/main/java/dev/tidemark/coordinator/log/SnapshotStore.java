package dev.tidemark.coordinator.log;

import dev.tidemark.coordinator.disk.DataDirectory;
import dev.tidemark.coordinator.log.files.LocalPages;
import dev.tidemark.coordinator.log.files.SnapshotFile;
import dev.tidemark.coordinator.pages.PageFile;
import dev.tidemark.coordinator.pages.PageIndex;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * A member's snapshot on disk, with the page files that it names. Its own are written in the
 * background and appear whole. One from the leader is written by Ratis, which swaps the whole
 * directory and syncs nothing, so this syncs it.
 */
final class SnapshotStore implements StateMachineStorage {
  /** A snapshot in place. Its own file is the last of {@code info}'s, and so arrives last. */
  record Stored(SnapshotInfo info, PageIndex pages) {
    Path file() {
      return info.getFiles().getLast().getPath();
    }

    long bytes() {
      return info.getFiles().getLast().getFileSize();
    }
  }

  private record Draft(TermIndex at, SnapshotDraft files, CompletableFuture<Void> written) {}

  private final DataDirectory home;
  private final Runnable foundDamage;
  private @Nullable RaftStorageDirectory storage;
  private @Nullable Draft draft;
  private boolean installing;
  private volatile @Nullable Stored latest;

  /** Those that are being sent, whose files stay. */
  private final List<Stored> lent = new ArrayList<>();

  private CompletableFuture<Void> deleted = CompletableFuture.completedFuture(null);

  /** {@code foundDamage} is run when a new snapshot has replaced a bad page file. */
  SnapshotStore(DataDirectory home, Runnable foundDamage) {
    this.home = home;
    this.foundDamage = foundDamage;
  }

  @Override
  public synchronized void init(RaftStorage raftStorage) throws IOException {
    storage = raftStorage.getStorageDir();
    findLatest();
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latest().map(Stored::info).orElse(null);
  }

  Optional<Stored> latest() {
    return Optional.ofNullable(latest);
  }

  /** The latest snapshot, whose files stay until it is {@link #returned}. There must be one. */
  synchronized Stored lend() {
    lent.add(latest().orElseThrow());
    return lent.getLast();
  }

  @SuppressWarnings("ReferenceEquality") // Comparing two would read their indexes.
  synchronized void returned(Stored snapshot) throws IOException {
    lent.remove(snapshot);
    if (snapshot != latest && !installing) {
      deleteUnused();
    }
  }

  synchronized boolean isDrafting() {
    return draft != null;
  }

  /**
   * Starts to write the state as of {@code at}, on a thread of its own.
   *
   * @param thorough whether to check every page file that it takes over
   */
  synchronized CompletableFuture<Void> draft(
      TermIndex at,
      SnapshotFile.Preface preface,
      Supplier<ReplicatedState.Captured> state,
      boolean thorough) {
    CompletableFuture<Void> written = new CompletableFuture<>();
    var files = new SnapshotDraft(home, pagesInPlace());
    PageIndex last = latest().map(Stored::pages).orElse(PageIndex.EMPTY);
    draft = new Draft(at, files, written);
    Thread.ofPlatform()
        .daemon()
        .name("snapshot")
        .start(
            () -> {
              try {
                files.write(preface, state.get(), last, thorough);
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
    SnapshotInfo previous = getLatestSnapshot();
    if (done.written().isCompletedExceptionally()
        || (previous != null && previous.getIndex() > at.getIndex())) {
      return Optional.empty();
    }
    String name = SimpleStateMachineStorage.getSnapshotFileName(at.getTerm(), at.getIndex());
    Path file = Files.createDirectories(directory()).resolve(name);
    done.files().moveTo(file);
    latest = stored(file, done.files().index());
    if (done.files().foundDamage()) {
      foundDamage.run();
    }
    deleteUnused();
    return Optional.of(at);
  }

  /** Page files may be many and take long, so another thread deletes them. */
  private void deleteUnused() throws IOException {
    var unused = new HashSet<>(files());
    Stream.concat(latest().stream(), lent.stream())
        .flatMap(each -> each.info().getFiles().stream())
        .forEach(used -> unused.remove(used.getPath()));
    var pages = new ArrayList<Path>();
    for (Path file : unused) {
      if (LocalPages.named(name(file)).isPresent()) {
        pages.add(file);
      } else {
        Files.delete(file);
      }
    }
    if (!pages.isEmpty()) {
      deleted =
          deleted.thenRunAsync(
              () -> pages.forEach(file -> FileUtils.deleteFileQuietly(file.toFile())),
              Thread.ofPlatform().daemon().name("snapshot")::start);
    }
  }

  /** Waits until nothing is being written or deleted, so that the directory can be given up. */
  synchronized void awaitRest() {
    if (draft != null) {
      draft.written().exceptionally(_ -> null).join();
    }
    deleted.join();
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

  /**
   * Checks and syncs the page file that a chunk has completed, if it has. The last chunk would
   * otherwise wait for a gigabyte, and time out at every attempt.
   */
  void keepArrivedPages(SnapshotChunkProto part) throws IOException {
    LocalPages arrived = arrivalsOf(part);
    for (FileChunkProto chunk : part.getFileChunksList()) {
      Optional<PageFile> file = LocalPages.named(name(Path.of(chunk.getFilename())));
      if (chunk.getDone() && file.isPresent()) {
        Path path = arrived.pathOf(file.get());
        if (!arrived.holds(file.get(), true)) {
          Files.deleteIfExists(path);
          throw new IOException("a page file arrived damaged");
        }
        home.shutOutBelow(FeatureLevels.THIRD);
        Files.deleteIfExists(MD5FileUtil.getDigestFileForFile(path.toFile()).toPath());
        DurableFiles.sync(path);
      }
    }
  }

  /** Checks a snapshot from the leader before Ratis is given its last chunk, and swaps it in. */
  void verifyArrival(SnapshotChunkProto last) throws IOException {
    LocalPages arrived = arrivalsOf(last);
    for (FileChunkProto chunk : last.getFileChunksList()) {
      if (!SnapshotFile.isSound(endingWith(chunk, arrived.folder()))) {
        throw new IOException("the snapshot arrived damaged");
      }
      for (PageFile file : SnapshotFile.pagesOf(endingWith(chunk, arrived.folder())).files()) {
        if (!arrived.holds(file, false)) {
          throw new IOException("the snapshot arrived without " + file.name());
        }
      }
    }
  }

  private LocalPages arrivalsOf(SnapshotChunkProto part) {
    return new LocalPages(
        storage().getTmpDir().toPath().resolve("snapshot-" + part.getRequestId()));
  }

  private static InputStream endingWith(FileChunkProto chunk, Path folder) throws IOException {
    InputStream head =
        chunk.getOffset() == 0
            ? InputStream.nullInputStream()
            : Files.newInputStream(folder.resolve(Path.of(chunk.getFilename()).getFileName()));
    return new SequenceInputStream(head, chunk.getData().newInput());
  }

  /** The leader's snapshot has arrived, and Ratis is about to move it into place. */
  synchronized void beforeInstall() throws IOException {
    installing = true;
    deleted.join(); // It may bring a file again that an earlier one brought.
    DurableFiles.syncAll(storage().getTmpDir().toPath());
  }

  synchronized void afterInstall() throws IOException {
    DurableFiles.sync(storage().getRoot().toPath());
    findLatest();
    installing = false;
  }

  LocalPages pagesInPlace() {
    return new LocalPages(directory());
  }

  private void findLatest() throws IOException {
    Optional<Path> file =
        files().stream()
            .flatMap(path -> SnapshotFile.named(path).stream())
            .max(Comparator.comparingLong(each -> each.at().index()))
            .map(SnapshotFile::path);
    latest =
        file.isEmpty()
            ? null
            : stored(file.get(), SnapshotFile.pagesOf(Files.newInputStream(file.get())));
  }

  private Stored stored(Path file, PageIndex pages) {
    List<FileInfo> files =
        Stream.concat(pages.files().stream().map(pagesInPlace()::pathOf), Stream.of(file))
            .map(path -> new FileInfo(path, null))
            .toList();
    TermIndex at = SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile());
    return new Stored(new FileListSnapshotInfo(files, at.getTerm(), at.getIndex()), pages);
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
