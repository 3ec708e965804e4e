package dev.tidemark.coordinator.archive;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.pages.PageFile;
import dev.tidemark.coordinator.pages.PageIndex;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.catalog.SplitImage;
import dev.tidemark.store.ArchiveStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The whole catalog at one position. It is a stream in several files, and a <em>head</em> in the
 * index that names them. The head is written last, so a snapshot is listed only once it is whole.
 * The tails' lines are in {@link ArchivedPages}.
 *
 * @param key of its head
 * @param timeMs a Unix time at which the catalog was like this
 */
record ArchivedSnapshot(String key, Generation generation, long position, long timeMs) {
  private static final Pattern KEY =
      Pattern.compile("[^.]*\\.([0-9]{18})\\.snapshot-([0-9]{1,18})" + ArchiveFiles.ENDING);

  /**
   * What can be known without reading the catalog.
   *
   * @param unbrokenSince as in {@code Provenance}
   * @param oldestUpload no file of an earlier upload epoch enters the catalog after this
   * @param lastRestart as in {@code Provenance}, or 0 if it was not said
   * @param level the feature level, or 0 if it was not said. A higher one begins a new generation.
   * @param pages the keys of its page files. If it has any, the stream has their index.
   */
  record Head(
      List<String> parts,
      long unbrokenSince,
      long floor,
      long oldestUpload,
      long uploadEpoch,
      long lastRestart,
      int level,
      List<String> pages) {
    /**
     * Whether this snapshot, with its log up to {@code end}, has changes that a catalog lacks,
     * though that has recorded no break since. Disks that lack a fork or a restart lack all that
     * followed it, however long their log is ({@code ArchiveTest}).
     */
    boolean showsLossOf(CatalogImage catalog, long end) {
      Provenance own = catalog.provenance();
      if (unbrokenSince != own.unbrokenSince()) {
        return unbrokenSince > own.unbrokenSince();
      }
      return catalog.position() < end || own.hasLost(end, floor) || own.lacksRestart(lastRestart);
    }

    long bytes() {
      return parts.stream().mapToLong(ArchiveFiles::length).sum();
    }
  }

  /** A snapshot that has just been written, and the sizes of its stream and its new page files. */
  record Written(String key, long bytes, long pageBytes) {}

  static Optional<ArchivedSnapshot> of(String key) {
    Matcher name = KEY.matcher(key);
    return Generation.of(key)
        .filter(_ -> name.matches())
        .map(
            generation ->
                new ArchivedSnapshot(
                    key, generation, Long.parseLong(name.group(1)), Long.parseLong(name.group(2))));
  }

  static Written write(
      ArchiveStore store, Generation generation, CatalogImage image, long oldestUpload, long timeMs)
      throws IOException {
    String name = generation.at(image.position()) + ".snapshot-";
    SplitImage split = SplitImage.of(image);
    var folder = new ArchivedPages(store, generation, image.position());
    PageIndex pages = folder.write(split.logs());
    var out = new PartWriter(store, ArchiveStore.DATA + name, generation.claimKey());
    Format.writePreface(FileSet.usedBy(image), out);
    if (!pages.files().isEmpty()) {
      Format.writePreface(pages, out);
    }
    Format.packInto(split.rest(), out);
    out.endPart();
    var head =
        new Head(
            out.keys,
            image.provenance().unbrokenSince(),
            image.floor(),
            oldestUpload,
            image.uploadEpoch(),
            image.provenance().lastRestart(),
            image.level(),
            pages.files().stream().map(PageFile::name).toList());
    return new Written(
        ArchiveFiles.write(
            store, ArchiveStore.INDEX + name + timeMs, Format.encode(head), out.last),
        head.bytes(),
        folder.bytesAdded());
  }

  Head head(ArchiveStore store) throws IOException {
    return Format.decode(ArchiveFiles.read(store, key), Head.class);
  }

  /** The files that the catalog uses. It reads only the stream's beginning. */
  FileSet files(ArchiveStore store) throws IOException {
    return Format.unpack(Format.preface(open(store, head(store))), FileSet.class);
  }

  /** This too reads only the stream's beginning. */
  PageIndex pages(ArchiveStore store) throws IOException {
    Head head = head(store);
    return head.pages().isEmpty() ? PageIndex.EMPTY : takePrefaces(head, open(store, head));
  }

  CatalogImage image(ArchiveStore store) throws IOException {
    Head head = head(store);
    InputStream in = open(store, head);
    PageIndex pages = takePrefaces(head, in);
    CatalogImage rest = Format.unpack(in, CatalogImage.class);
    return new SplitImage(rest, pages.read(file -> ArchiveFiles.read(store, file.name()))).whole();
  }

  private static PageIndex takePrefaces(Head head, InputStream in) throws IOException {
    var _ = Format.preface(in);
    return head.pages().isEmpty()
        ? PageIndex.EMPTY
        : Format.unpack(Format.preface(in), PageIndex.class);
  }

  private static InputStream open(ArchiveStore store, Head head) {
    return new PartReader(store, head.parts().iterator());
  }

  private static final class PartWriter extends OutputStream {
    private final ArchiveStore store;
    private final String stem;
    private final ByteArrayOutputStream part = new ByteArrayOutputStream();
    final List<String> keys = new ArrayList<>();
    String last;

    PartWriter(ArchiveStore store, String stem, String follows) {
      this.store = store;
      this.stem = stem;
      this.last = follows;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int done = 0; done < length; ) {
        if (part.size() == ArchiveFiles.MAX_BYTES) {
          endPart();
        }
        int count = Math.min(length - done, ArchiveFiles.MAX_BYTES - part.size());
        part.write(bytes, offset + done, count);
        done += count;
      }
    }

    void endPart() throws IOException {
      last = ArchiveFiles.write(store, stem + keys.size(), part.toByteArray(), last);
      keys.add(last);
      part.reset();
    }
  }

  private static final class PartReader extends InputStream {
    private final ArchiveStore store;
    private final Iterator<String> keys;
    private InputStream part = InputStream.nullInputStream();

    PartReader(ArchiveStore store, Iterator<String> keys) {
      this.store = store;
      this.keys = keys;
    }

    private InputStream present() throws IOException {
      if (part.available() == 0 && keys.hasNext()) {
        part = new ByteArrayInputStream(ArchiveFiles.read(store, keys.next()));
      }
      return part;
    }

    @Override
    public int read() throws IOException {
      return present().read();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      return present().read(into, offset, length);
    }
  }
}
