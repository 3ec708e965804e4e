package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.Alterations;
import dev.tidemark.core.catalog.ChangeRules;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.catalog.Draft;
import dev.tidemark.core.catalog.OpaqueCompaction;
import dev.tidemark.core.catalog.Waiting;
import dev.tidemark.core.catalog.Withdrawal;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Finds what a pipeline's change of a collection's segments is in a draft that shares its files.
 */
record Replacements(CollectionState collection, CollectionState draft) {
  /** No segment has this id. */
  private static final long NO_TWIN = 0;

  /**
   * Empty unless the draft has all the change's inputs just as the collection did, served or
   * waiting, replaces none, and has none of its own segments between them.
   */
  Optional<Change> inDraft(Change change) {
    if (change instanceof Change.Withdraw(long seal)) {
      return ofWithdrawn(Withdrawal.of(collection, seal).orElseThrow());
    }
    return OpaqueCompaction.sealAmendedBy(collection, change)
        .map(seal -> ofWaiting(seal, (Change.Compact) change))
        .orElseGet(() -> ofServed(change))
        .filter(this::keepsOrder);
  }

  private boolean keepsOrder(Change own) {
    return !(own instanceof Change.Compact it)
        || new OpaqueCompaction(draft, it.inputs()).inTheWayOf(it.outputs()).isEmpty();
  }

  private Optional<Change> ofWaiting(Waiting.Seal seal, Change.Compact compact) {
    Set<Content> contents =
        seal.pieces().stream()
            .filter(piece -> compact.inputs().contains(inputOf(piece)))
            .map(Piece::content)
            .collect(Collectors.toSet());
    List<Change.Input> twins =
        draft.waiting().stream()
            .flatMap(each -> each.pieces().stream())
            .filter(piece -> contents.contains(piece.content()) && !isBeingReplaced(piece))
            .map(Replacements::inputOf)
            .toList();
    Change own = new Change.Compact(twins, compact.outputs(), compact.gather());
    return twins.size() == compact.inputs().size()
        ? OpaqueCompaction.sealAmendedBy(draft, own).map(_ -> own)
        : Optional.empty();
  }

  private static Change.Input inputOf(Piece piece) {
    return new Change.Input(piece.id(), piece.shards());
  }

  private Optional<Change> ofServed(Change change) {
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
      case Change.Seal seal -> ofAltering(seal);
      case Change.Withdraw _, Change.Fold _, Change.Flush _ -> Optional.empty();
    };
  }

  /** A copy that was made while the seal waited has its alterations for good. */
  private Optional<Change> ofWithdrawn(Withdrawal withdrawal) {
    List<StoredObject> objects = withdrawal.objects();
    return objects.stream()
        .findFirst()
        .flatMap(any -> Withdrawal.of(draft, any))
        .filter(Withdrawal::isWhole)
        .filter(twin -> twin.objects().equals(objects) && twin.builtOnBy(draft).isEmpty())
        .filter(twin -> twin.from().alterations().size() == withdrawal.from().alterations().size())
        .map(twin -> new Change.Withdraw(twin.number()));
  }

  private Optional<Change> ofAltering(Change.Seal seal) {
    var rules = new Alterations(draft);
    var ids = new HashMap<Content, Long>();
    rules
        .sealed()
        .pieces()
        .forEach(piece -> ids.merge(piece.content(), piece.id(), (_, _) -> NO_TWIN));
    Version named = new Alterations(collection).sealed();
    UnaryOperator<Long> twin =
        id -> ids.getOrDefault(named.piece(id).orElseThrow().content(), NO_TWIN);
    Change.Seal own = Alterations.renamed(seal, twin);
    return rules.obstacleTo(own).isEmpty() && draft.waiting().size() < Draft.MAX_WAITING
        ? Optional.of(own)
        : Optional.empty();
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
        || Alterations.waitingIn(draft).contains(piece.id())
        || draft.waiting().stream()
            .anyMatch(each -> each instanceof Waiting.Swap swap && swap.segment() == piece.id());
  }
}
