package dev.tidemark.core.planner.runtime;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Counters;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.collection.Unseen;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.compaction.Compaction;
import dev.tidemark.core.planner.jobs.CollectionJobs;
import dev.tidemark.core.planner.memory.ReplicaAdmission;
import dev.tidemark.core.planner.memory.Reservations;
import dev.tidemark.core.planner.memory.Shortage;
import dev.tidemark.core.planner.memory.WriteAdmission;
import dev.tidemark.core.planner.promotion.Promotion;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Copy;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a collection going while no node can load its versions. Its changes become current in the
 * catalog alone, and workers flush and compact it in the store. So it needs room only for what its
 * writes come to, and only once it is searched.
 *
 * <p>Writes take nothing away, and become current at once. A replacement does so only once it has
 * been read back from the store.
 */
public final class Unloaded {
  /** A copy that has given way is back sooner than this if the room was needed only in passing. */
  private static final long LACKING_MS = 3 * Timing.TICK_MS;

  /** It is rewritten once one part in this many is {@link Unseen}. */
  private static final int REWRITE_PART = 4;

  /** A sleeper waits for such a pause in its writes, or until half of it is unseen. */
  private static final long PAUSE_MS = 1_000;

  /** Why no node loads it. */
  private enum Cause {
    ASLEEP,
    /**
     * One that had to load each version could never pass a large write that a later one deleted
     * ({@code SwitchesTest}).
     */
    DRAFT_LACKS_ROOM,
    /**
     * Some shard has no copy, and may fit one once its tail is flushed. Its writes go on waiting
     * ({@code MemoryTest}).
     */
    NO_COPY
  }

  private final ReplicaSet collection;
  private final PlannerSettings settings;
  private final Reservations reservations;
  private final ReplicaAdmission admission;
  private final WriteAdmission writes;
  private final Promotion promotion;
  private final Compaction compaction;
  private final CollectionJobs jobs;

  /** With no node to report the rows that its patches give, only a rewrite would settle those. */
  private long evictedPatchBytes;

  private boolean rewriteLacksRoom;
  private boolean awaitsPause;
  private boolean awaited;

  Unloaded(
      ReplicaSet collection,
      PlannerSettings settings,
      Reservations reservations,
      ReplicaAdmission admission,
      WriteAdmission writes,
      Promotion promotion,
      Compaction compaction,
      CollectionJobs jobs) {
    this.collection = collection;
    this.settings = settings;
    this.reservations = reservations;
    this.admission = admission;
    this.writes = writes;
    this.promotion = promotion;
    this.compaction = compaction;
    this.jobs = jobs;
  }

  /** To be called in each pass, once it is known what lacks room. */
  void advance() {
    Cause cause = cause();
    rewriteLacksRoom = false;
    awaitsPause = false;
    if (cause == null) {
      jobs.readBacks().verifiedAmong(List.of());
      return;
    }
    skipReplacements(cause);
    if (cause != Cause.NO_COPY) {
      skipWrites();
    } else if (collection.servedTail().hasServed()) {
      jobs.flushes().want();
    }
    evictedPatchBytes += admission.takeEvictedPatchBytes();
    if (cause == Cause.ASLEEP && (rewriteLacksRoom || compaction.lacksRoom())) {
      shrink();
    } else if (mayRewrite() && hasMuchUnseen(cause)) {
      rewrite();
    }
  }

  /** Whether a next could not be promoted, and would only be abandoned for each rewrite. */
  boolean hasNoCopy() {
    return !collection.isDraft() && cause() == Cause.NO_COPY;
  }

  private @Nullable Cause cause() {
    if (collection.isAsleep()) {
      return Cause.ASLEEP;
    } else if (collection.isDraft()) {
      return lack() == null ? null : Cause.DRAFT_LACKS_ROOM;
    }
    return collection.isCoveredBy((_, _) -> true) || !staysWithoutCopy() ? null : Cause.NO_COPY;
  }

