package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.collection.Transfer;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.jobs.Conversions;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.Field;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.TidemarkException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that a publish overwrites only what its draft saw. Every change that a collection
 * acknowledges is put on each draft's {@link ChangesSinceFork}, or marks that as having missed it.
 * The changes are carried into the draft while that is being published, and all along if it
 * follows.
 */
public final class CarryOver {
  /**
   * A draft that follows takes the collection's changes in once it has had no write of its own for
   * this long.
   */
  private static final long QUIET_MS = 1_000;

  private static final long UNKNOWN = -1;

  /** A publish. It outlasts one call, since carrying many changes over may. */
  private static final class Publishing {
    final boolean discards;
    final boolean discardsRevisions;
    long askedAt;

    /** Whether it does without the collection's revisions, as it also may if they are lost. */
    boolean forgets;

    /** Whether the revisions must wait, since the draft's own rows have yet to be counted. */
    boolean awaitsCount;

    /** The draft's newest seal once it had taken in all that was there when the publish began. */
    long bulk = UNKNOWN;

    Publishing(Call.Publish call) {
      discards = call.discardChanges();
      discardsRevisions = call.discardRevisions();
      forgets = discardsRevisions;
    }

    boolean isLike(Call.Publish call) {
      return discards == call.discardChanges() && discardsRevisions == call.discardRevisions();
    }

    boolean discardsMoreThan(Call.Publish call) {
      return discards != call.discardChanges()
          ? discards
          : discardsRevisions && !call.discardRevisions();
    }
  }

  private final PlannerState planner;
  private final Runtimes runtimes;
  private final Map<CollectionRuntime, Publishing> publishing = new LinkedHashMap<>();

  /** The drafts that may have something to carry. */
  private final Set<CollectionRuntime> behind = new LinkedHashSet<>();

  public CarryOver(PlannerState planner, Runtimes runtimes) {
    this.planner = planner;
    this.runtimes = runtimes;
    runtimes.all().stream().filter(each -> each.replicas().isDraft()).forEach(behind::add);
  }

  /** To be called before a write is saved. A draft's own rows go beneath all that it carries. */
  private void writing(CollectionRuntime runtime) {
    if (runtime.replicas().isDraft()) {
      publishing.remove(runtime);
      lift(runtime);
    }
  }

  /**
   * To be called before a change is saved. All that changes a draft's rows goes beneath what it
   * carries, as in {@link #writing}. Gives the change with the ids that its segments then have.
   */
  public Change changing(CollectionRuntime runtime, Change change) {
    CollectionState state = runtime.state();
    if (state.draft() == null || !(change instanceof Change.Seal || state.spec().opaque())) {
      return change;
    }
    writing(runtime);
    return OwnSegments.beneathCarried(state)
        .map(own -> own.renamed(change, runtime.state()))
        .orElse(change);
  }

  /**
   * To be called before a change is checked. A write whose worker had not heard that a draft needs
   * its deletes is built again.
   */
  public void checking(CollectionRuntime runtime, Call.Submit call) {
    if (call.dropsDeletes() && planner.catalog().draftsNeedDeletesOf(runtime.state())) {
      throw new TidemarkException(
          ErrorCode.CONFLICT, "these objects lack deletes that a draft needs; build them again");
    }
    if (call.change() instanceof Change.Seal) {
      checkingWrite(runtime);
    }
    OwnSegments.beneathCarried(runtime.state()).ifPresent(own -> own.requireAllOf(call.change()));
  }

