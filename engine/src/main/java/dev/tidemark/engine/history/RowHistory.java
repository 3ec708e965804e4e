package dev.tidemark.engine.history;

import dev.tidemark.api.Edit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.RowValues;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.history.IdWalk.Entry;
import dev.tidemark.model.Field;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What all the writes of one id come to, when they are carried out in the catalog's order. Nodes
 * and compactions both use it, and so agree.
 *
 * <ul>
 *   <li>A write with a revision is ignored unless that is above the last one. A write without one
 *       leaves the last one as it is, and so does a delete.
 *   <li>A patch is ignored if there is no row, and so is a write whose condition the row fails. An
 *       earlier release's patch keeps its {@link WriteStep.Bound limit} on the row's length.
 *   <li>A patch that was carried to a draft {@linkplain WriteStep#leavesRevision leaves its
 *       revision} even if there is no row, as a delete would.
 *   <li>An upsert is a patch if there is a row, and otherwise a whole row with no condition.
 *   <li>A deleted row's revision is kept for a while, as {@link LastRevision} says.
 * </ul>
 */
public final class RowHistory {
  public final LastRevision revision = new LastRevision();
  private final RowParser parser;

  /** The row, if it is a stored one that no line has changed. */
  private @Nullable Entry stored;

  /** The row, once a line has read or made it. Without either there is none. */
  private @Nullable OpenRow open;

  /** The stored row that this one is, but for column patches. */
  private @Nullable Entry base;

  private boolean hasPatches;
  private long ignored;

  /** {@code entries} are all the rows of one id, in order. */
  public RowHistory(List<Entry> entries, RowParser parser) {
    this(entries, parser, Long.MAX_VALUE);
  }

  /** It counts the ignored writes of the seals after {@code countsAfter}. */
  public RowHistory(List<Entry> entries, RowParser parser, long countsAfter) {
    this.parser = parser;
    RowWrite.forEach(
        entries, write -> ignored += carryOut(write) || write.seal() <= countsAfter ? 0 : 1);
  }

  public long ignored() {
    return ignored;
  }

  /** Whether the last of {@code entries} is the outcome, whatever the others are. */
  public static boolean lastDecides(List<Entry> entries) {
    return !entries.getLast().mark().isEdit();
  }

  /** The writes that may still matter, as steps. That needs none of the id's other rows. */
  public static List<WriteStep> stepsOf(List<Entry> entries, String id, RowParser parser) {
    return RowWrite.allOf(entries).stream().map(write -> stepOf(write, id, parser)).toList();
  }

  /** What an id's writes had come to by a seal. */
  public static RowHistory through(long seal, List<Entry> entries, RowParser parser) {
    return new RowHistory(List.of(), parser).andThrough(seal, entries);
  }

  /** Goes on from an outcome: its {@link #settled} mark, and its row if that exists. */
  public static RowHistory from(RowMark settled, @Nullable RowFields row, RowParser parser) {
    var history = new RowHistory(List.of(), parser);
    history.open = row == null ? null : OpenRow.ofStored(row);
    history.revision.follow(settled, row != null);
    return history;
  }

  /** The shape that a row has after some patches, all of which took effect. */
  public static byte[] shapeAfter(byte[] shape, List<Row> patches, List<Field> fields) {
    return OpenRow.shapeAfter(shape, patches, fields);
  }

  /** Carries out later writes, up to a seal. */
  public RowHistory andThrough(long seal, List<Entry> entries) {
    RowWrite.allOf(entries).stream().filter(write -> write.seal() <= seal).forEach(this::carryOut);
    return this;
  }

  /** A delete that names its revision, if the row is gone and that counts in {@code epoch}. */
  public Optional<WriteStep> tombstone(long seal, long epoch, String id) {
    if (exists() || !revision.countsIn(epoch)) {
      return Optional.empty();
    }
    var mark = new RowMark(RowMark.Kind.REVISED, revision.value(), epoch);
    var edit = new Edit(false, List.of(), revision.value(), List.of());
    return Optional.of(new WriteStep(seal, mark, Row.deleteOf(id).with(edit)));
  }