  private boolean staysWithoutCopy() {
    List<Copy> placed = collection.placement().following();
    List<Copy> mayReturn =
        placed.stream()
            .filter(
                copy ->
                    collection.of(copy).node().downMs(collection.now()) < settings.replaceAfterMs())
            .toList();
    return lack() != null || (!placed.isEmpty() && !collection.isCoveredBy(mayReturn));
  }

  /**
   * Only its engine can tell whether an opaque change loads, so that waits for the wake or the
   * room. Made current unseen, a bad file could not be withdrawn, and the good ones that it
   * replaced were deleted ({@code OpaqueHistoryTest}). A switch has been loaded as a draft, and the
   * filling of a copy replaces nothing.
   */
  private boolean awaitsEngine(Waiting change) {
    CollectionState state = collection.state();
    if (state.spec().opaque() && change instanceof Waiting.Seal seal && seal.opensEdition()) {
      boolean unloaded =
          state.current().pieces().isEmpty()
              ? !Objects.requireNonNull(seal.transfer()).withdrawable().isEmpty()
              : !Set.copyOf(Piece.objectsOf(state.current().pieces())).containsAll(seal.objects());
      return collection.isDraft() && unloaded;
    }
    return state.spec().opaque();
  }

  /**
   * Makes current what an opaque copy has got from its collection, which keeps what these replace
   * until its engine has loaded them. It stops at the first seal that is the copy's own, or has one
   * of the {@code unloaded} files, since that may have to be withdrawn ({@code RefusedFilesTest}).
   */
  public void skipFollowed(Set<StoredObject> unloaded) {
    boolean sealsStay = false;
    for (Waiting change : collection.state().waiting()) {
      boolean own = Draft.uploadedFor(collection.state(), change.objects());
      sealsStay |=
          change instanceof Waiting.Seal
              && (own || change.objects().stream().anyMatch(unloaded::contains));
      boolean stays = change instanceof Waiting.Seal ? sealsStay : own;
      if (!stays && collection.waitingNumbers().contains(change.number())) {
        skip(List.of(change), 0);
      }
    }
  }

  private void skipReplacements(Cause cause) {
    List<Waiting> replacements =
        collection.state().waiting().stream()
            .filter(change -> !(change instanceof Waiting.Seal) && !awaitsEngine(change))
            .filter(change -> cause != Cause.NO_COPY || !writes.grows(change))
            .toList();
    for (Waiting change : jobs.readBacks().verifiedAmong(replacements)) {
      if (!collection.waitingNumbers().contains(change.number())) {
        continue; // A swap goes with its segment.
      }
      if (collection.state().isAsleep() && !writes.keepsWakeRoomFor(change)) {
        rewriteLacksRoom = true;
      } else {
        skip(List.of(change), 0);
      }
    }
  }

  /** Puts the saved writes in service, in their order and under the newest definition. */
  public void skipWrites() {
    while (true) {
      CollectionState state = collection.state();
      List<Waiting.Seal> seals =
          state.waiting().stream()
              .filter(Waiting.Seal.class::isInstance)
              .map(Waiting.Seal.class::cast)
              .toList();
      long length =
          state
              .tail()
              .log()
              .lastThrough(seals.isEmpty() ? state.counters().change() : seals.getFirst().number());
      List<Waiting.Seal> ready =
          seals.stream()
              .takeWhile(
                  seal ->
                      state.mayLoad(seal) && !collection.servedTail().waitsBefore(seal.number()))
              .takeWhile(seal -> !awaitsEngine(seal))
              .toList();
      if (!ready.isEmpty() || (state.opening() == null && state.awaitsDefinition())) {
        skip(ready, 0);
      } else if (length > collection.served().length()) {
        skip(List.of(), length);

      } else {
        return;
      }
    }
  }

  private void skip(List<? extends Waiting> changes, long length) {
    promotion.abandon(List.of());
    collection.replicas().forEach(replica -> replica.setActive(List.of()));
    collection.record(
        new CatalogRecord.Skipped(
            collection.name(), changes.stream().map(Waiting::number).toList(), length));
    if (!collection.isAsleep()) {
      collection.wake();
    }
  }

  private boolean mayRewrite() {
    return collection.mayBeRewritten() && !isShrinking();
  }

