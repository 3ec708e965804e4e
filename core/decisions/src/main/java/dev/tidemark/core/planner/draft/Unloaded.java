package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.catalog.Waiting;
import dev.tidemark.core.planner.memory.Shortage;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the drafts that lack memory going without it. Their changes become current in the catalog
 * alone, and workers compact them in the store. So a draft needs room only for what its writes come
 * to, and only to be searched or published.
 *
 * <p>A draft that had to load each of its versions could never get past a large write that a later
 * one deleted. See {@code SwitchesTest}.
 */
final class Unloaded {
  /** A draft that has given way is back sooner than this if the room was needed only in passing. */
  private static final long LACKING_MS = 3 * Timing.TICK_MS;

  /**
   * No node counts the waste of a draft that none holds. It is rewritten whenever one part in this
   * many of its rows or bytes has come since it last was, or as many bytes as it lacks.
   */
  private static final int REWRITE_PART = 4;

  /** What a draft has taken in unloaded since it was last rewritten. */
  private record Unseen(long rows, long bytes) {
    static final Unseen NONE = new Unseen(0, 0);

    static Unseen of(Stream<Content> segments) {
      return segments
          .map(each -> new Unseen(each.rowCount(), each.charge()))
          .reduce(NONE, Unseen::plus);
    }

    Unseen plus(Unseen other) {
      return new Unseen(rows + other.rows, bytes + other.bytes);
    }

    boolean isMuchOf(Unseen all) {
      return rows > 0 && (rows * REWRITE_PART >= all.rows || bytes * REWRITE_PART >= all.bytes);
    }
  }

  private final Map<CollectionRuntime, Unseen> drafts = new LinkedHashMap<>();

  /** A draft's size when no compaction of it was last under way, and its most edits since. */
  private record Settling(long bytes, long mostEdits) {}

  private final Map<CollectionRuntime, Settling> settling = new HashMap<>();

  /** A new planner does not know what a draft has taken in, and counts all of it. */
  void watch(CollectionRuntime draft) {
    drafts.put(draft, sizeOf(draft.state()));
  }

  /** To be called once a tick. */
  void tick() {
    drafts.keySet().removeIf(draft -> draft.replicas().isDropped());
    settling.keySet().retainAll(drafts.keySet());
    drafts.replaceAll((draft, unseen) -> unseen.plus(settled(draft)).plus(unsettled(draft)));
    drafts.replaceAll(
        (draft, unseen) ->
            lackOf(draft) != null
                ? rewriteIfDue(draft, unseen.plus(skipLoading(draft)))
                : draft.replicas().isCoveredBy(draft.replicas().inSync()) ? Unseen.NONE : unseen);
  }

  /**
   * An edit is small, and the row that a compaction stores for it hides another. Every compaction
   * that ran beside it may have stored that row, so it counts once they have all ended ({@code
   * PatchedCopyTest}).
   */
  private Unseen settled(CollectionRuntime draft) {
    CollectionState state = draft.state();
    long edits = state.current().pieces().stream().mapToLong(it -> it.content().editCount()).sum();
    var now = new Settling(sizeOf(state).bytes(), edits);
    Settling since =
        settling.merge(
            draft, now, (old, _) -> new Settling(old.bytes(), Math.max(old.mostEdits(), edits)));
    if (!draft.jobs().running().isEmpty()
        || !state.waiting().stream().allMatch(Waiting.Seal.class::isInstance)) {
      return Unseen.NONE;
    }
    settling.put(draft, now);
    long rows = since.mostEdits() - edits;
    return rows == 0 ? Unseen.NONE : new Unseen(rows, Math.max(0, now.bytes() - since.bytes()));
  }

  /** With no node to report the rows that its patches give, only a rewrite would settle those. */
  private static Unseen unsettled(CollectionRuntime draft) {
    return new Unseen(0, draft.admission().takeEvictedPatchBytes());
  }

  /** Makes current all that could be loaded, and returns the seals among that. */
  private static Unseen skipLoading(CollectionRuntime draft) {
    ReplicaSet replicas = draft.replicas();
    CollectionState state = draft.state();
    var changes = new ArrayList<Waiting>();
    state.waiting().stream()
        .filter(Waiting.Seal.class::isInstance)
        .takeWhile(seal -> state.mayLoad((Waiting.Seal) seal))
        .forEach(changes::add);
    Unseen sealed =
        Unseen.of(changes.stream().flatMap(seal -> seal.added().stream()).map(Segment::content));
    state.waiting().stream().filter(each -> !(each instanceof Waiting.Seal)).forEach(changes::add);
    if (!changes.isEmpty()) {
      draft.promotion().abandon(List.of());
      replicas.replicas().forEach(replica -> replica.setActive(List.of()));
      replicas.record(
          new CatalogRecord.Skipped(draft.name(), changes.stream().map(Waiting::number).toList()));
      replicas.wake();
    }
    return sealed;
  }

  private static Unseen rewriteIfDue(CollectionRuntime draft, Unseen unseen) {
    CollectionState state = draft.state();
    Shortage lack = lackOf(draft);
    boolean mayFit = lack != null && unseen.bytes() >= Math.max(1, lack.bytes());
    if (state.spec().opaque()
        || isShrinking(draft)
        || !(mayFit || unseen.isMuchOf(sizeOf(state)))) {
      return unseen;
    }
    draft.replicas().record(new CatalogRecord.RewriteOrdered(draft.name()));
    draft.replicas().wake();
    return Unseen.NONE;
  }

  private static Unseen sizeOf(CollectionState state) {
    return Unseen.of(state.current().pieces().stream().map(Piece::content));
  }

  /** Whether a rewrite that was ordered is under way. */
  private static boolean isShrinking(CollectionRuntime draft) {
    CollectionState state = draft.state();
    return draft.jobs().failure() == null
        && state.current().rowPieces().stream()
            .anyMatch(piece -> piece.segment().change() <= state.counters().rewrite());
  }

  /** Refuses to put a draft in service that lacks memory, and is not about to need less. */
  static void requireRoom(CollectionRuntime collection, CollectionRuntime draft) {
    Shortage lack = lackOf(draft);
    collection.writes().renewDemandOfSwitch();
    if (lack != null && !isShrinking(draft)) {
      collection.writes().demandRoomFor(draft.replicas(), draft.footprint());
      throw new TidemarkException(
          ErrorCode.NO_ROOM,
          "node %s lacks %d bytes for the draft, which takes only spare memory; compactions and moves are making what room they can. If this lasts, add a node, or give it a larger budget"
              .formatted(lack.node().id(), lack.bytes()));
    }
  }

  /** What keeps its rows from being served, and will not pass by itself. */
  static @Nullable Shortage lackOf(CollectionRuntime draft) {
    ReplicaSet replicas = draft.replicas();
    ShardSet unheld = replicas.missingFrom(replicas.active());
    Stream<Shortage> ofCopies =
        replicas.placement().serving().stream()
            .filter(copy -> copy.shards().intersects(unheld))
            .flatMap(copy -> Stream.ofNullable(draft.admission().shortageOf(copy)));
    Stream<Shortage> ofSeals =
        replicas.backlog().seals().isEmpty()
            ? Stream.empty()
            : Stream.ofNullable(draft.reservations().shortage());
    return Stream.concat(ofCopies, ofSeals)
        .filter(each -> each.lasting() && replicas.now() - each.since() >= LACKING_MS)
        .findFirst()
        .orElse(null);
  }
}
