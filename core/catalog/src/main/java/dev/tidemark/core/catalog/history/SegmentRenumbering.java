package dev.tidemark.core.catalog.history;

import dev.tidemark.core.catalog.collection.Alteration;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Counters;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.model.Change;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Reindex;
import dev.tidemark.model.Segment;
import dev.tidemark.model.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Gives the segments of an opaque collection new ids at a {@linkplain Breaks break}, in their old
 * order.
 *
 * <p>A pipeline lists a segment, and merges it with its list of deleted rows. If a restore undoes
 * that delete meanwhile, the merge would repeat it, and nothing can verify an opaque file. It now
 * names a segment that is gone ({@code BegunBeforeABreakTest}). Checkpoints keep their ids, since a
 * rollback gives new ones.
 */
final class SegmentRenumbering {
  private final CollectionState state;
  private final Map<Long, Long> ids = new HashMap<>();

  private SegmentRenumbering(CollectionState state) {
    this.state = state;
    Stream.of(
            state.current().pieces().stream(),
            state.waiting().stream().flatMap(change -> change.pieces().stream()),
            state.sinceFork().map(ChangesSinceFork::overlay).stream()
                .flatMap(overlay -> overlay.beneath().pieces().stream()))
        .flatMap(pieces -> pieces.map(Piece::id))
        .distinct()
        .sorted()
        .forEachOrdered(id -> ids.put(id, state.counters().segment() + ids.size() + 1));
  }

  /** Of a state that has just been {@link Restore#renumbered}. Any other kind is left as it is. */
  static CollectionState of(CollectionState state) {
    return state.spec().opaque() ? new SegmentRenumbering(state).result() : state;
  }

  private CollectionState result() {
    Version old = state.current();
    Counters counters = state.counters();
    Draft draft = state.draft();
    return new CollectionState(
        state.spec(),
        state.placement(),
        state.placedAt(),
        new Version(
            old.number(),
            old.through(),
            old.views(),
            pieces(old.pieces()),
            old.definition(),
            old.tail()),
        null,
        List.of(),
        state.waiting().stream().map(this::change).toList(),
        new Counters(
            counters.version(),
            counters.change(),
            counters.segment() + ids.size(),
            counters.seal(),
            counters.rewrite(),
            counters.orderedAt(),
            counters.unseen()),
        state.checkpoints(),
        draft == null ? null : draft(draft),
        state.sources(),
        state.tail(),
        state.ageOffset(),
        state.furthest(),
        state.backedUp());
  }

  private Draft draft(Draft draft) {
    ChangesSinceFork sinceFork = draft.sinceFork();
    ChangesSinceFork.Overlay old = sinceFork == null ? null : sinceFork.overlay();
    if (sinceFork == null || old == null) {
      return draft;
    }
    SavedRows rows = old.beneath();
    var beneath =
        new SavedRows(
            rows.spec(),
            rows.through(),
            pieces(rows.pieces()),
            rows.sources(),
            rows.withdrawable());
    return draft.with(
        sinceFork.carriedThrough(
            sinceFork.carried(),
            new ChangesSinceFork.Overlay(
                beneath, old.carried(), old.tombstones(), old.taken(), old.allRevisions())));
  }

  private Waiting change(Waiting change) {
    return switch (change) {
      case Waiting.Seal seal ->
          new Waiting.Seal(
              seal.number(),
              segments(seal.segments()),
              seal.transfer(),
              seal.followed(),
              seal.alterations().stream().map(this::alteration).toList(),
              seal.moved());
      case Waiting.Compaction(long number, var inputs, var outputs, var external, long flushes) ->
          new Waiting.Compaction(
              number,
              inputs.stream().map(it -> new Change.Input(id(it.segment()), it.shards())).toList(),
              segments(outputs),
              external,
              flushes);
      case Waiting.Swap(long number, long segment, var shards, var index) ->
          new Waiting.Swap(number, id(segment), shards, index);
    };
  }

  private Alteration alteration(Alteration old) {
    long id = id(old.segment());
    Reindex reindex = old.reindex();
    return new Alteration(
        id,
        old.shards(),
        reindex == null ? null : new Reindex(id, reindex.add(), reindex.remove()));
  }

  private List<Piece> pieces(List<Piece> pieces) {
    return pieces.stream().map(it -> new Piece(segment(it.segment()), it.shards())).toList();
  }

  private List<Segment> segments(List<Segment> segments) {
    return segments.stream().map(this::segment).toList();
  }

  private Segment segment(Segment old) {
    return new Segment(id(old.id()), old.change(), old.origin(), old.content());
  }

  /** A waiting change may name a segment that an earlier one has taken away. */
  private long id(long old) {
    return ids.getOrDefault(old, old);
  }
}
