package dev.tidemark.engine;

import dev.tidemark.api.Edit;
import dev.tidemark.api.Limits;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.RowValues;
import dev.tidemark.engine.IdWalk.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What all the writes of one id come to, when they are carried out in the catalog's order. Nodes
 * and compactions both use it, and so agree.
 *
 * <ul>
 *   <li>A write with a revision is ignored unless that is above the last one. A write without one
 *       leaves the last one as it is, and so does a delete.
 *   <li>A patch is ignored if there is no row, or if it is {@link Step#bounded} and would grow the
 *       row past its limit. So is a write whose condition the row fails.
 *   <li>The revision of a deleted row does not count against writes from over {@link #KEPT_EPOCHS}
 *       later. Both times are in the data, so no clock decides what a version holds.
 * </ul>
 */
final class RowHistory {
  /** A day, at the default of a minute for each upload epoch. */
  static final long KEPT_EPOCHS = 24 * 60;

  /** A write, which is either a stored row or delete, or a line. */
  private record Write(long seal, RowMark mark, @Nullable Entry stored, @Nullable Step step) {
    static final Comparator<Write> ORDER =
        Comparator.comparingLong(Write::seal)
            .thenComparing(write -> write.mark.kind() == RowMark.Kind.SETTLED);
  }

  private final RowParser parser;

  /** The row is a stored one, or else one that no segment has, or else there is none. */
  private @Nullable Entry stored;

  private @Nullable RowFields made;
  private long revision = Edit.NO_REVISION;
  private long deletedIn;

  /** {@code entries} are all the rows of one id, in order. */
  RowHistory(List<Entry> entries, RowParser parser) {
    this.parser = parser;
    writesOf(entries).forEach(this::carryOut);
  }

  /** Whether the last of {@code entries} is the outcome, whatever the others are. */
  static boolean lastDecides(List<Entry> entries) {
    return !entries.getLast().mark().isEdit();
  }

  /** The writes that may still matter, as steps. That needs none of the id's other rows. */
  static List<Step> stepsOf(List<Entry> entries, String id, RowParser parser) {
    return writesOf(entries).stream().map(write -> stepOf(write, id, parser)).toList();
  }

  /**
   * The writes in the leading entries that take effect after the others' writes through seal {@code
   * after}, as steps. A delete that leaves a revision behind is followed by one that names it, as
   * of {@code epoch}, for whoever carries the steps out without the others' writes.
   */
  static List<Step> effectiveSteps(
      List<Entry> entries, long after, long epoch, String id, RowParser parser) {
    var history = new RowHistory(List.of(), parser);
    writesOf(entries.stream().filter(entry -> !entry.leads()).toList()).stream()
        .filter(write -> write.seal <= after)
        .forEach(history::carryOut);
    var steps = new ArrayList<Step>();
    for (Write write : writesOf(entries.stream().filter(Entry::leads).toList())) {
      if (history.carryOut(write)) {
        steps.add(stepOf(write, id, parser));
        if (write.mark.kind() == RowMark.Kind.PLAIN
            && !history.exists()
            && history.revisionCountsIn(epoch)) {
          var mark = new RowMark(RowMark.Kind.REVISED, history.revision, epoch);
          var edit = new Edit(false, List.of(), history.revision, List.of());
          steps.add(new Step(write.seal, mark, Row.deleteOf(id).with(edit)));
        }
      }
    }
    return steps;
  }

  private static Step stepOf(Write write, String id, RowParser parser) {
    Entry entry = write.stored;
    if (entry == null) {
      return Objects.requireNonNull(write.step);
    }
    Row row =
        entry.isDelete()
            ? Row.deleteOf(id)
            : parser.row(id, RowValues.byName(fieldsOf(entry, parser)));
    return new Step(write.seal, write.mark, row);
  }

  /** The stored row that is the outcome, if one is. */
  @Nullable Entry stored() {
    return stored;
  }

  /** The row's values, or null if it does not exist. */
  @Nullable RowFields fields() {
    return stored == null ? made : fieldsOf(stored, parser);
  }

  /** The mark that says all this. If the row is newly found deleted, that is in {@code epoch}. */
  RowMark settled(long epoch) {
    boolean newlyDeleted = !exists() && revision != Edit.NO_REVISION && deletedIn == 0;
    return new RowMark(RowMark.Kind.SETTLED, revision, newlyDeleted ? epoch : deletedIn);
  }

  /** Whether a write from {@code epoch} or later could tell this id from one never written. */
  boolean mattersFrom(long epoch) {
    return exists() || revisionCountsIn(epoch);
  }

  boolean wasDeletedBelow(long otherRevision) {
    return !exists() && revision < otherRevision;
  }

  boolean exists() {
    return stored != null || made != null;
  }

  private boolean revisionCountsIn(long epoch) {
    return revision != Edit.NO_REVISION && (deletedIn == 0 || epoch - deletedIn <= KEPT_EPOCHS);
  }

  /** In order, from the last settled one on. */
  private static List<Write> writesOf(List<Entry> entries) {
    if (entries.isEmpty()) {
      return List.of();
    }
    int from = entries.size() - 1;
    while (from > 0 && !entries.get(from).isSettled()) {
      from--;
    }
    var writes = new ArrayList<Write>();
    for (Entry entry : entries.subList(from, entries.size())) {
      if (entry.mark().kind() == RowMark.Kind.STEPS) {
        for (Step step : Step.unpack(entry.rows().table().steps(entry.row()), entry.seal())) {
          writes.add(new Write(step.seal(), step.mark(), null, step));
        }
      } else {
        writes.add(new Write(entry.seal(), entry.mark(), entry, null));
      }
    }
    writes.sort(Write.ORDER);
    from = writes.size() - 1;
    while (from > 0 && writes.get(from).mark.kind() != RowMark.Kind.SETTLED) {
      from--;
    }
    return writes.subList(from, writes.size());
  }

  /** Returns false if the write is ignored. */
  private boolean carryOut(Write write) {
    RowMark mark = write.mark;
    boolean revised = mark.kind() == RowMark.Kind.REVISED;
    if (revised && revisionCountsIn(mark.epoch()) && mark.revision() <= revision) {
      return false;
    }
    if (write.step != null) {
      if (!carryOut(write.step)) {
        return false;
      }
    } else {
      stored = write.stored == null || write.stored.isDelete() ? null : write.stored;
      made = null;
    }
    if (mark.kind() != RowMark.Kind.PLAIN) {
      revision = mark.revision();
      deletedIn = revised ? 0 : mark.epoch();
    }
    return true;
  }

  /** Returns false if the line is ignored. */
  private boolean carryOut(Step step) {
    Row line = parser.storedLine(step.line());
    Edit edit = line.edit();
    RowFields outcome = line.delete() ? null : line.values();
    if (edit.readsRow()) {
      RowFields before = fields();
      if (before == null) {
        return false;
      }
      Map<String, Object> values = RowValues.byName(before);
      if (!new RowConditions(step, line, parser.spec()).holdFor(values)) {
        return false;
      }
      if (edit.patch()) {
        values.putAll(line.values());
        edit.removed().forEach(values::remove);
        Row patched = parser.row(line.id(), values);
        if (step.bounded() && growsPastLimit(before, patched)) {
          return false;
        }
        outcome = patched.values();
      }
    }
    stored = null;
    made = outcome;
    return true;
  }

  /** A row that 0.3.0 let pass the limit can still be patched, if that makes it no longer. */
  private boolean growsPastLimit(RowFields before, Row patched) {
    int length = patched.line().length;
    return length > Limits.MAX_ROW_BYTES
        && length > parser.row(patched.id(), RowValues.byName(before)).line().length;
  }

  private static RowFields fieldsOf(Entry entry, RowParser parser) {
    return entry.rows().table().fields(entry.row(), parser);
  }
}
