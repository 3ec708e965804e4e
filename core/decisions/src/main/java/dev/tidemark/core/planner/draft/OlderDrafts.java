package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.catalog.Draft;
import dev.tidemark.core.catalog.Trail;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.FileName;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Brings the drafts that 0.4.0 began under this release's rules, once. That release carried some of
 * a trail wrongly, so nothing that it carried is trusted ({@code OlderDraftsTest}).
 *
 * <ul>
 *   <li>What lies on top of a draft's own rows is lifted off, and carried again.
 *   <li>A copy that follows has no such top. With no writes of its own it is copied again.
 *   <li>With some, its publish is refused if it may have judged a line otherwise.
 * </ul>
 *
 * @param copyAgain replaces a draft by one like it that begins now
 */
record OlderDrafts(
    PlannerState planner, Runtimes runtimes, Trails trails, Consumer<CollectionRuntime> copyAgain) {

  void upgrade() {
    List<CollectionRuntime> older =
        runtimes.all().stream()
            .filter(each -> each.state().trail().filter(trail -> !trail.inFormat4()).isPresent())
            .toList();
    older.forEach(this::upgrade);
  }

  private void upgrade(CollectionRuntime runtime) {
    Draft draft = Objects.requireNonNull(runtime.state().draft());
    Trail trail = Objects.requireNonNull(draft.trail());
    long began = beganNoEarlierThan(trail);
    if (!runtime.state().spec().opaque()) {
      trails.lift(runtime);
    }
    runtime.replicas().record(new CatalogRecord.Upgraded(runtime.name(), began));
    CollectionState collection = runtimes.get(DraftName.owner(runtime.name())).state();
    if (!draft.mirrors() || !trail.hasEdits() || !draft.takesWritesOf(collection)) {
      return;
    }
    trails.inherit(runtime);
    if (!draft.changed() && runtime.state().trail().map(Trail::missed).isEmpty()) {
      copyAgain.accept(runtime);
    } else if (runtime.state().newestSpec().retypesAnyOf(trail.source())) {
      Trails.miss(runtime, "the conditions that 0.4.0 judged by another type of field");
    } else if (planner.catalog().age() > began + BuildRules.SURE_EPOCHS) {
      Trails.miss(runtime, "the writes that 0.4.0 may have judged by an expired revision");
    }
  }

  /** 0.4.0 did not note when. But the files of the start were named by then. */
  private long beganNoEarlierThan(Trail trail) {
    Catalog catalog = planner.catalog();
    return trail.start().pieces().stream()
        .flatMap(piece -> FileName.parse(piece.content().rows().file()).stream())
        .mapToLong(file -> file.uploadEpoch() - catalog.skippedEpochs())
        .reduce(0, Math::max);
  }
}