  /** Carries out one more write. Returns false if it is ignored. */
  public boolean add(WriteStep step) {
    return carryOut(new RowWrite(step.seal(), step.mark(), null, step));
  }

  /** The same for a step whose line has been parsed, and is not read again. */
  public boolean add(WriteStep step, Row line) {
    return carryOut(new RowWrite(step.seal(), step.mark(), null, step), line);
  }

  /** Whether the row exists, and passes. */
  public boolean passes(RowConditions condition) {
    OpenRow row = opened();
    return row != null && condition.holdFor(row);
  }

  private @Nullable OpenRow opened() {
    if (open == null && stored != null) {
      open = OpenRow.ofStored(fieldsOf(stored, parser));
    }
    return open;
  }

  public static WriteStep stepOf(RowWrite write, String id, RowParser parser) {
    Entry entry = write.stored();
    if (entry == null) {
      return Objects.requireNonNull(write.step());
    }
    Row row =
        entry.isDelete()
            ? Row.deleteOf(id)
            : parser.row(id, RowValues.byName(fieldsOf(entry, parser)));
    return new WriteStep(write.seal(), write.mark(), row);
  }

  /** The stored row that is the outcome, if one is. */
  public @Nullable Entry stored() {
    return stored;
  }

  /** The stored row from which the outcome differs at most by column patches, if there is one. */
  public @Nullable Entry base() {
    return base;
  }

  /** Whether any patch has had its turn since that row, even one that was ignored. */
  public boolean hasPatches() {
    return hasPatches;
  }

  /** The row's values, or null if it does not exist. */
  public @Nullable RowFields fields() {
    if (stored != null) {
      return fieldsOf(stored, parser);
    }
    return open == null ? null : open.outcome();
  }

  /** The mark that says all this. If the row is newly found deleted, that is in {@code epoch}. */
  public RowMark settled(long epoch) {
    return revision.settled(exists(), epoch);
  }

  public boolean wasDeletedBelow(long otherRevision) {
    return !exists() && revision.value() < otherRevision;
  }

  public boolean exists() {
    return stored != null || open != null;
  }

  /** Returns false if the write is ignored. */
  public boolean carryOut(RowWrite write) {
    return carryOut(write, null);
  }

  private boolean carryOut(RowWrite write, @Nullable Row parsed) {
    WriteStep step = write.step();
    hasPatches |= step != null && step.bound() != WriteStep.Bound.NONE;
    if (revision.stops(write.mark())) {
      return false;
    }
    Entry entry = write.stored();
    if (step != null) {
      if (!carryOut(step, parsed == null ? parser.storedLine(step.line()) : parsed)) {
        return false;
      }
    } else {
      stored = entry == null || entry.isDelete() ? null : entry;
      base = stored;
      hasPatches = false;
      open = null;
    }
    revision.follow(write.mark(), exists());
    return true;
  }

  /** Returns false if the line is ignored. */
  private boolean carryOut(WriteStep step, Row line) {
    Edit edit = line.edit();
    if (edit.upsert() && !exists()) {
      open = OpenRow.ofLine(line.values());
      return true;
    }
    if (step.leavesRevision() && !exists()) {
      return true;
    }
    if (edit.readsRow()) {
      OpenRow row = opened();
      if (row == null
          || (!edit.condition().isEmpty()
              && !new RowConditions(step, line, parser.spec()).holdFor(row))
          || (edit.patch() && !row.patch(line, step.bound()))) {
        return false;
      }
    }
    if (!edit.patch()) {
      open = line.delete() ? null : OpenRow.ofLine(line.values());
    }
    base = LayerSizes.namesOnlyColumns(line) ? base : null;
    stored = null;
    return true;
  }

  private static RowFields fieldsOf(Entry entry, RowParser parser) {
    RowFields layered = entry.layered();
    return layered != null ? layered : entry.rows().table().fields(entry.row(), parser);
  }
}
