package dev.tidemark.coordinator.backup;

import dev.tidemark.coordinator.archive.ArchiveReader;
import dev.tidemark.coordinator.archive.ArchivedState;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The objects of an archived state, which are still in the store where they were made.
 *
 * @param owner the cluster that wrote the archive, if it is running and in reach. It deletes a
 *     state's files about a second after a compaction has replaced them.
 */
public record StoreSource(ObjectStore store, @Nullable LiveCatalog owner) implements RestoreSource {
  private static final int MAX_STATES = 10;

  /** A restore from this source. It changes nothing if it lacks a file. */
  public interface Attempt {
    void restore(ArchivedState state) throws IOException;
  }

  /**
   * A state that is known to have all that the collection had at the wanted time. An archive that
   * its cluster could not finish looks whole ({@code StoreSourceTest}).
   */
  public ArchivedState complete(ArchivedState read, ArchiveReader.Wanted wanted, String collection)
      throws IOException {
    if (read.isConfirmed()) {
      return read;
    }
    if (owner != null) {
      ArchivedState live = newest(wanted, read.cluster());
      if (lastChange(read, collection).equals(lastChange(live, collection))) {
        return read;
      } else if (wanted.atMs() == ArchiveReader.Wanted.LATEST.atMs()) {
        return live;
      }
    }
    throw new TidemarkException(
        ErrorCode.CONFLICT,
        "nothing confirms that this archive is complete, since no query node or worker of its cluster has said where it ends. It gives the state of %s. If the store is no older copy, and that time is what you expect, add --assume-complete"
            .formatted(Instant.ofEpochMilli(read.timeMs())));
  }

  private static List<List<Long>> lastChange(ArchivedState state, String collection) {
    return state.image().collections().stream()
        .filter(each -> each.spec().name().equals(collection))
        .map(each -> List.of(each.spec().id(), each.counters().change()))
        .toList();
  }

  /**
   * Restores the state that was read for {@code wanted}. If that was the latest, and has lost a
   * file to a compaction since, a newer one takes its place ({@code StoreSourceTest}).
   */
  public void restore(ArchivedState read, ArchiveReader.Wanted wanted, Attempt attempt)
      throws IOException {
    ArchivedState state = read;
    for (int tried = 0; tried < MAX_STATES; tried++) {
      try {
        attempt.restore(state);
        return;
      } catch (DamagedSourceException e) {
        if (wanted.atMs() != ArchiveReader.Wanted.LATEST.atMs()) {
          throw e;
        }
        state = newest(wanted, state.cluster());
        if (state.image().collections().stream().anyMatch(it -> it.files().contains(e.file))) {
          throw e;
        }
      }
    }
    throw new IOException(
        "the archive's cluster deleted files before they could be copied, again and again. Run this where that cluster's coordinators can be reached, or pause the collection's writes");
  }

  /** Reading a large archive can take longer than its newest files last. */
  private ArchivedState newest(ArchiveReader.Wanted wanted, long cluster) throws IOException {
    if (owner == null) {
      return new ArchiveReader(store.archive()).read(wanted);
    }
    long nowMs = System.currentTimeMillis();
    return new ArchivedState(owner.image(), cluster, nowMs, true, List.of());
  }

  /** Has its cluster keep these objects, or gives null if it is out of reach. */
  @Nullable FileHold hold(List<StoredObject> objects) {
    return owner == null ? null : new FileHold(owner, objects);
  }

  @Override
  public boolean holds(StoredObject object) throws IOException {
    try {
      store.verify(object);
      return true;
    } catch (LostObjectException _) {
      return false;
    }
  }

  @Override
  public void download(StoredObject object, Path target) throws IOException {
    store.download(object, target, _ -> {});
  }

  @Override
  public String remedy() {
    return "Choose another time with --at, within the coordinators' --history, or use a backup";
  }

  @Override
  public String toString() {
    return "the archived state";
  }
}
