package dev.tidemark.coordinator.log.files;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.group.LogEnd;
import dev.tidemark.coordinator.pages.PageFile;
import dev.tidemark.coordinator.pages.PageIndex;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.zip.ZipException;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;

/**
 * A snapshot on disk: a {@link Preface}, and then the replica's state. The page files that it names
 * lie beside it.
 */
public record SnapshotFile(Path path, LogEnd at) {
  /** What a snapshot of format 1 starts with, having nothing before the replica's state. */
  private static final int GZIP_MAGIC = 0x1f;

  /** What it has before the replica's state. Format 3 and earlier have no digest. */
  public record Preface(
      Set<String> absent, Set<String> returning, long digest, boolean inherited, PageIndex pages) {
    public Preface {
      pages = Objects.requireNonNullElse(pages, PageIndex.EMPTY); // Formats 1 to 4 have none.
    }

    public Preface with(PageIndex other) {
      return new Preface(absent, returning, digest, inherited, other);
    }
  }

  public static Optional<SnapshotFile> named(Path path) {
    Matcher name = SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(path.toFile().getName());
    return name.matches()
        ? Optional.of(
            new SnapshotFile(
                path, new LogEnd(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)))))
        : Optional.empty();
  }

  /** Takes the preface off a snapshot, if it has one. */
  public static Optional<Preface> preface(PushbackInputStream snapshot) throws IOException {
    return hasPreface(snapshot)
        ? Optional.of(Format.unpack(Format.preface(snapshot), Preface.class))
        : Optional.empty();
  }

  private static boolean hasPreface(PushbackInputStream snapshot) throws IOException {
    int first = snapshot.read();
    snapshot.unread(first);
    return first != GZIP_MAGIC;
  }

  /** The index of a sound snapshot's pages. It closes the stream. */
  public static PageIndex pagesOf(InputStream snapshot) throws IOException {
    try (var in = new PushbackInputStream(snapshot)) {
      return preface(in).map(Preface::pages).orElse(PageIndex.EMPTY);
    }
  }

  /** The page files that a sound snapshot names. */
  List<PageFile> pageFiles() throws IOException {
    return pagesOf(Files.newInputStream(path)).files();
  }

  /** Whether its checksums are right, and those of all its page files. */
  public static boolean isSound(Path file) throws IOException {
    if (!isSound(Files.newInputStream(file))) {
      return false;
    }
    var beside = new LocalPages(file.resolveSibling(""));
    for (PageFile pages : pagesOf(Files.newInputStream(file)).files()) {
      if (!beside.holds(pages, true)) {
        return false;
      }
    }
    return true;
  }

  /** Whether its own checksums are right. This decodes nothing, and closes the stream. */
  public static boolean isSound(InputStream snapshot) throws IOException {
    try (var in = new PushbackInputStream(snapshot)) {
      if (hasPreface(in)) {
        Format.verify(Format.preface(in));
      }
      Format.verify(in);
      return true;
    } catch (ZipException | EOFException _) {
      return false;
    }
  }
}
