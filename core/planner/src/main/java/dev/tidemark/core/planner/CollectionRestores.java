package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Receipts;
import dev.tidemark.core.catalog.RestoreLease;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.SavedCollection;
import dev.tidemark.core.planner.RestoreStep.Progress;
import dev.tidemark.core.planner.cells.Membership;
import dev.tidemark.core.planner.draft.Checkpoints;
import dev.tidemark.core.planner.placement.FirstCopies;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of restoring one collection into a running cluster. The operator's command
 * copies the files. One record then adds the whole collection, in the turn that gives its copies
 * their memory. Nothing is kept here between steps, so a new leader goes on where the last stopped.
 */
record CollectionRestores(
    PlannerState planner,
    Runtimes runtimes,
    Membership membership,
    Checkpoints checkpoints,
    FirstCopies copies) {

  /** See {@link Planner#restore}. */
  void handle(RestoreStep step, Call.@Nullable Home home, long base, Responder<Progress> to) {
    refusing(
        to,
        () -> {
          switch (step) {
            case RestoreStep.Check(String name, SavedCollection saved) ->
                withPlan(saved, to, plan -> check(name, saved, plan));
            case RestoreStep.Begin(String name) -> reply(to, begin(name, home));
            case RestoreStep.Inherit some -> reply(to, inherit(some));
            case RestoreStep.Renew(String name, long id) -> reply(to, renew(name, id));
            case RestoreStep.Commit(SavedCollection saved) ->
                withPlan(saved, to, plan -> commit(saved, plan, home, base));
          }
        });
  }

  private void withPlan(
      SavedCollection saved,
      Responder<Progress> to,
      Function<FirstCopies.@Nullable Plan, Progress> step) {
    copies.plan(saved.state(), plan -> refusing(to, () -> reply(to, step.apply(plan))));
  }

  private void reply(Responder<Progress> to, Progress progress) {
    planner.output().answer(() -> to.reply(progress));
  }

  private void refusing(Responder<Progress> to, Runnable work) {
    try {
      work.run();
    } catch (TidemarkException refusal) {
      planner.output().answer(() -> to.refuse(refusal));
    }
  }

  private Progress check(String name, SavedCollection saved, FirstCopies.@Nullable Plan plan) {
    var _ = admit(name, saved, plan);
    return progress(0, false);
  }

  private Progress begin(String name, Call.@Nullable Home home) {
    requireFree(name);
    membership.admit(home);
    long id = Breaks.nextId(planner.catalog());
    planner.record(new CatalogRecord.RestoreLeased(id));
    return progress(id, false);
  }

  private Progress renew(String name, long id) {
    if (isDone(name, id)) {
      return progress(id, isSearchable(runtimes.get(name)));
    }
    planner.record(new CatalogRecord.RestoreLeased(id));
    return progress(id, false);
  }

  private Progress inherit(RestoreStep.Inherit some) {
    if (!isDone(some.collection(), some.keys().id())) {
      Receipts receipts = planner.catalog().receipts();
      if (receipts.size() + some.left() > receipts.limit()) {
        throw new TidemarkException(
            ErrorCode.NO_ROOM,
            "the coordinators have no room for the collection's recent idempotency keys. Those expire within a quarter of an hour, so try again then, or give every coordinator a larger heap");
      }
      planner.record(some.keys());
    }
    return progress(some.keys().id(), false);
  }

  /** Its own writes are below the gap that the restore has left in its numbers. */
  private static boolean isSearchable(CollectionRuntime runtime) {
    CollectionState state = runtime.state();
    long restored = state.spec().lost().getLast().after();
    boolean served =
        state.waiting().stream().allMatch(change -> change.number() > restored)
            && !runtime.replicas().servedTail().waitsBefore(restored)
            && runtime.replicas().lengths().isReached()
            && runtime.isSearchableThrough(Math.min(restored, state.current().through()));
    return served || state.isAsleep(); // A search wakes a sleeper, with every write.
  }

  private Progress commit(
      SavedCollection saved, FirstCopies.@Nullable Plan plan, Call.@Nullable Home home, long base) {
    long id = saved.state().spec().id();
    if (!isDone(saved.name(), id)) {
      List<Copy> placed = admit(saved.name(), saved, plan);
      membership.receive(saved.name(), home);
      planner.record(saved.into(planner.catalog(), base));
      CollectionRuntime runtime = runtimes.add(saved.name());
      checkpoints.restored(runtime.state());
      copies.place(runtime, placed);
    }
    return progress(id, false);
  }

  /** Whether the collection has been restored. If not, it throws unless it still can be. */
  private boolean isDone(String name, long id) {
    if (planner.catalog().collection(name).filter(it -> it.spec().id() == id).isPresent()) {
      return true;
    }
    return switch (RestoreLease.of(planner.catalog(), id)) {
      case HELD -> false;
      case USED -> throw conflict(name + " was restored, and has been dropped since");
      case LAPSED ->
          throw conflict(
              "this restore was out of touch with the coordinators for too long, and its files may be gone; run it again");
    };
  }

  /** Where its copies fit. It throws if anything of it does not. */
  private List<Copy> admit(String name, SavedCollection saved, FirstCopies.@Nullable Plan plan) {
    Catalog catalog = planner.catalog();
    requireFree(name);
    if (saved.level() > catalog.level()) {
      throw conflict(
          "the collection is of feature level %d, and this cluster is at %d: upgrade it, and finalize"
              .formatted(saved.level(), catalog.level()));
    }
    if (!saved.state().tail().isEmpty() && catalog.level() < FeatureLevels.THIRD) {
      throw conflict(
          "the collection has small writes that are in no segment, which this release serves only after 'tidemark upgrade finalize'");
    }
    long tail = saved.state().tail().log().heapBytes();
    long lack = catalog.tailBytesWithCopies() + tail - planner.settings().tailBytes();
    if (tail > 0 && lack > 0) {
      throw new TidemarkException(
          ErrorCode.NO_ROOM,
          "the coordinators lack %d bytes for the collection's small writes. Try again when fewer wait for the store, or give every coordinator a larger heap"
              .formatted(lack));
    }
    planner.heap().admitNew(saved.state().spec());
    checkpoints.requireRoomToRestore(saved.state());
    return copies.thatFit(plan);
  }

  private void requireFree(String name) {
    membership.cells().requireNoClash(name);
    if (planner.catalog().collection(name).isPresent()) {
      throw conflict(
          "collection " + name + " exists. Drop it first, or restore under another name with --as");
    }
  }

  private Progress progress(long id, boolean searchable) {

    return new Progress(
        id, planner.catalog().uploadEpoch(), searchable, planner.settings().epochMs());
  }

  private static TidemarkException conflict(String why) {
    return new TidemarkException(ErrorCode.CONFLICT, why);
  }
}
