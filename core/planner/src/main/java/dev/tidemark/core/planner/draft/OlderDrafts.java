package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Upgrader;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Draft;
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
 * the changes since the fork wrongly, so nothing that it carried is trusted ({@code
 * OlderDraftsTest}).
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
    PlannerState planner,
    Runtimes runtimes,
    CarryOver carryOver,
    Consumer<CollectionRuntime> copyAgain) {

  void upgrade() {
    List<CollectionRuntime> older =
        runtimes.all().stream().filter(each -> Upgrader.awaitsUpgrade(each.state())).toList();
    older.forEach(this::upgrade);
  }

  private void upgrade(CollectionRuntime runtime) {
    Draft draft = Objects.requireNonNull(runtime.state().draft());
    ChangesSinceFork sinceFork = Objects.requireNonNull(draft.sinceFork());
    long began = beganNoEarlierThan(sinceFork);
    if (!runtime.state().spec().opaque()) {
      carryOver.lift(runtime);
    }
    runtime.replicas().record(new CatalogRecord.Upgraded(runtime.name(), began));
    CollectionState collection = runtimes.get(DraftName.owner(runtime.name())).state();
    if (!draft.mirrors() || !sinceFork.hasEdits() || !draft.takesWritesOf(collection)) {
      return;
    }
    carryOver.inherit(runtime);
    if (!draft.changed() && runtime.state().sinceFork().map(ChangesSinceFork::missed).isEmpty()) {
      copyAgain.accept(runtime);
    } else if (runtime.state().newestSpec().retypesAnyOf(sinceFork.source())) {
      CarryOver.miss(runtime, "the conditions that 0.4.0 judged by another type of field");
    } else if (planner.catalog().age() > began + BuildRules.SURE_EPOCHS) {
      CarryOver.miss(runtime, "the writes that 0.4.0 may have judged by an expired revision");
    }
  }

  /** 0.4.0 did not note when. But the files of the start were named by then. */
  private long beganNoEarlierThan(ChangesSinceFork sinceFork) {
    Catalog catalog = planner.catalog();
    return sinceFork.start().pieces().stream()
        .flatMap(piece -> FileName.parse(piece.content().rows().file()).stream())
        .mapToLong(file -> file.uploadEpoch() - catalog.skippedEpochs())
        .reduce(0, Math::max);
  }
}
