package dev.tidemark.core.catalog.upgrade;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Piece;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives the records that bring what 0.4.0 and earlier releases left of a collection under today's
 * rules. Every row stays where a publish with {@code discard_changes} can reach it ({@code
 * OlderDraftsTest}, {@code StrandedWritesTest}).
 */
record OldCollections(Catalog catalog) {
  /** The draft that takes a collection's {@link #stranded} writes. */
  private static final String RESCUE = "stranded";

  static boolean isOfFormat3(CollectionState state) {
    return state.sinceFork().filter(changes -> !changes.inFormat4()).isPresent();
  }

  /** The writes that 0.3.0 saved behind a switch that is not served. No later release does that. */
  static List<Piece> stranded(CollectionState state) {
    return state.opening() == null
        ? List.of()
        : state.waiting().stream()
            .skip(1)
            .filter(Waiting.Seal.class::isInstance)
            .flatMap(seal -> seal.pieces().stream())
            .toList();
  }

  List<CatalogRecord> convert(CollectionState state) {
    Draft draft = state.draft();
    if (draft == null) {
      return stranded(state).isEmpty() ? List.of() : rescue(state);
    }
    // One of 0.3.0 follows no more. Unless that is logged, 0.6.0 would take it for complete.
    if (draft.sinceFork() == null && draft.follows() && !draft.overrun()) {
      return List.of(new CatalogRecord.Overrun(state.spec().name()));
    }
    return isOfFormat3(state) ? upgrade(state, draft) : List.of();
  }

  /**
   * If the switch can never be served, neither can a checkpoint of it with those writes. So a draft
   * takes them on top of the rows from before it.
   */
  private List<CatalogRecord> rescue(CollectionState state) {
    String name = state.spec().name();
    String draft = DraftName.of(name, RESCUE);
    if (catalog.collection(draft).isPresent()
        || (state.spec().opaque() && !state.spec().readsSegmentsOf(state.newestSpec()))) {
      return List.of();
    }
    String before = "before-" + state.newestSpec().edition();
    var staged = new CatalogRecord.Staged(draft, before, true, true);
    return state.checkpoint(before).isPresent()
        ? List.of(staged)
        : List.of(
            new CatalogRecord.CheckpointedServed(name, before, Checkpoint.NEVER),
            staged,
            new CatalogRecord.CheckpointDropped(name, before));
  }

  /**
   * 0.4.0 carried some changes wrongly, so what lies on top of a draft's own rows is lifted off, to
   * be carried again. A copy that follows has no such top. It is copied again if it has no writes
   * of its own, and is otherwise published only by discarding changes.
   */
  private List<CatalogRecord> upgrade(CollectionState state, Draft draft) {
    String name = state.spec().name();
    ChangesSinceFork sinceFork = state.sinceFork().orElseThrow();
    CollectionState owner = catalog.collection(DraftName.owner(name)).orElseThrow();
    boolean mayHaveMisjudged =
        draft.mirrors() && sinceFork.hasEdits() && draft.takesWritesOf(owner);
    if (mayHaveMisjudged
        && !draft.changed()
        && sinceFork.missed() == null
        && owner.newestSpec().hasLayoutOf(sinceFork.taken())) {
      return List.of(
          new CatalogRecord.Dropped(name),
          new CatalogRecord.Drafted(state.newestSpec().named(name), true, true));
    }

    var records = new ArrayList<CatalogRecord>();
    if (sinceFork.overlay() != null && !state.spec().opaque()) {
      records.add(new CatalogRecord.Lifted(name));
    }
    records.add(new CatalogRecord.Upgraded(name, beganNoEarlierThan(sinceFork)));
    if (mayHaveMisjudged && sinceFork.missed() == null) {
      records.add(new CatalogRecord.Missed(name, "the edits that 0.4.0 may have misjudged"));
    }
    // A write that it could never convert would keep the draft's own later ones out of reach.
    state.sealsBehindNext().stream()
        .filter(seal -> draft.changed() && seal.needsConverting() && seal.number() > draft.filled())
        .findFirst()
        .filter(seal -> UnmarkedSeals.followedFrom(state, seal.number()).isPresent())
        .ifPresent(seal -> records.add(new CatalogRecord.Unfollowed(name, seal.number())));
    return records;
  }

  /** 0.4.0 did not note when. But the files of the start were named by then. */
  private long beganNoEarlierThan(ChangesSinceFork sinceFork) {
    return sinceFork.start().pieces().stream()
        .flatMap(piece -> FileName.parse(piece.content().rows().file()).stream())
        .mapToLong(file -> file.uploadEpoch() - catalog.skippedEpochs())
        .reduce(0, Math::max);
  }
}
