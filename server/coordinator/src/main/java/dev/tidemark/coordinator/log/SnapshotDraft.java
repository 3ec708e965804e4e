package dev.tidemark.coordinator.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidemark.coordinator.disk.DataDirectory;
import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.log.files.LocalPages;
import dev.tidemark.coordinator.log.files.SnapshotFile;
import dev.tidemark.coordinator.pages.PageFile;
import dev.tidemark.coordinator.pages.PageFolder;
import dev.tidemark.coordinator.pages.PageIndex;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.wire.DurableFiles;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.util.FileUtils;

/**
 * A snapshot that is not yet in place, and the page files that it adds to those of the last. They
 * are written apart from Ratis's folder, which the leader's snapshot may replace at any time.
 */
final class SnapshotDraft implements PageFolder {
  /** The log's syncs wait behind those of other files, so none of these may be long. */
  private static final int BYTES_PER_SYNC = 8 << 20;

  private final DataDirectory directory;
  private final LocalPages inPlace;
  private final LocalPages drafted;
  private final List<PageFile> added = new ArrayList<>();
  private PageIndex index = PageIndex.EMPTY;
  private boolean foundDamage;

  SnapshotDraft(DataDirectory directory, LocalPages inPlace) {
    this.directory = directory;
    this.inPlace = inPlace;
    drafted = new LocalPages(directory.pagesDraft());
  }

  /** Writes and syncs it all. {@code thorough} is as in {@link PageIndex#update}. */
  void write(
      SnapshotFile.Preface preface,
      ReplicatedState.Captured state,
      PageIndex last,
      boolean thorough)
      throws IOException {
    FileUtils.deleteFully(drafted.folder());
    index = last.update(state.logs(), this, thorough);
    try (var out =
        new SyncedInPieces(
            FileChannel.open(directory.snapshotDraft(), CREATE, TRUNCATE_EXISTING, WRITE))) {
      Format.writePreface(preface.with(index), out);
      state.rest().writeTo(out);
    }
    DurableFiles.sync(directory.snapshotDraft());
  }

  @Override
  public PageFile put(byte[] bytes) throws IOException {
    directory.shutOutBelow(FeatureLevels.THIRD);
    Files.createDirectories(drafted.folder());
    PageFile file = LocalPages.newFile(bytes);
    DurableFiles.write(drafted.pathOf(file), out -> out.write(bytes));
    added.add(file);
    return file;
  }

  @Override
  public boolean holds(PageFile file, boolean thorough) {
    try {
      if (inPlace.holds(file, thorough)) {
        return true;
      }
    } catch (IOException _) {
      // The heap has its lines, so they are written again.
    }
    foundDamage = true;
    return false;
  }

  /** The names of the page files are synced before the snapshot gets its own. */
  void moveTo(Path snapshot) throws IOException {
    for (PageFile file : added) {
      Files.move(drafted.pathOf(file), inPlace.pathOf(file), StandardCopyOption.ATOMIC_MOVE);
    }
    if (!added.isEmpty()) {
      DurableFiles.sync(inPlace.folder());
    }
    DurableFiles.move(directory.snapshotDraft(), snapshot);
  }

  PageIndex index() {
    return index;
  }

  /** Whether a page file of the last snapshot was bad. */
  boolean foundDamage() {
    return foundDamage;
  }

  private static final class SyncedInPieces extends FilterOutputStream {
    private final FileChannel file;
    private long unsynced;

    SyncedInPieces(FileChannel file) {
      super(Channels.newOutputStream(file));
      this.file = file;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      out.write(bytes, offset, length);
      unsynced += length;
      if (unsynced >= BYTES_PER_SYNC) {
        file.force(false);
        unsynced = 0;
      }
    }
  }
}