  private boolean hasMuchUnseen(Cause cause) {
    CollectionState state = collection.state();
    Unseen unseen =
        Objects.requireNonNullElse(state.counters().unseen(), Unseen.NONE)
            .plus(new Unseen(0, evictedPatchBytes));
    Shortage lack = lack();
    // What a rewrite has left may hide more than its bytes show ({@code SwitchesTest}).
    boolean leftOver = unseen.rows() > 0 && state.counters().seal() <= state.counters().orderedAt();
    if (lack != null && (leftOver || unseen.bytes() >= Math.max(1, lack.bytes()))) {
      return true;
    }
    Unseen all = Unseen.of(state.current().pieces());
    boolean much = unseen.isPartOf(all, REWRITE_PART);
    awaitsPause =
        much
            && cause == Cause.ASLEEP
            && collection.untouchedMs() < PAUSE_MS
            && !unseen.isPartOf(all, 2);
    if (awaitsPause) {
      collection.wakeAtNextTick();
    }
    return much && !awaitsPause;
  }

  private void rewrite() {
    evictedPatchBytes = 0;
    collection.record(new CatalogRecord.RewriteOrdered(collection.name()));
    collection.wake();
  }

  /**
   * Frees whatever waste a sleeper may have. Says whether it may yet need less than it does now.
   */
  public boolean shrink() {
    Counters counters = collection.state().counters();
    if (mayRewrite()
        && (counters.seal() > counters.orderedAt()
            || (counters.unseen() != null && counters.unseen().rows() > 0))) {
      rewrite();
    }
    return isShrinking() || !collection.state().tail().isEmpty();
  }

  /** Whether a rewrite that was ordered is under way. */
  public boolean isShrinking() {
    CollectionState state = collection.state();
    return jobs.failure() == null
        && !rewriteLacksRoom
        && state.current().rowPieces().stream()
            .anyMatch(piece -> piece.segment().change() <= state.counters().rewrite());
  }

  /** Whether a rewrite of a sleeper waits, since the collection could not wake with its output. */
  public boolean rewriteLacksRoom() {
    return rewriteLacksRoom;
  }

  /** Notes whether a wake has the collection in hand. */
  public void awaited(boolean byWake) {
    awaited = byWake;
  }

  /** Whether it waits for no wake, and for no time to pass. */
  public boolean isAtRest() {
    return !awaited && !awaitsPause;
  }

  /** What has kept its rows from being served for a while, and will not pass by itself. */
  public @Nullable Shortage lack() {
    return firstLongOf(lastingShortages());
  }

  /** The same, or what has kept a pipeline's compaction or swap from being served. */
  public @Nullable Shortage lackForAll() {
    CollectionState state = collection.state();
    List<Waiting> replacements = collection.backlog().replacements();
    boolean ofPipeline =
        !replacements.isEmpty()
            && replacements.stream().noneMatch(it -> it.isRecomputableIn(state.spec()));
    return firstLongOf(
        Stream.concat(
            lastingShortages(),
            Stream.ofNullable(reservations.shortage()).filter(it -> ofPipeline && it.lasting())));
  }

  /** Whether it has such a lack, and is not about to need less. */
  public boolean lacksRoomForGood() {
    return lackForAll() != null && !isShrinking();
  }

  private static @Nullable Shortage firstLongOf(Stream<Shortage> shortages) {
    return shortages.filter(each -> each.waitedMs() >= LACKING_MS).findFirst().orElse(null);
  }

  /** Those of the shards that have no active copy, and that of its next seal. */
  public Stream<Shortage> lastingShortages() {
    ShardSet unheld = collection.missingFrom(collection.active());
    Stream<Shortage> ofCopies =
        collection.placement().serving().stream()
            .filter(copy -> copy.shards().intersects(unheld))
            .flatMap(copy -> Stream.ofNullable(admission.shortageOf(copy)));
    Stream<Shortage> ofSeals =
        collection.backlog().seals().isEmpty()
            ? Stream.empty()
            : Stream.ofNullable(reservations.shortage());
    return Stream.concat(ofCopies, ofSeals).filter(Shortage::lasting);
  }
}
