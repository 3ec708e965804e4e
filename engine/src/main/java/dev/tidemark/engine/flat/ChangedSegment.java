package dev.tidemark.engine.flat;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.buffer.BufferedRows;
import dev.tidemark.engine.buffer.RowState;
import dev.tidemark.engine.buffer.StateList;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ColumnPatches;
import dev.tidemark.model.IndexSettings;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A segment or a run, under the buffered lines that change its rows. A row that has left it is
 * dead, and a patched one has cells in {@link BufferLayers layers}.
 */
abstract sealed class ChangedSegment permits ChangedSegment.Stored, BufferRun {
  /** {@code changes} is how many of its list the length includes. */
  record AtLength(int changes, OpenSegment segment, BitSet dead) {}

  /** The rows that are dead after so many changes. */
  private record Dead(int changes, BitSet rows) {}

  /** One of the base's. */
  static final class Stored extends ChangedSegment {
    private final OpenSegment segment;
    private final BitSet dead;

    /** The number of its first row in the base. */
    private final int firstRow;

    Stored(
        BufferedRows buffer,
        BufferReaders readers,
        StateList changes,
        OpenSegment segment,
        BitSet dead,
        int firstRow) {
      super(buffer, readers, changes, 0);
      this.segment = segment;
      this.dead = dead;
      this.firstRow = firstRow;
    }

    @Override
    OpenSegment segment() {
      return segment;
    }

    @Override
    BitSet deadAtFirst() {
      return dead;
    }

    @Override
    int rowOf(int home) {
      return home - firstRow;
    }

    @Override
    @Nullable RowFields fieldsOf(int row, long length) {
      return buffer.fieldsOfStored(firstRow + row, length);
    }

    @Override
    @Nullable TermIndex termsOf(int place) {
      return segment.storedTextOf(buffer.spec().fields().get(place));
    }

    @Override
    AtLength at(long length) {
      int count = changesThrough(length);
      return count == 0
          ? new AtLength(0, segment, dead)
          : new AtLength(count, segment.under(new Changes(length, count)), deadAfter(count));
    }
  }

  final BufferedRows buffer;
  final BufferReaders readers;
  final BufferReaders.Owner owner = new BufferReaders.Owner();

  /** It may include those of other rows. None before {@link #firstChange} is of its own. */
  final StateList changes;

  final int firstChange;

  ChangedSegment(BufferedRows buffer, BufferReaders readers, StateList changes, int firstChange) {
    this.buffer = buffer;
    this.readers = readers;
    this.changes = changes;
    this.firstChange = firstChange;
  }

  /** Without the buffer's changes. */
  abstract OpenSegment segment();

  /** Nobody may change it. */
  abstract BitSet deadAtFirst();

  /** Its row for a {@link RowState#formerHome}, or {@link RunOrder#ELSEWHERE}. */
  abstract int rowOf(int home);

  /** The values of a live row, or null if it is stored and unchanged. */
  abstract @Nullable RowFields fieldsOf(int row, long length);

  /** A text field's index without the buffer's changes, if it has one. */
  abstract @Nullable TermIndex termsOf(int place);

  abstract AtLength at(long length);

  /** As the definition has them. */
  final IndexSettings settingsOf(int place) {
    CollectionSpec spec = buffer.spec();
    return Objects.requireNonNull(spec.indexes().get(spec.fields().get(place).name()));
  }

  final Analysis analysisOf(int place) {
    return Analysis.named(((IndexSettings.Text) settingsOf(place)).fullName());
  }

  final int changesThrough(long length) {
    return changes.countThrough(length);
  }

  final void retire() {
    readers.retire(owner);
  }

  /** It goes on or back from the last that were asked for. A row leaves its home only once. */
  @SuppressWarnings("ReferenceEquality") // The set is copied at its first change.
  final BitSet deadAfter(int count) {
    var key = new BufferReaders.Key(owner, BufferReaders.Kind.DEAD_ROWS, 0);
    Dead known = readers.find(key, Dead.class);
    known = known == null ? new Dead(firstChange, deadAtFirst()) : known;
    BitSet dead = known.rows;
    for (int at = Math.min(count, known.changes); at < Math.max(count, known.changes); at++) {
      RowState change = changes.get(at);
      int row = change.leavesHome() ? rowOf(change.formerHome()) : RunOrder.ELSEWHERE;
      if (row != RunOrder.ELSEWHERE) {
        dead = dead == known.rows ? copy(dead) : dead;
        dead.set(row, count > known.changes);
      }
    }
    if (count > known.changes) {
      long bytes = dead == deadAtFirst() ? 0 : dead.size() / Byte.SIZE;
      readers.keep(key, new Dead(count, dead), 64 + bytes);
    }
    return dead;
  }

  /** Not {@link BitSet#clone}, which may trim the original while searches read it. */
  final BitSet copy(BitSet rows) {
    var copy = new BitSet(segment().rows.size());
    copy.or(rows);
    return copy;
  }

  /** Its changes up to one length. */
  final class Changes {
    private final long length;
    private final int count;

    /** By place, once a search has read them. */
    private final AtomicReferenceArray<@Nullable List<TextPart>> texts;

    Changes(long length, int count) {
      texts = new AtomicReferenceArray<>(buffer.spec().fields().size());
      this.length = length;
      this.count = count;
    }

    /** Those of one field, oldest first. They lie above the segment's own. */
    List<Layer> layersOf(int place) {
      return changes.mayPatch(place) && ColumnPatches.covers(buffer.spec().fields().get(place))
          ? new PatchedColumn(ChangedSegment.this, place).after(count)
          : List.of();
    }

    /** What a text field is searched in. */
    List<TextPart> textOf(int place) {
      List<TextPart> parts = texts.get(place);
      if (parts == null) {
        List<TextLayer> layers =
            changes.mayPatch(place)
                ? new PatchedText(ChangedSegment.this, place, analysisOf(place)).after(count)
                : List.of();
        parts = TextLayer.over(termsOf(place), layers, segment().rows.size());
        texts.set(place, parts);
      }
      return parts;
    }

    /** Its rows without any of these changes. */
    RowsObject beneath() {
      return segment().rows;
    }

    /** The values of a live row, or null if it is stored and unchanged. */
    @Nullable RowFields fieldsOf(int row) {
      return ChangedSegment.this.fieldsOf(row, length);
    }
  }
}
