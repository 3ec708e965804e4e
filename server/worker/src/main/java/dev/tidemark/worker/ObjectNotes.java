package dev.tidemark.worker;

import dev.tidemark.engine.RowBounds;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.BlockChecksums;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What jobs have learned by reading all of an object, so that later ones need only parts of it.
 * Those that were used longest ago are forgotten first.
 */
final class ObjectNotes {
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 64;

  private record Note(@Nullable BlockChecksums blocks, @Nullable RowBounds bounds) {
    static final Note NONE = new Note(null, null);

    long heapBytes() {
      return 300
          + (blocks == null ? 0 : blocks.heapBytes())
          + (bounds == null ? 0 : 64L * bounds.longer().size());
    }
  }

  private final SequencedMap<StoredObject, Note> notes = new LinkedHashMap<>(16, 0.75f, true);
  private long heapBytes;

  /** The checksums of an object that was stored without them. */
  synchronized Optional<BlockChecksums> blocksOf(StoredObject object) {
    return Optional.ofNullable(notes.getOrDefault(object, Note.NONE).blocks());
  }

  synchronized @Nullable RowBounds boundsOf(StoredObject object) {
    return notes.getOrDefault(object, Note.NONE).bounds();
  }

  void note(StoredObject object, BlockChecksums blocks) {
    change(object, old -> new Note(blocks, old.bounds()));
  }

  void note(StoredObject object, RowBounds bounds) {
    change(object, old -> new Note(old.blocks(), bounds));
  }

  private synchronized void change(StoredObject object, UnaryOperator<Note> change) {
    Note old = notes.get(object);
    Note note = change.apply(old == null ? Note.NONE : old);
    notes.put(object, note);
    heapBytes += note.heapBytes() - (old == null ? 0 : old.heapBytes());
    while (heapBytes > MAX_HEAP_BYTES) {
      heapBytes -= notes.pollFirstEntry().getValue().heapBytes();
    }
  }
}
