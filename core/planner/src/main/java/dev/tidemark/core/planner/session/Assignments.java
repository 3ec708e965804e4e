package dev.tidemark.core.planner.session;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.HeldObjects;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.planner.state.Told;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.VersionDelta;
import dev.tidemark.model.Served;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells a node what it should hold of a collection, as a difference from what it was last told. */
final class Assignments {
  /** The last difference that was worked out. A collection's replicas mostly need the same. */
  private static final class LastDelta {
    private @Nullable Version base;
    private @Nullable Version version;
    private @Nullable VersionDelta delta;

    @SuppressWarnings("ReferenceEquality") // A version's number is unique only in its collection.
    VersionDelta between(@Nullable Version from, Version to) {
      if (delta == null || from != base || to != version) {
        base = from;
        version = to;
        delta = VersionDelta.between(from, to);
      }
      return delta;
    }
  }

  private final LastDelta currents = new LastDelta();
  private final LastDelta nexts = new LastDelta();

  /** The next assignment, which counts as told from now on, or null if nothing has changed. */
  @Nullable Assignment next(CollectionRuntime runtime, ReplicaState replica) {
    CollectionState state = runtime.state();
    Told.Last last = replica.told().last();
    Route offer =
        runtime
            .barrier()
            .offer(
                replica,
                (state.draft() != null || !state.placement().leaving().isEmpty())
                    && runtime.admission().awaitsRoom());
    HeldObjects held = replica.held();
    List<HeldObjects.Stage> stages = held.stages();
    // A copy that is wanted again may have its slices still, but its tail waits to be told
    // .
    if (offer == null
        && last != null
        && (replica.active().isEmpty() || replica.activation().isTold())
        && last.entry() == replica.isEntry()
        && last.spec().equals(state.spec())
        && isSame(last.slices(), held.slices())
        && isSame(last.stages(), stages)) {
      return null;
    }
    Version current = state.current();
    Version next = state.next() == null ? null : state.next().version();
    var told = new Told.Last(state.spec(), current, next, held.slices(), stages, replica.isEntry());
    replica.told().last(told);
    var slices = new ArrayList<SliceId>(told.slices().size());
    for (HeldObjects.Slice slice : told.slices()) {
      slices.add(slice.id());
    }
    var staged = new ArrayList<Assignment.Staged>(stages.size());
    for (HeldObjects.Stage stage : stages) {
      staged.add(new Assignment.Staged(stage.change().number(), stage.objects()));
    }
    Version base =
        last == null ? null : isSame(last.next(), current) ? last.next() : last.current();
    Served served = runtime.replicas().served();
    return new Assignment(
        runtime.name(),
        last != null && last.spec().equals(state.spec()) ? null : state.spec(),
        currents.between(base, current),
        next == null
            ? null
            : nexts.between(last != null && isSame(last.next(), next) ? next : current, next),
        slices,
        staged,
        offer,
        told.entry(),
        next == null || state.opening() == null ? null : state.newestSpec(),
        served.length() == 0 ? null : served,
        !runtime.replicas().lengths().isReached());
  }

  private static boolean isSame(@Nullable Version a, Version b) {
    return a != null && a.number() == b.number();
  }

  @SuppressWarnings("ReferenceEquality") // One that was dropped and held again must be told again.
  private static <T> boolean isSame(List<T> told, List<T> held) {
    if (told == held || told.size() != held.size()) {
      return told == held;
    }
    for (int at = 0; at < told.size(); at++) {
      if (told.get(at) != held.get(at)) {
        return false;
      }
    }
    return true;
  }
}
