package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.collection.Alterations;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.model.Change;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Segment;
import dev.tidemark.model.TidemarkException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The segments of an opaque draft that lie beneath its collection's later seals.
 *
 * <p>The draft's pipeline may change only these. Once a carried segment was compacted, the carried
 * seals could not be lifted off, and the rest of an older export hid their rows ({@code
 * OpaqueHistoryTest}).
 */
final class OwnSegments {
  private final long through;

  /** Each one's place in the seal that a lift makes of them, by its id. */
  private final Map<Long, Integer> places = new HashMap<>();

  private OwnSegments(SavedRows beneath) {
    through = beneath.through();
    beneath.pieces().forEach(piece -> places.put(piece.id(), places.size()));
  }

  /** Empty unless this is an opaque draft with carried seals on top. */
  static Optional<OwnSegments> beneathCarried(CollectionState state) {
    return state
        .sinceFork()
        .filter(_ -> state.spec().opaque())
        .map(ChangesSinceFork::overlay)
        .map(overlay -> new OwnSegments(overlay.beneath()));
  }

  /** Refuses a change that names any other segment or seal. */
  void requireAllOf(Change change) {
    if (!places.keySet().containsAll(Alterations.namedBy(change))
        || (change instanceof Change.Withdraw(long seal) && seal > through)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "this names a segment or seal that is gone, or that the draft has carried over from its collection; the draft can change only its own, whose change is at most "
              + through);
    }
  }

  /** The same change for the draft once it has been {@code lifted}. */
  Change renamed(Change change, CollectionState lifted) {
    List<Segment> own = Objects.requireNonNull(lifted.opening()).segments();
    return Alterations.renamed(change, id -> own.get(Objects.requireNonNull(places.get(id))).id());
  }
}
