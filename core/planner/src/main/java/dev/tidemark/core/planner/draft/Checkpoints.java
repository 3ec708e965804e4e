package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CheckpointList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes, lists and expires checkpoints, and saves the editions that leave one behind. */
public final class Checkpoints {
  private static final long AUTOMATIC_MS = TimeUnit.DAYS.toMillis(1);
  private static final int MAX_NAMED = 100;

  /** Enough for a publish every minute. */
  private static final int MAX_AUTOMATIC = 1_500;

  private final PlannerState planner;
  private final Runtimes runtimes;
  private final SinceForkFeed feed;
  private final CheckpointLedger ledger;
  private final DroppedCheckpoints ofDropped;

  Checkpoints(PlannerState planner, Runtimes runtimes, SinceForkFeed feed) {
    this.feed = feed;
    this.planner = planner;
    this.runtimes = runtimes;
    this.ledger = new CheckpointLedger(planner.catalog(), planner.settings().checkpointBytes());
    this.ofDropped = new DroppedCheckpoints(planner);
  }

  public DroppedCheckpoints ofDropped() {
    return ofDropped;
  }

  /** How long an automatic checkpoint lasts. The present epoch may be nearly over. */
  static long epochsKept(PlannerState planner) {
    return Math.ceilDiv(AUTOMATIC_MS, planner.settings().epochMs()) + 1;
  }

