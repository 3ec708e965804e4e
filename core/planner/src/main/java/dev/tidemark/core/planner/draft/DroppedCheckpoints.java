package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.DroppedCollection;
import dev.tidemark.core.catalog.FileUse;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Admits, lists and ends the {@linkplain DroppedCollection checkpoints that drops leave}. */
public final class DroppedCheckpoints {
  /** What takes a pass over one's segments to find out. */
  private record Measure(long heapBytes, long storedBytes, long contents) {
    static Measure of(DroppedCollection dropped) {
      CollectionState state = dropped.state();
      return new Measure(
          CheckpointLedger.ofDropped(state),
          FileUse.needed(state).stream().mapToLong(StoredObject::length).sum(),
          DroppedCollection.contentsOf(state));
    }
  }

  private final PlannerState planner;
  private final Catalog catalog;
  private final Map<Long, Measure> measures = new HashMap<>();
  private long heapBytes;

  DroppedCheckpoints(PlannerState planner) {
    this.planner = planner;
    this.catalog = planner.catalog();
    catalog.dropped().forEach(each -> book(each.id(), Measure.of(each)));
  }

  private void book(long id, Measure measure) {
    measures.put(id, measure);
    heapBytes += measure.heapBytes();
  }

  /**
   * Carries out a user's drop, or refuses it if its checkpoint does not fit.
   *
   * @param drop is given the age until which a checkpoint is kept, or 0 for none
   */
  public <R> R drop(CollectionRuntime runtime, boolean discards, LongFunction<R> drop) {
    if (discards || runtime.state().draft() != null || !keepsCheckpoints()) {
      return drop.apply(0);
    }
    var kept =
        DroppedCollection.of(runtime.state(), catalog.age() + Checkpoints.epochsKept(planner));
    Measure measure = Measure.of(kept);
    requireRoom(runtime, measure);
    R outcome = drop.apply(kept.keptUntil());
    book(kept.id(), measure);
    return outcome;
  }

  /** A cluster that has no other cell moves nothing. */
  private boolean keepsCheckpoints() {
    return catalog.level() >= FeatureLevels.THIRD
        && catalog
            .directory()
            .cells()
            .filter(cells -> !cells.self().isFirst() || cells.all().size() > 1)
            .isPresent();
  }

  /**
   * Each was promised a day, and may be all that is left of its rows, so none gives way. The first
   * is never refused, as it is no larger than the collection that it takes over.
   */
  private void requireRoom(CollectionRuntime runtime, Measure measure) {
    long lack = heapBytes + measure.heapBytes() - planner.settings().droppedBytes();
    if (lack <= 0 || measures.isEmpty()) {
      return;
    }
    String orElse =
        "To keep none, run `tidemark drop %s --discard-changes`, or send {\"discard_changes\": true}"
            .formatted(runtime.name());
    if (lack <= runtime.state().tail().log().heapBytes()) {
      runtime.jobs().flushes().want();
      throw new TidemarkException(
          ErrorCode.BACKLOG,
          "the coordinators have room for this drop's checkpoint only once its small writes are in the store. "
              + orElse);
    }
    throw new TidemarkException(
        ErrorCode.CONFLICT,
        "the coordinators lack %d bytes for this drop's checkpoint. %s. Or discard others with `tidemark dropped`, or give every coordinator a larger heap"
            .formatted(lack, orElse));
  }

  /** Those of one name, or all if that is null, oldest first for each name. */
  public Call.DroppedList list(@Nullable String name) {
    return new Call.DroppedList(
        (name == null ? catalog.dropped() : catalog.dropped(name))
            .stream().map(this::describe).toList());
  }

  private Call.DroppedList.Entry describe(DroppedCollection dropped) {
    Measure measure = Objects.requireNonNull(measures.get(dropped.id()));
    long epochsLeft = Math.max(0, dropped.keptUntil() - catalog.age() - 1);
    return new Call.DroppedList.Entry(
        dropped.id(),
        dropped.name(),
        dropped.state().counters().seal(),
        measure.storedBytes(),
        epochsLeft * planner.settings().epochMs(),
        measure.contents());
  }

  /** No id is used twice, so a late or repeated call frees nothing else. */
  public void discard(String name, List<Long> ids) {
    catalog.dropped(name).stream().filter(each -> ids.contains(each.id())).forEach(this::discard);
  }

  void expire() {
    catalog.dropped().stream()
        .filter(each -> each.keptUntil() <= catalog.age())
        .forEach(this::discard);
  }

  private void discard(DroppedCollection dropped) {
    planner.record(new CatalogRecord.DroppedDiscarded(dropped.name(), dropped.id()));
    planner.garbage().release(dropped);
    heapBytes -= Objects.requireNonNull(measures.remove(dropped.id())).heapBytes();
  }
}
