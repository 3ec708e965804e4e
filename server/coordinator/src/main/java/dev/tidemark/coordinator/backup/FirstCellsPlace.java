package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.protocol.CellSurvey;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * How a restore takes the first cell's place. The old one must be stopped, and must stay closed if
 * it starts again. It then waits for another cell's word, so every cell must have it in its log
 * that the old one is replaced. A later cell's place is for the first cell to give.
 *
 * @param cluster that is being restored into
 * @param base where its numbers resume
 * @param heirs the clusters that the backup was restored into before
 */
record FirstCellsPlace(
    LiveCatalog catalog,
    long cluster,
    long base,
    Manifest manifest,
    List<Coordinators> heirs,
    boolean assumeStopped) {
  /** Throws unless it can be taken. It changes nothing. */
  void require(CatalogImage live) {
    if (!assumeStopped) {
      var _ = check(live);
    }
  }

  /**
   * Tells the other cells, which cannot be undone. Returns the backup's catalog, with the first
   * cells that it replaces and those that it leaves running.
   *
   * @param evicted the clusters whose store this one has taken
   */
  CatalogImage take(CatalogImage live, Collection<Long> evicted) {
    CellSurvey survey = check(live);
    List<Coordinators> old = oldFirstCells(survey);
    List<Long> answering = groups(old.stream().filter(catalog::answers));
    List<Long> running = isOfFirst() ? answering : List.of();
    var replaced = new ArrayList<Long>();
    if (!survey.lists().isEmpty()) {
      tellOfStopped(survey, old, live);
      replaced.addAll(groups(old.stream()));
      replaced.removeAll(running);
    }
    var beside = new LinkedHashSet<>(manifest.catalog().provenance().beside());
    beside.addAll(running);
    // It may have answered an earlier restore while it was empty, after one into it had failed.
    beside.remove(cluster);
    var gone = new ArrayList<>(groups(old.stream()));
    gone.addAll(evicted);
    gone.removeAll(answering);
    // A trial copy may later get a node's address, and that node's clients must not write to it.
    boolean isCopy =
        answering.contains(manifest.id().cluster())
            || old.stream()
                .filter(it -> running.contains(it.group()))
                .anyMatch(this::isOfTheService);
    Provenance.BackupId source = isCopy ? manifest.id().withoutAncestor() : succeeding(gone);
    return manifest
        .catalog()
        .replacing(replaced)
        .with(Provenance.ofRestore(source, List.copyOf(beside)));
  }

  /** Whether a running first cell may have the backup's cells, and not a trial's copies of them. */
  private boolean isOfTheService(Coordinators running) {
    CellDirectory.Image saved = manifest.catalog().directory();
    long copy = saved == null ? 0 : saved.cells().lineage().copy();
    return catalog
        .tell(running, List.of())
        .map(list -> list.all().size() > 1 && list.lineage().copy() == copy)
        .orElse(saved != null);
  }

  /**
   * An earlier restore that this one knows nothing of may be the live service, so its clients must
   * not follow ({@code BackupTest}).
   */
  private Provenance.BackupId succeeding(List<Long> gone) {

    var all = new ArrayList<>(gone);
    Provenance.BackupId earlier = manifest.catalog().provenance().restoredFrom();
    if (earlier != null && earlier.ancestor() != 0) {
      all.addAll(List.of(earlier.cluster(), earlier.ancestor()));
      all.addAll(earlier.replaces());
    }
    return manifest.id().replacing(all.stream());
  }

  private void tellOfStopped(CellSurvey survey, List<Coordinators> old, CatalogImage live) {
    // One that is only assumed to be stopped may be the live one beside a trial copy.
    // A group that has moved is listed twice, and nothing runs at its former addresses.
    List<Long> unstopped =
        assumeStopped ? groups(old.stream().filter(it -> !catalog.isStopped(it))) : List.of();
    List<Long> stopped = groups(old.stream().filter(it -> !unstopped.contains(it.group())));
    if (stopped.isEmpty()) {
      return;
    }
    var cells = new ArrayList<>(survey.reached());
    if (!unstopped.isEmpty()) {
      // Its cells would otherwise keep every earlier trial copy on record (BackupTest).
      tell(cells, List.of())
          .forEach(
              (cell, list) -> {
                if (unstopped.contains(list.firstCoordinators().group())) {
                  cells.remove(cell);
                }
              });
    }
    Map<Cells.Member, Cells> told = tell(cells, stopped);
    requireReached(new CellSurvey(survey.lists(), List.copyOf(told.keySet())), live);
    requireStopped(old); // One may have been opened meanwhile.
  }

  private boolean isOfFirst() {
    return CellDirectory.idOf(manifest.catalog()).isFirst();
  }

  /** Returns an empty survey if the restore takes no first cell's place. */
  private CellSurvey check(CatalogImage live) {
    if (!isOfFirst() || lists(live).allMatch(list -> list.all().size() < 2)) {
      if (isOfFirst()) {
        requireKnownToBeACopy();
      }
      return new CellSurvey(List.of(), List.of());
    }
    var survey = CellSurvey.of(lists(live).toList(), cells -> tell(cells, List.of()));
    // A list is numbered from its first cell's last restore, which may have left no note.
    if (survey.lists().stream().anyMatch(list -> list.revision() >= base)) {
      throw EarlierRestores.behind("that the other cells have seen");
    }
    if (survey.lists().stream().anyMatch(list -> list.hasReplaced(cluster))) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "an earlier restore has replaced these coordinators; restore into new ones");
    }
    requireStopped(oldFirstCells(survey));
    requireReached(survey, live);
    return survey;
  }

  /**
   * The backup's cluster may have been cut off, and may have become a first cell since. So it must
   * be stopped, or say itself that it is on its own. Earlier releases' backups have no addresses.
   */
  private void requireKnownToBeACopy() {
    Coordinators source = manifest.coordinators();
    if (assumeStopped
        || source.addresses().isEmpty()
        || source.group() == cluster
        || catalog.isStopped(source)) {
      return;
    }
    Optional<Cells> cells = catalog.tell(source, List.of());
    if (cells.isEmpty() || !cells.get().met().isEmpty()) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          source.whyNotReplaced(cells.isEmpty() ? "the backup's cluster" : "the old first cell"));
    }
  }

  private static List<Long> groups(Stream<Coordinators> all) {
    return all.map(Coordinators::group).filter(it -> it != Coordinators.UNKNOWN.group()).toList();
  }

  private Stream<Cells> lists(CatalogImage live) {
    return Stream.of(manifest.catalog().directory(), live.directory())
        .filter(Objects::nonNull)
        .map(CellDirectory.Image::cells);
  }

  private Map<Cells.Member, Cells> tell(Collection<Cells.Member> cells, List<Long> replaced) {
    var answers = new LinkedHashMap<Cells.Member, Cells>();
    cells.stream()
        .gather(
            Gatherers.mapConcurrent(
                Math.max(1, cells.size()),
                cell -> catalog.tell(cell.coordinators(), replaced).map(it -> Map.entry(cell, it))))
        .flatMap(Optional::stream)
        .forEachOrdered(answer -> answers.put(answer.getKey(), answer.getValue()));
    return answers;
  }

  private List<Coordinators> oldFirstCells(CellSurvey survey) {
    return Stream.of(Stream.of(manifest.coordinators()), heirs.stream(), survey.firstCells())
        .flatMap(each -> each)
        .filter(old -> old.group() != cluster)
        .distinct()
        .toList();
  }

  private void requireStopped(List<Coordinators> old) {
    for (Coordinators each : old) {
      if (!assumeStopped && !catalog.isStopped(each)) {
        throw new TidemarkException(ErrorCode.CONFLICT, each.whyNotReplaced("the old first cell"));
      }
    }
  }

  private void requireReached(CellSurvey survey, CatalogImage live) {
    CellDirectory.Image directory = live.directory();
    List<Cells.Member> joined = directory == null ? List.of() : directory.cells().met();
    Optional<Cells.Member> missing =
        assumeStopped ? Optional.empty() : survey.missing(joined, catalog::isStopped);
    if (missing.isPresent()) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "cell %s cannot be told that the old first cell is replaced, and would let it acknowledge writes again: no coordinator leads it at %s. Start it with the new cluster as --join or, if it is lost, the coordinators that it will be restored into. If you are sure that the old first cell will not start again, add --assume-stopped"
              .formatted(missing.get().name(), missing.get().coordinators().addresses()));
    }
  }
}
