package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.ChangeRules;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.catalog.Waiting;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Optional;

/**
 * Finds what a pipeline's compaction or swap of a collection is in a draft that shares its files.
 */
record Replacements(CollectionState collection, CollectionState draft) {
  /** Empty unless the draft serves all the change's inputs, just as they are, and replaces none. */
  Optional<Change> inDraft(Change change) {
    if (draft.opening() != null) {
      return Optional.empty();
    }
    return switch (change) {
      case Change.Swap swap ->
          twinOf(swap.segment(), ShardSet.EMPTY)
              .map(twin -> new Change.Swap(twin.id(), swap.index()));
      case Change.Compact compact -> {
        var inputs = new ArrayList<Change.Input>();
        for (Change.Input input : compact.inputs()) {
          twinOf(input.segment(), input.shards())
              .ifPresent(twin -> inputs.add(new Change.Input(twin.id(), input.shards())));
        }
        yield inputs.size() == compact.inputs().size()
            ? Optional.of(new Change.Compact(inputs, compact.outputs(), compact.gather()))
            : Optional.empty();
      }
      case Change.Seal _, Change.Fold _ -> Optional.empty();
    };
  }

  private Optional<Piece> twinOf(long segment, ShardSet shards) {
    Optional<Content> content = collection.current().piece(segment).map(Piece::content);
    return draft.current().pieces().stream()
        .filter(piece -> content.equals(Optional.of(piece.content())))
        .filter(piece -> piece.shards().containsAll(shards) && !isBeingReplaced(piece))
        .findFirst();
  }

  private boolean isBeingReplaced(Piece piece) {
    return ChangeRules.taken(draft).containsKey(piece.id())
        || draft.waiting().stream()
            .anyMatch(each -> each instanceof Waiting.Swap swap && swap.segment() == piece.id());
  }
}
