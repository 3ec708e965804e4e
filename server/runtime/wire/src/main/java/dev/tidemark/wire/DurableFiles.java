package dev.tidemark.wire;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.UserPrincipal;
import java.util.Objects;
import java.util.stream.Stream;

/** File operations that survive a loss of power once they return. */
public final class DurableFiles {
  /** Writes a file's content. */
  public interface Writer {
    void writeTo(OutputStream out) throws IOException;
  }

  private DurableFiles() {}

  /**
   * Gives {@code file} all of the new content, or leaves it as it was. It keeps its owner, group
   * and permissions, so that root's edit of a service's file does not lock the service out
   * (DurableFilesTest). A symbolic link is followed.
   */
  public static void replace(Path file, Writer writer) throws IOException {
    boolean exists = Files.exists(file);
    Path target = exists ? file.toRealPath() : file;
    Path draft = target.resolveSibling(target.getFileName() + ".draft");
    Files.deleteIfExists(draft);
    write(draft, writer);
    if (exists) {
      copyAccess(target, draft);
      sync(draft);
    }
    move(draft, target);
  }

  /**
   * Waits until no other process has this lock on {@code file}, and holds it until it is closed.
   * The threads of one process must take turns by other means.
   *
   * <p>The lock is a file beside it, since {@link #replace} makes a new file each time. It is
   * deleted at the end, or it would refuse a user who is later given the file (TokenFileTest).
   */
  public static Closer lock(Path file) throws IOException {
    boolean exists = Files.exists(file);
    Path target = exists ? file.toRealPath() : file;
    Path lock = target.resolveSibling(target.getFileName() + ".lock");
    var held = new Closer();
    try {
      acquire(lock, held);
      Closeable _ = held.own(() -> Files.delete(lock));
      if (exists && !Files.getOwner(lock).equals(Files.getOwner(target))) {
        giveTo(Files.getOwner(target), lock);
      }
      return held;
    } catch (IOException | RuntimeException e) {
      held.close();
      throw e;
    }
  }

  /**
   * The file that a process has waited for may have been deleted by its last holder. So this locks
   * whichever file has the name, until that is one that it holds already. Every channel stays open,
   * since closing any would release its file's lock.
   */
  private static void acquire(Path lock, Closer held) throws IOException {
    try {
      while (true) {
        held.own(FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE))
            .lock();
      }
    } catch (OverlappingFileLockException _) {
      // The name leads to a file that this process has locked.
    }
  }

  /** The file's owner could not otherwise wait for root's lock, or take over one left by a kill. */
  private static void giveTo(UserPrincipal owner, Path lock) throws IOException {
    try {
      Files.setOwner(lock, owner);
    } catch (FileSystemException _) {
      // Only root may, and only root's lock is in the way.
    }
  }

  private static void copyAccess(Path from, Path to) throws IOException {
    PosixFileAttributes old = Files.readAttributes(from, PosixFileAttributes.class);
    var fresh = Files.getFileAttributeView(to, PosixFileAttributeView.class);
    fresh.setPermissions(old.permissions());
    try {
      fresh.setGroup(old.group());
      fresh.setOwner(old.owner());
    } catch (FileSystemException notPermitted) {
      if (!old.permissions().contains(PosixFilePermission.OTHERS_READ)) {
        Files.delete(to);
        throw new IOException(
            from
                + " belongs to "
                + old.owner().getName()
                + ", who might not be able to read it afterwards; run this as that user or as root",
            notPermitted);
      }
    }
  }

  public static void write(Path file, Writer writer) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      writer.writeTo(out);
    }
    sync(file);
  }

  public static void move(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    sync(Objects.requireNonNull(to.toAbsolutePath().getParent()));
  }

  /** Flushes a file's content or a directory's names. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Flushes a directory and everything under it. */
  public static void syncAll(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        sync(path);
      }
    }
  }
}
