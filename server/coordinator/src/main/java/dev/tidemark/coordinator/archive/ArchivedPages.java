package dev.tidemark.coordinator.archive;

import dev.tidemark.coordinator.pages.PageFile;
import dev.tidemark.coordinator.pages.PageFolder;
import dev.tidemark.coordinator.pages.PageIndex;
import dev.tidemark.model.WriteLog;
import dev.tidemark.store.ArchiveStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * Writes the page files of one snapshot of the archive. They are named after it, and later
 * snapshots of its history may name them too.
 *
 * <p>A snapshot builds on the last but one. So it shares no file with the spare one before it, from
 * which the log leads past any damage ({@code ArchivedPagesTest}).
 */
final class ArchivedPages implements PageFolder {
  private final ArchiveStore store;
  private final Generation generation;
  private final long position;
  private int filesAdded;
  private long bytesAdded;

  ArchivedPages(ArchiveStore store, Generation generation, long position) {
    this.store = store;
    this.generation = generation;
    this.position = position;
  }

  PageIndex write(Map<String, WriteLog> logs) throws IOException {
    return logs.isEmpty() ? PageIndex.EMPTY : lastButOne().update(logs, this, false);
  }

  private PageIndex lastButOne() throws IOException {
    List<ArchivedSnapshot> all =
        ArchiveIndex.read(store).only(generation::sharesHistoryWith).snapshots();
    try {
      return all.size() < 2 ? PageIndex.EMPTY : all.get(all.size() - 2).pages(store);
    } catch (DamagedArchiveException _) {
      return PageIndex.EMPTY;
    }
  }

  @Override
  public PageFile put(byte[] bytes) throws IOException {
    String stem = ArchiveStore.DATA + generation.at(position) + ".pages-" + filesAdded++;
    bytesAdded += bytes.length;
    return PageFile.of(ArchiveFiles.write(store, stem, bytes, generation.claimKey()), bytes);
  }

  @Override
  public boolean holds(PageFile file, boolean thorough) throws IOException {
    try {
      if (thorough) {
        var _ = ArchiveFiles.read(store, file.name());
      } else {
        ArchiveFiles.require(store, file.name());
      }
      return true;
    } catch (DamagedArchiveException _) {
      return false;
    }
  }

  long bytesAdded() {
    return bytesAdded;
  }
}
