package dev.tidemark.sim;

import dev.tidemark.model.Piece;
import dev.tidemark.sim.Row.Mark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one id that some pieces hold, and what a job keeps of them. It follows the built-in
 * engine's {@code RowMerge}, and so relies on the planner for the same things.
 */
final class IdWrites {
  record Located(Row row, Piece piece) {}

  private static final Comparator<Located> ORDER =
      Comparator.<Located>comparingLong(each -> each.row.seal())
          .thenComparing(each -> each.row.mark() == Mark.SETTLED)
          .thenComparingLong(each -> each.piece.id());

  private final List<Located> all = new ArrayList<>(2);

  void add(Row row, Piece piece) {
    for (Located other : all) {
      // Two compactions may each settle an id. Any other write is stored once, and a seal has
      // several of one id only as the steps of one row.
      if (other.row.seal() == row.seal()
          && (other.row.write() == row.write() || other.piece.id() != piece.id())
          && row.mark() != Mark.SETTLED
          && other.row.mark() != Mark.SETTLED) {
        throw new Violation(Violation.Kind.WRONG_ANSWER, row + " is in " + piece + " and " + other);
      }
    }
    all.add(new Located(row, piece));
    all.sort(ORDER);
  }

  Row last() {
    return all.getLast().row;
  }

  @Nullable Row outcome() {
    return outcomeThrough(Long.MAX_VALUE);
  }

  @Nullable Row outcomeThrough(long seal) {
    Row outcome = null;
    for (Located each : all) {
      outcome = each.row.seal() <= seal ? each.row.after(outcome) : outcome;
    }
    return outcome;
  }

  /** Those that take effect if they follow {@code before}, as the rows of one seal. */
  List<Row> effectiveAfter(@Nullable Row before, long seal) {
    if (arePlain() && (before == null || before.revision() == 0)) {
      return List.of(last().as(Mark.PLAIN, seal));
    }
    var steps = new ArrayList<Row>();
    Row outcome = before;
    for (Located each : all) {
      if (each.row.takesEffectAfter(outcome)) {
        outcome = Objects.requireNonNull(each.row.after(outcome));
        each.row.carried(outcome).forEach(step -> steps.add(step.as(Mark.EDIT, seal)));
      }
    }
    return steps;
  }

  /** All but the stored row that is the outcome. A patched row is stored nowhere. */
  List<Located> hidden() {
    if (last().mark() != Mark.EDIT) {
      return all.subList(0, all.size() - 1);
    }
    Row outcome = outcome();
    return all.stream()
        .filter(each -> outcome == null || each.row.write() != outcome.write())
        .toList();
  }

  /** What stands for them whatever other writes the id has, if {@code edits} may be among those. */
  List<Row> joined(boolean edits) {
    if (all.size() == 1 || last().mark() == Mark.SETTLED || (!edits && arePlain())) {
      return List.of(last());
    }
    var steps = new ArrayList<Row>();
    for (Located each : all) {
      if (each.row.mark() == Mark.SETTLED) {
        steps.clear();
      }
      steps.add(each.row.mark() == Mark.PLAIN ? each.row.as(Mark.EDIT, each.row.seal()) : each.row);
    }
    return steps;
  }

  /** What stands for those in the segments {@code inputs}, if these are all the id's writes. */
  List<Row> settled(Set<Long> inputs) {
    long taken = all.stream().filter(each -> inputs.contains(each.piece.id())).count();
    boolean alone = taken == all.size();
    boolean lastIsInput = inputs.contains(all.getLast().piece.id());
    if (taken == 0 || (!lastIsInput && (arePlain() || last().mark() == Mark.SETTLED))) {
      return List.of();
    }
    boolean hidesOthers = taken == 1 && lastIsInput && !alone;
    if (arePlain() || (hidesOthers && last().delete() && last().mark() == Mark.PLAIN)) {
      return alone && last().delete() ? List.of() : List.of(last());
    }
    Row outcome = outcome();
    if (outcome == null) {
      outcome = Row.written(last().id(), last().count(), Row.Kind.DELETE, last().write(), 0);
    }
    boolean plain = alone && outcome.revision() == 0;
    return plain && outcome.delete()
        ? List.of()
        : List.of(outcome.as(plain ? Mark.PLAIN : Mark.SETTLED, last().seal()));
  }

  private boolean arePlain() {
    return all.stream().allMatch(each -> each.row.mark() == Mark.PLAIN);
  }
}
