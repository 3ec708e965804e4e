package dev.tidemark.engine.merge;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.history.IdWalk.Entry;
import dev.tidemark.engine.history.LastRevision;
import dev.tidemark.engine.history.LayerSizes;
import dev.tidemark.engine.history.RowHistory;
import dev.tidemark.engine.history.RowWrite;
import dev.tidemark.engine.history.WriteStep;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds which of an id's column patches must stay, in a compaction that does not rewrite its row.
 * It carries out all the id's writes. A patch goes if it is ignored, or if later ones leave no
 * {@link Trace} of it before any other write could see it. So a few stay for each field at most.
 *
 * <p>Those keep their seals and revisions, and are not merged into one. Another job or a copy may
 * have taken in any first part of the history, and carries out only what follows. A merged patch
 * would there be stopped by its own first half's revision ({@code PatchPruningTest}).
 *
 * <p>Deletes that are ignored go too. Settling them would copy the rows that they spared, for which
 * a full node has no room ({@code RewriteSizeTest}).
 */
public final class PatchPruning {
  /** What a patch can leave behind. The last patch to leave each stays. */
  private sealed interface Trace {
    record Value(String field) implements Trace {}

    /** A row's fields are returned in the order that it got them. */
    record Position(String field) implements Trace {}

    record Removal(String field) implements Trace {}

    record Revision() implements Trace {}
  }

  private record Patch(int place, WriteStep step, Row line) {}

  private final RowParser parser;
  private final RowHistory history;
  private final List<WriteStep> kept = new ArrayList<>(2);

  /** Of the inputs' patches since the last write elsewhere. */
  private final Map<Trace, Patch> traces = new HashMap<>();

  private int patches;
  private boolean possible = true;

  private PatchPruning(RowParser parser) {
    this.parser = parser;
    history = new RowHistory(List.of(), parser);
  }

  /**
   * The steps that stand for the leading entries, given all the id's entries. It is empty if the id
   * must be settled instead: if those have other writes than column patches and ignored deletes, or
   * if a revision is expiring, since even an ignored write then has an effect ({@link
   * LastRevision#stops}).
   */
  static Optional<List<WriteStep>> of(List<Entry> entries, RowParser parser) {
    List<Entry> inputs = entries.stream().filter(Entry::leads).toList();
    if (!inputs.stream().allMatch(PatchPruning::isStepsOrRevisedDelete)) {
      return Optional.empty();
    }
    var seals = new HashSet<Long>();
    var pruning = new PatchPruning(parser);
    // This looks at the inputs by themselves. Among all entries, a whole row in them is passed over
    // for its twin, which another job may be dropping for its sake (PatchPruningTest).
    RowWrite.forEach(
        inputs,
        write -> {
          seals.add(write.seal());
          pruning.possible &= pruning.isPatchOrGuardedDelete(write);
        });
    if (!pruning.possible) {
      return Optional.empty();
    }
    RowWrite.forEach(entries, write -> pruning.carryOut(write, seals.contains(write.seal())));
    pruning.keepTraced();
    return pruning.possible ? Optional.of(pruning.kept) : Optional.empty();
  }

  private static boolean isStepsOrRevisedDelete(Entry entry) {
    RowMark.Kind kind = entry.mark().kind();
    return kind == RowMark.Kind.STEPS || (kind == RowMark.Kind.REVISED && entry.isDelete());
  }

  private boolean isPatchOrGuardedDelete(RowWrite write) {
    WriteStep step = write.step();
    boolean revised = write.mark().kind() == RowMark.Kind.REVISED;
    if (step == null) {
      return revised;
    }
    Row line = parser.storedLine(step.line());
    return step.deletes()
        ? revised || !line.edit().condition().isEmpty()
        : LayerSizes.isColumnPatch(line);
  }

  /** Whether a step is one that has stayed, which is known to take effect. */
  public static boolean hasPassed(WriteStep step) {
    return step.bound() == WriteStep.Bound.NONE;
  }

  /** An outcome elsewhere has the seal of its last write, and so may have that of an input. */
  private void carryOut(RowWrite write, boolean hasSealOfInput) {
    WriteStep step = write.step();
    Entry stored = write.stored();
    if (stored != null ? stored.leads() : hasSealOfInput && !write.mark().isSettled()) {
      if (step == null || step.deletes()) {
        possible &= !history.carryOut(write);
      } else {
        carryOut(new Patch(patches++, step, parser.storedLine(step.line())));
      }
      return;
    }
    keepTraced();
    history.carryOut(write);
    possible &= !history.revision.isDated();
    if (write.mark().isSettled()) {
      kept.clear();
    }
  }

  private void carryOut(Patch patch) {
    Row line = patch.line();
    Set<String> added = addedBy(line);
    if (history.add(patch.step())) {
      possible &= history.exists(); // It left only its revision, which must be dated to expire.
      line.values().keySet().forEach(field -> traces.put(new Trace.Value(field), patch));
      added.forEach(field -> traces.put(new Trace.Position(field), patch));
      line.edit().removed().forEach(field -> traces.put(new Trace.Removal(field), patch));
      if (patch.step().mark().kind() == RowMark.Kind.REVISED) {
        traces.put(new Trace.Revision(), patch);
      }
    }
  }

  /** The fields that a line gives, and that the row lacks. No value of the row is read. */
  private Set<String> addedBy(Row line) {
    var added = new HashSet<>(line.values().keySet());
    RowFields row = history.fields();
    if (row != null) {
      for (byte field : row.shape()) {
        added.remove(row.fields().get(RowFields.placeOf(field)).name());
      }
    }
    return added;
  }

  private void keepTraced() {
    var traced = new TreeSet<>(Comparator.comparingInt(Patch::place));
    traced.addAll(traces.values());
    traced.forEach(patch -> kept.add(patch.step().judged(patch.step().seal(), patch.line())));
    traces.clear();
  }
}
