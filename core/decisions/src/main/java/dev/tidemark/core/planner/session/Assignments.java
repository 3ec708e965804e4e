package dev.tidemark.core.planner.session;

import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.HeldObjects;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.core.protocol.VersionDelta;
import dev.tidemark.model.Version;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells a node what it should hold of a collection, as a difference from what it was last told. */
final class Assignments {
  private Assignments() {}

  /** The next assignment, which counts as told from now on, or null if nothing has changed. */
  static @Nullable Assignment next(
      NodeSession session, CollectionRuntime runtime, ReplicaState replica) {
    CollectionState state = runtime.state();
    NodeSession.Told last = session.told.get(replica);
    Route offer =
        runtime
            .barrier()
            .offer(
                replica,
                (state.draft() != null || !state.placement().leaving().isEmpty())
                    && runtime.admission().awaitsRoom());
    HeldObjects held = replica.held();
    List<HeldObjects.Stage> stages = held.stages();
    if (offer == null
        && last != null
        && last.entry() == replica.isEntry()
        && last.spec().equals(state.spec())
        && isSame(last.slices(), held.slices())
        && isSame(last.stages(), stages)) {
      return null;
    }
    Version current = state.current();
    Version next = state.next() == null ? null : state.next().version();
    var told =
        new NodeSession.Told(
            state.spec(), current, next, List.copyOf(held.slices()), stages, replica.isEntry());
    session.told.put(replica, told);
    Version base =
        last == null ? null : isSame(last.next(), current) ? last.next() : last.current();
    return new Assignment(
        runtime.name(),
        last != null && last.spec().equals(state.spec()) ? null : state.spec(),
        VersionDelta.between(base, current),
        next == null
            ? null
            : VersionDelta.between(
                last != null && isSame(last.next(), next) ? next : current, next),
        told.slices().stream().map(HeldObjects.Slice::id).toList(),
        told.stages().stream()
            .map(stage -> new Assignment.Staged(stage.change().number(), stage.objects()))
            .toList(),
        offer,
        told.entry(),
        next == null || state.opening() == null ? null : state.newestSpec());
  }

  private static boolean isSame(@Nullable Version a, Version b) {
    return a != null && a.number() == b.number();
  }

  @SuppressWarnings("ReferenceEquality") // One that was dropped and held again must be told again.
  private static <T> boolean isSame(List<T> told, Collection<T> held) {
    Iterator<T> each = held.iterator();
    return told.size() == held.size() && told.stream().allMatch(old -> old == each.next());
  }
}