  /**
   * A write that was checked while a publish had given the draft its collection's definitions is
   * checked again without them ({@code SwitchesTest}).
   */
  private void checkingWrite(CollectionRuntime runtime) {
    if (hasDefinitionsOnTop(runtime)) {
      Publishing its = publishing.get(runtime);
      if (its != null && planner.now() - its.askedAt < QUIET_MS) {
        // It would lay them on again before the write came back, and neither would ever end.
        throw new TidemarkException(ErrorCode.BACKLOG, runtime.name() + " is being published");
      }
      publishing.remove(runtime);
      lift(runtime);
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "these objects were built for a publish of %s; fetch the build rules and build again"
              .formatted(runtime.name()));
    }
  }

  /**
   * To be called before a field is added or indexed anew. A draft's own definition goes beneath all
   * that it carries, which may lack the collection's values for that field ({@code RebuildTest}).
   */
  public CollectionRuntime redefining(CollectionRuntime runtime) {
    if (runtime
        .state()
        .sinceFork()
        .map(ChangesSinceFork::overlay)
        .map(ChangesSinceFork.Overlay::taken)
        .isPresent()) {
      publishing.remove(runtime);
      lift(runtime);
    }
    return runtime;
  }

  private static boolean hasDefinitionsOnTop(CollectionRuntime runtime) {
    CollectionState state = runtime.state();
    return state
        .sinceFork()
        .map(ChangesSinceFork::overlay)
        .filter(it -> it.taken() != null && !it.beneath().spec().hasLayoutOf(state.newestSpec()))
        .isPresent();
  }

  /** To be called once a change has been saved, with the collection as it was {@code before}. */
  public void saved(
      CollectionRuntime collection,
      CollectionState before,
      Call.Submit call,
      Map<String, Long> sources) {
    CollectionSpec source = collection.state().newestSpec();
    call.writes().stream()
        .filter(Call.Write::byFilter)
        .findAny()
        .ifPresent(write -> refilter(collection, write));
    boolean onlyAdds = call.change() instanceof Change.Seal seal && !seal.alters();
    if (!onlyAdds && !source.opaque()) {
      return; // It changes no row, as the cluster has checked even of a pipeline's.
    }
    if (call.change() instanceof Change.Withdraw
        && before.draft() != null
        && takesWrites(collection)) {
      new OpaqueMirror(collection).followPositionsOf(collectionOf(collection));
    }
    long change = collection.state().counters().change();
    for (String name : planner.catalog().draftsOf(collection.name())) {
      CollectionRuntime draft = runtimes.get(name);
      if (!takesWrites(draft)) {
        continue;
      } else if (!onlyAdds) {
        new OpaqueMirror(draft).take(before, call.change(), collection.state());
      } else if (source.opaque() && source.shards() != draft.state().newestSpec().shards()) {
        miss(draft, "change %d, which was built for %d shards".formatted(change, source.shards()));
      } else {
        boolean byFilter = call.writes().stream().anyMatch(Call.Write::byFilter);
        follow(draft, new CatalogRecord.Followed(name, sources, byFilter));
      }
      draft.replicas().wake();
    }
  }

  /**
   * The search of a delete by filter saw the carried changes that have just been lifted off, which
   * can hide a draft's own rows. Or it had none, since the draft lacks memory.
   */
  private void refilter(CollectionRuntime runtime, Call.Write saved) {
    if (saved.matchedBefore(runtime.state().newestSpec())) {
      runtime.replicas().record(new CatalogRecord.Refiltered(runtime.name()));
    }
  }

  /** Adds some of the collection's writes to a draft's changes since the fork. */
  void follow(CollectionRuntime draft, CatalogRecord.OfChangesSinceFork writes) {
    // Any other draft may yet be published without them, by one who discards changes.
    if (Objects.requireNonNull(draft.state().draft()).follows()) {
      inherit(draft);
    }
    draft.replicas().record(writes);
    behind.add(draft);
  }

  /** Carries over what is due. */
  void advance() {
    if (!publishing.isEmpty()) {
      publishing.keySet().removeIf(draft -> draft.replicas().isDropped());
      publishing.entrySet().stream()
          .filter(each -> planner.now() - each.getValue().askedAt > Drafts.RESUMABLE_MS)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::refused);
    }
    if (!behind.isEmpty()) {
      behind.removeIf(draft -> draft.replicas().isDropped() || (carry(draft) && !gathers(draft)));
    }
  }

  /**
   * Gets a draft ready to be published, and says whether it has all the changes since the fork that
   * it should, with all but the newest writes in service.
   */
  boolean prepare(PublishChecks publish) {
    CollectionRuntime draft = publish.draft();
    Call.Publish call = publish.call();
    boolean discards = call.discardChanges();
    Publishing its = publishing.get(draft);
    if (its != null && its.discardsMoreThan(call) && planner.now() - its.askedAt < QUIET_MS) {
      // Two publishes would otherwise lay the changes on and lift them off by turns (SwitchesTest).
      return false;
    }
    if (its == null || !its.isLike(call)) {
      its = new Publishing(call);
      publishing.put(draft, its);
    }
    its.askedAt = planner.now();
    if (discards && draft.state().spec().opaque()) {
      new OpaqueMirror(draft).updatePositions(collectionOf(draft));
    }
    Conversions conversions = draft.jobs().conversions();
    Waiting.Seal oldest = conversions.oldest().orElse(null);
    if (discards && oldest != null && conversions.failsForGood() && oldest.isFollowed()) {
      // A following copy has no top to lift off, and its own writes wait behind that one.
      draft.replicas().record(new CatalogRecord.Unfollowed(draft.name(), oldest.number()));
      draft.replicas().wake();
    } else if (discards && hasLostRevisions(draft)) {
      // A publish that discards is how a collection whose files are lost gets replaced.
      its.forgets = true;
      its.bulk = UNKNOWN;
      lift(draft);
    } else if (hasOutdatedTop(draft)
        || (discards && hasDefinitionsOnTop(draft))
        || (its.forgets && hasRevisionsOnTop(draft.state()))
        || ((discards || lacksRevisions(draft.state(), its))
            && draft.state().sinceFork().filter(ChangesSinceFork::hasEntriesOnTop).isPresent())) {
      lift(draft);
    }
    its.awaitsCount = lacksRevisions(draft.state(), its) && publish.awaitsRewrite();
    if (draft.state().opening() != null) {
      return false;
    }
    if (takesWrites(draft) && !discards && !inherit(draft)) {
      return false;
    }
    return carry(draft) && draft.state().current().through() >= its.bulk;
  }

  private static boolean hasLostRevisions(CollectionRuntime draft) {
    Conversions conversions = draft.jobs().conversions();
    return conversions.failsForGood()
        && !conversions.isStuck()
        && conversions
            .oldest()
            .map(Waiting.Seal::transfer)
            .filter(transfer -> transfer.kind() == Transfer.Kind.TOMBSTONES)
            .isPresent();
  }

  /** A publish has been saved. */
  void ended(CollectionRuntime draft) {
    publishing.remove(draft);
  }

  /**
   * A publish has been refused for good, or its caller has gone. It leaves the draft with its own
   * definition, and not blocked by a write that it need not have. An opaque one gets back just its
   * own segments, which its pipeline may list and compact.
   */
  void refused(CollectionRuntime draft) {
    publishing.remove(draft);
    boolean follows = Objects.requireNonNull(draft.state().draft()).follows();
    boolean inTheWay =
        draft.state().spec().opaque() || draft.jobs().conversions().isStuckAtAWrite();
    if (hasDefinitionsOnTop(draft) || (!follows && inTheWay)) {
      lift(draft);
    }
  }

  /** Returns false if it has to wait. */
  private boolean carry(CollectionRuntime runtime) {
    CollectionState state = runtime.state();
    Draft draft = Objects.requireNonNull(state.draft());
    ChangesSinceFork sinceFork = draft.sinceFork();
    Publishing its = publishing.get(runtime);
    if (sinceFork == null || draft.mirrors() || (its == null && !draft.follows())) {
      return true;
    }
    // The revisions from before the draft began are not among the changes that it discards.
    boolean discards = its != null && its.discards;
    ChangesSinceFork.Overlay overlay = sinceFork.overlay();
    boolean tombstones = its != null && lacksRevisions(state, its);
    if (its != null && its.awaitsCount) {
      return false;
    }
    if (!discards && sinceFork.inherited() != null) {
      return false; // Its entries may have values for a field that the draft has yet to get.
    }
    if ((sinceFork.isBehind() && !discards) || tombstones) {
      boolean early = its == null && draft.changed() && runtime.replicas().untouchedMs() < QUIET_MS;
      // Once lifted, an opaque draft would lack what its waiting changes replace. It could then
      // neither withdraw one whole, nor have the inputs of one that its engine refuses.
      boolean unloaded = state.spec().opaque() && !state.waiting().isEmpty();
      if (overlay == null
          && (early || unloaded || runtime.jobs().conversions().oldest().isPresent())) {
        return false;
      }
      if (!tombstones && gathers(runtime)) {
        // The publish may hold writers back now. It is not saved while that replay waits.
        return its != null && its.bulk != UNKNOWN;
      }
      layOn(runtime, tombstones, discards);
      runtime.replicas().wake();
    }
    if (its != null && its.bulk == UNKNOWN) {
      its.bulk = runtime.state().counters().seal();
    }
    return true;
  }

  /**
   * Deletes by filter that come during a replay share the next one. With a read of the whole draft
   * for each, it fell ever further behind a stream of them ({@code FilterStreamTest}).
   */
  private static boolean gathers(CollectionRuntime draft) {
    return draft.state().sinceFork().filter(ChangesSinceFork::isBehindByAFilter).isPresent()
        && draft.jobs().conversions().awaitsReplay();
  }

  /** The revisions from before it began go on its own rows, beneath the carried changes. */
  private static boolean lacksRevisions(CollectionState state, Publishing its) {
    Draft draft = Objects.requireNonNull(state.draft());
    ChangesSinceFork sinceFork = draft.sinceFork();
    return sinceFork != null
        && !its.forgets
        && !draft.fromCurrent()
        && !state.spec().opaque()
        && !hasRevisionsOnTop(state)
        && sinceFork.mayStartWithRevisions();
  }

  static boolean hasRevisionsOnTop(CollectionState draft) {
    return draft
        .sinceFork()
        .map(ChangesSinceFork::overlay)
        .filter(ChangesSinceFork.Overlay::tombstones)
        .isPresent();
  }

  private void layOn(CollectionRuntime draft, boolean tombstones, boolean withoutEntries) {
    draft
        .replicas()
        .record(
            new CatalogRecord.Carried(
                draft.name(), tombstones, withoutEntries, carriesAllRevisions(draft)));
  }

  private boolean carriesAllRevisions(CollectionRuntime draft) {
    return planner.catalog().level() >= FeatureLevels.THIRD && !draft.state().spec().opaque();
  }

  /**
   * Whether what lies on top left revisions behind that would now be carried. The level may have
   * risen since, or the draft be from a backup ({@code RevisionsAcrossFinalizeTest}).
   */
  private boolean hasOutdatedTop(CollectionRuntime draft) {
    return carriesAllRevisions(draft)
        && draft
            .state()
            .sinceFork()
            .map(ChangesSinceFork::overlay)
            .filter(top -> !top.allRevisions())
            .isPresent();
  }

  void lift(CollectionRuntime draft) {
    if (draft.state().sinceFork().map(ChangesSinceFork::overlay).isPresent()) {
      draft.replicas().record(new CatalogRecord.Lifted(draft.name()));
      draft.replicas().wake();
      behind.add(draft);
    }
  }

  /**
   * Gives a draft the fields and index settings that its collection has got since it last did.
   * Unless it follows they lie on top, as the carried changes do. Returns false if it has to wait.
   */
  boolean inherit(CollectionRuntime draft) {
    ReplicaSet replicas = draft.replicas();
    ChangesSinceFork sinceFork = Objects.requireNonNull(draft.state().draft()).sinceFork();
    CollectionSpec now = collectionOf(draft).newestSpec();
    if (sinceFork == null
        || (sinceFork.inherited() == null && now.hasLayoutOf(sinceFork.source()))) {
      return true;
    }
    if (sinceFork.overlay() == null && !Objects.requireNonNull(draft.state().draft()).follows()) {
      if (draft.jobs().conversions().oldest().isPresent()) {
        return false;
      }
      layOn(draft, false, true);
    }
    CollectionSpec had = draft.state().newestSpec();
    CollectionSpec own = had;
    for (Field field : now.fields()) {
      CollectionSpec merged = merge(own, field, sinceFork.taken(), now);
      if (merged == null || (!merged.equals(own) && draft.state().opening() != null)) {
        miss(draft, "what the collection has since defined of field " + field.name());
      } else {
        own = merged;
      }
    }
    if (!own.equals(had)) {
      replicas.record(new CatalogRecord.Redefined(draft.name(), own));
      replicas.wake();
    }
    replicas.record(new CatalogRecord.Inherited(draft.name()));
    return true;
  }

  /**
   * A draft's definition with what its collection has changed of one field, or null if the draft
   * has defined that otherwise.
   */
  private static @Nullable CollectionSpec merge(
      CollectionSpec own, Field field, CollectionSpec was, CollectionSpec now) {
    String name = field.name();
    IndexSettings old = was.indexes().get(name);
    IndexSettings wanted = now.indexes().get(name);
    IndexSettings has = own.indexes().get(name);
    boolean added = !was.fields().contains(field);
    if (!added && Objects.equals(wanted, old)) {
      return own;
    }
    if (now.fieldsNotIn(own).contains(name)) {
      boolean fits = own.fields().size() < CollectionSpec.MAX_FIELDS;
      return !added ? own : fits ? own.withField(field, wanted) : null;
    }
    if (!own.fields().contains(field)) {
      return null;
    }
    if (wanted == null || wanted.equals(has)) {
      return own;
    }
    return Objects.equals(has, old) ? own.withIndex(name, wanted) : null;
  }

  static void miss(CollectionRuntime draft, String what) {
    if (draft.state().sinceFork().filter(sinceFork -> sinceFork.missed() == null).isPresent()) {
      draft.replicas().record(new CatalogRecord.Missed(draft.name(), what));
    }
  }

  boolean takesWrites(CollectionRuntime draft) {
    return Objects.requireNonNull(draft.state().draft()).takesWritesOf(collectionOf(draft));
  }

  CollectionState collectionOf(CollectionRuntime draft) {
    return runtimes.get(DraftName.owner(draft.name())).state();
  }
}
