package dev.tidemark.coordinator.disk;

import dev.tidemark.wire.DirectoryLock;
import dev.tidemark.wire.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A coordinator's directory, which one process at a time may use, and only ever as one member. */
public final class DataDirectory implements Closeable {
  private record Owner(String id, List<String> group) {}

  private final Path root;
  private final Closeable lock;

  /** Creates the directory if need be, and locks it. */
  public DataDirectory(Path root, String id, List<String> group) throws IOException {
    this.root = root.toAbsolutePath();
    this.lock = new DirectoryLock(root);
    try {
      claim(new Owner(id, group.stream().sorted().toList()));
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  public Path root() {
    return root;
  }

  public Path log() {
    return root.resolve("raft");
  }

  public Path roster() {
    return root.resolve("roster");
  }

  /** Is there once the cluster has marked a store. */
  public Path mark() {
    return root.resolve("has-store");
  }

  /** How far the log has been applied. */
  public Path applied() {
    return root.resolve("applied");
  }

  /** Where the files of a damaged log are kept, until an operator deletes them. */
  public Path setAside() {
    return root.resolve("set-aside");
  }

  /** An operator's word that a lone member may start once without what its log has lost. */
  public Path acceptLoss() {
    return root.resolve("accept-loss");
  }

  /** Left by a member that a majority contradicted, so that its next start is on an empty log. */
  public Path diverged() {
    return root.resolve("diverged");
  }

  /** Left by a lone member whose nodes or store knew more than its log. It says what they knew. */
  public Path old() {
    return root.resolve("old");
  }

  /** Where a snapshot is written before it is whole. */
  public Path snapshotDraft() {
    return root.resolve("snapshot.draft");
  }

  /** Where the page files are written that such a snapshot adds. */
  public Path pagesDraft() {
    return root.resolve("pages.draft");
  }

  /**
   * Has every release that lacks this feature level refuse the directory before it looks at the
   * log. Release 0.6.0 deletes the files that it does not know before it reads its snapshot, so one
   * start by mistake would lose the page files ({@code PagedSnapshotsTest}).
   */
  public synchronized void shutOutBelow(int level) throws IOException {
    byte[] saved = Files.readAllBytes(owner());
    byte[] raised = Format.atLevel(level, Format.encode(Format.decode(saved, Owner.class)));
    if (Format.of(saved) < Format.of(raised)) {
      DurableFiles.replace(owner(), out -> out.write(raised));
    }
  }

  private Path owner() {
    return root.resolve("member");
  }

  private void claim(Owner wanted) throws IOException {
    Path file = owner();
    if (!Files.exists(file)) {
      DurableFiles.replace(file, out -> out.write(Format.encode(wanted)));
    }
    Owner owner = Format.decode(Files.readAllBytes(file), Owner.class);
    if (!owner.equals(wanted)) {
      throw new IOException(
          "%s belongs to coordinator %s of %s, not to %s of %s"
              .formatted(root, owner.id(), owner.group(), wanted.id(), wanted.group()));
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