  void set(CollectionRuntime runtime, String name, boolean kept) {
    CollectionState state = runtime.state();
    if (!kept) {
      drop(runtime, find(state, name));
      return;
    }
    if (state.checkpoints().stream()
            .filter(each -> !each.expires() && !each.name().equals(name))
            .count()
        >= MAX_NAMED) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "a collection keeps at most " + MAX_NAMED + " named checkpoints; delete one first");
    }
    for (Waiting change : unloadedReplacements(runtime)) {
      if (runtime.losses().hasBadFile(change)) {
        throw new TidemarkException(
            ErrorCode.CONFLICT,
            "the checkpoint could never be served, since change %d has a bad file; submit another change in its place first"
                .formatted(change.number()));
      }
    }
    long lack = ledger.lack(state, with(state, name));
    if (lack > 0 && lack <= state.tail().log().heapBytes()) {
      runtime.jobs().flushes().want();
      throw new TidemarkException(
          ErrorCode.BACKLOG,
          "the coordinators have room for this checkpoint only once its small writes are in the store");
    }
    if (lack > 0) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "the coordinators lack %d bytes for this checkpoint; delete others, or give every coordinator a larger heap"
              .formatted(lack));
    }
    runtime
        .replicas()
        .record(new CatalogRecord.Checkpointed(runtime.name(), name, Checkpoint.NEVER));
    ledger.book(runtime.state());
  }

  /** A collection's checkpoints, as they would be with a new one of this name. */
  private static List<Checkpoint> with(CollectionState state, String name) {
    return Stream.concat(
            state.checkpoints().stream().filter(each -> !each.name().equals(name)),
            Stream.of(new Checkpoint(name, SavedRows.of(state), Checkpoint.NEVER)))
        .toList();
  }

  /**
   * Saves {@code rows} as the collection's next edition if they fit, and keeps what they replace.
   *
   * @param above the highest change number that their own line of versions has given out
   * @param target the checkpoint that this rolls back to, if it does
   * @return the edition's change
   */
  long open(
      CollectionRuntime runtime,
      SavedRows rows,
      long above,
      @Nullable String target,
      CatalogRecord.OfCollection record) {
    Waiting.Seal edition = rows.asEditionOf(runtime.state().spec());
    runtime.gate().quota().admitEdition(edition);
    runtime
        .writes()
        .admitEdition(
            rows,
            record instanceof CatalogRecord.Published published
                ? runtimes.get(published.draft()).replicas()
                : null);
    long change = Math.max(above, runtime.state().counters().change()) + 1;
    long expiresAt = planner.catalog().uploadEpoch() + epochsKept(planner);
    String name = unusedName(runtime.state(), "before-" + change);
    requireRoomForAutomatic(runtime.state(), name, target);
    requireRoomForTail(runtime);
    feed.catchUpDraftsOf(runtime.name()); // Writes may have come while the switch waited.
    keepReplaced(runtime, name, expiresAt);
    runtime.replicas().record(record);
    runtime.replicas().wake();
    return change;
  }

  /**
   * A switch moves the tail into a checkpoint, and so frees its room. With no worker to build them,
   * one tail after another piled up there until the heap was gone ({@code HeapSharesTest}).
   */
  private void requireRoomForTail(CollectionRuntime runtime) {
    if (!planner.heap().hasRoomToKeepTail(runtime.state())) {
      runtime.jobs().flushes().want();
      throw new TidemarkException(
          ErrorCode.BACKLOG,
          "the coordinators have room for a checkpoint of the rows that this replaces only once more small writes are in the store");
    }
  }

  private static String unusedName(CollectionState state, String wanted) {
    String name = wanted;
    while (state.checkpoint(name).isPresent()) {
      name += "-"; // The user has taken the name.
    }
    return name;
  }

  /**
   * A checkpoint has a pipeline's outputs in place of their inputs, and with a bad one could never
   * be served ({@code OpaqueHistoryTest}). So those that are known to be bad are left out. If any
   * other file has yet to be loaded, a second checkpoint keeps what is served ({@code
   * RefusedFilesTest}).
   */
  private void keepReplaced(CollectionRuntime runtime, String name, long expiresAt) {
    unloadedReplacements(runtime).stream()
        .filter(runtime.losses()::hasBadFile)
        .toList()
        .forEach(runtime.losses()::discard);
    runtime.replicas().record(new CatalogRecord.Checkpointed(runtime.name(), name, expiresAt));
    List<Waiting> unloaded = unloadedReplacements(runtime);
    String second = unusedName(runtime.state(), name + "-inputs");
    if (canKeepServed(runtime.state())) {
      runtime
          .replicas()
          .record(new CatalogRecord.CheckpointedServed(runtime.name(), second, expiresAt));
    } else if (!unloaded.isEmpty()) {
      unloaded.forEach(runtime.losses()::discard);
      runtime.replicas().record(new CatalogRecord.Checkpointed(runtime.name(), second, expiresAt));
    }
    ledger.book(runtime.state());
  }

  /** Whether files wait for an own engine, and the positions without them are known. */
  private boolean canKeepServed(CollectionState state) {
    return state.spec().opaque()
        && state.opening() == null
        && state.waiting().stream().anyMatch(it -> !it.objects().isEmpty())
        && (state.sources().isEmpty()
            || state.waiting().stream()
                .noneMatch(it -> it instanceof Waiting.Seal seal && seal.moved() == null));
  }

  /** Refuses a publish whose only checkpoint would have a seal that is known to be bad. */
  void requireUndo(CollectionRuntime runtime) {
    CollectionState state = runtime.state();
    if (state.spec().opaque()
        && state.opening() == null
        && !canKeepServed(state)
        && state.waiting().stream()
            .filter(Waiting.Seal.class::isInstance)
            .anyMatch(runtime.losses()::hasBadFile)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "this could not be rolled back, since a seal of %s has a bad file; withdraw or replace that first, or publish with discard_changes"
              .formatted(runtime.name()));
    }
  }

  /** The compactions and swaps with files that an own engine has yet to accept. */
  private static List<Waiting> unloadedReplacements(CollectionRuntime runtime) {
    CollectionState state = runtime.state();
    return state.waiting().stream()
        .filter(
            it -> state.spec().opaque() && !(it instanceof Waiting.Seal) && !it.objects().isEmpty())
        .toList();
  }

  /**
   * Each was promised a day, and may be all that is left of its rows, so none gives way. A
   * collection's first is never refused, as it is no larger than the rows that it takes over. Nor
   * does a rollback count its target, which the refusal must not name (HistoryTest).
   */
  private void requireRoomForAutomatic(
      CollectionState state, String name, @Nullable String target) {
    List<Checkpoint> automatic =
        state.checkpoints().stream()
            .filter(each -> each.expires() && !each.name().equals(target))
            .toList();
    boolean tooMany = automatic.size() >= MAX_AUTOMATIC;
    if (tooMany || (!automatic.isEmpty() && ledger.lack(state, with(state, name)) > 0)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "%s. Wait until others expire, or delete some, as with: tidemark checkpoint %s %s --delete"
              .formatted(
                  tooMany
                      ? "a collection keeps at most " + MAX_AUTOMATIC + " automatic checkpoints"
                      : "the coordinators need a larger heap to keep a checkpoint of the rows that this replaces",
                  state.spec().name(),
                  automatic.getFirst().name()));
    }
  }

  public void requireRoomToRestore(CollectionState state) {
    long lack = ledger.lackOfNew(state);
    if (lack > 0) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "the coordinators lack %d bytes for the collection's checkpoints. Restore it --without-checkpoints, or give every coordinator a larger heap"
              .formatted(lack));
    }
  }

  /** Takes in a collection that has come with its checkpoints. */
  public void restored(CollectionState state) {
    ledger.book(state);
  }

  /** To be called as each upload epoch begins. */
  public void expire() {
    ofDropped.expire();
    ledger.forgetDropped();
    for (String name : ledger.collections()) {
      CollectionRuntime runtime = runtimes.get(name);
      for (Checkpoint each : runtime.state().checkpoints()) {
        if (each.expires() && each.expiresAt() <= planner.catalog().uploadEpoch()) {
          drop(runtime, each);
        }
      }
    }
  }

  public CheckpointList list(CollectionRuntime runtime) {
    return new CheckpointList(runtime.state().checkpoints().stream().map(this::describe).toList());
  }

  private CheckpointList.Entry describe(Checkpoint checkpoint) {
    SavedRows rows = checkpoint.rows();
    long epochsLeft = checkpoint.expiresAt() - planner.catalog().uploadEpoch() - 1;
    return new CheckpointList.Entry(
        checkpoint.name(),
        rows.through(),
        rows.spec().shards(),
        (int) rows.pieces().stream().filter(piece -> !piece.isSummary()).count(),
        rows.charge(),
        checkpoint.expires() ? Long.valueOf(epochsLeft * planner.settings().epochMs()) : null);
  }

  private void drop(CollectionRuntime runtime, Checkpoint checkpoint) {
    runtime
        .replicas()
        .record(new CatalogRecord.CheckpointDropped(runtime.name(), checkpoint.name()));
    ledger.book(runtime.state());
  }

  static Checkpoint find(CollectionState state, String name) {
    return state.checkpoint(name).orElseThrow(() -> Checkpoint.missing(state.spec().name(), name));
  }
}
