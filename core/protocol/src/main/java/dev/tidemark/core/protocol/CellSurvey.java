package dev.tidemark.core.protocol;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a restore of the first cell finds out about the service: from the backup, from the new
 * cluster and from the later cells. See {@link Lineage}.
 *
 * @param reached the cells that have answered
 */
public record CellSurvey(List<Cells> lists, List<Cells.Member> reached) {
  /**
   * Finds the cells that are newer than the backup through those that it names.
   *
   * @param ask gives the lists of those that answer
   */
  public static CellSurvey of(
      List<Cells> known, Function<List<Cells.Member>, Map<Cells.Member, Cells>> ask) {
    var survey = new CellSurvey(new ArrayList<>(known), new ArrayList<>());
    var asked = new HashSet<Coordinators>();
    while (true) {
      List<Cells.Member> next =
          survey.laterCells().filter(cell -> asked.add(cell.coordinators())).toList();
      if (next.isEmpty()) {
        return survey;
      }
      Map<Cells.Member, Cells> answers = ask.apply(next);
      survey.reached.addAll(answers.keySet());
      survey.lists.addAll(answers.values());
    }
  }

  /** The first cells that gave out the lists. One may be a restore that left no note. */
  public Stream<Coordinators> firstCells() {
    return lists.stream()
        .map(Cells::firstCoordinators)
        .filter(first -> !first.equals(Coordinators.UNKNOWN));
  }

  /**
   * A cell that the restore needs, and has not reached. When the whole service is lost, each
   * stopped cell has new coordinators under its name, and those will do. Any others of that name
   * may be ones that it has replaced (CellHistoriesTest).
   *
   * @param joined the cells of the new cluster
   */
  public Optional<Cells.Member> missing(
      List<Cells.Member> joined, Predicate<Coordinators> isStopped) {
    return laterCells()
        .filter(cell -> !isReached(cell))
        .filter(
            cell ->
                joined.stream().noneMatch(it -> it.name().equals(cell.name()) && isReached(it))
                    || !isStopped.test(cell.coordinators()))
        .findFirst();
  }

  private boolean isReached(Cells.Member cell) {
    return reached.stream()
        .anyMatch(
            it ->
                cell.is(it.name(), it.coordinators().group())
                    && (isCurrent(it) || !cell.coordinators().equals(Coordinators.UNKNOWN)));
  }

  private boolean isCurrent(Cells.Member cell) {
    return !cell.id().isFirst() && lists.stream().noneMatch(list -> isGone(cell.id(), list));
  }

  private Stream<Cells.Member> laterCells() {
    return lists.stream().flatMap(list -> list.all().stream()).filter(this::isCurrent);
  }

  /** Whether it was forgotten, or restored elsewhere, so that its word counts no more. */
  private static boolean isGone(CellId id, Cells list) {
    return list.hasForgotten(id)
        || list.find(id.name())
            .map(Cells.Member::id)
            .filter(heir -> heir.succeeds(id) && !heir.beforeBreaks().equals(id.beforeBreaks()))
            .isPresent();
  }
}
