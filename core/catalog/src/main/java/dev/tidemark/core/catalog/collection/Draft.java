package dev.tidemark.core.catalog.collection;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.FileName;
import dev.tidemark.model.StoredObject;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What makes a collection a draft.
 *
 * @param filled the last of the seals that bring it the collection's rows, if it is a copy
 * @param lastOwn its newest seal that was not carried over from the collection
 * @param overrun whether it has missed writes, since too many had piled up since the fork
 * @param leftOut unused. It keeps its place, and what 0.3.0 put there, while 0.6.0 may come back.
 * @param changed whether it has had a change of its own
 * @param sinceFork null if it does not know where it began, as one that only loads a checkpoint for
 *     a rollback
 */
public record Draft(
    boolean fromCurrent,
    boolean follows,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long filled,
    long lastOwn,
    boolean overrun,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> leftOut,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean changed,
    @JsonInclude(JsonInclude.Include.NON_NULL) @JsonProperty("trail")
        @Nullable ChangesSinceFork sinceFork) {
  public Draft {
    leftOut = Objects.requireNonNullElse(leftOut, List.of());
    // Format 2 does not say where a copy's filling ends, but it is no later than this.
    filled = fromCurrent && sinceFork == null && filled == 0 ? lastOwn : filled;
  }

  /**
   * A draft that cannot keep up must not fill the catalog, nor hold the collection's writers back.
   */
  public static final int MAX_WAITING = 4_096;

  public static final String OVERRUN =
      "the draft fell too far behind the collection's writes, and has missed some";

  /**
   * Whether it takes the collection's writes in order of arrival with its own. In any other draft
   * they come after all of its own.
   */
  public boolean mirrors() {
    return fromCurrent && follows;
  }

  /**
   * Whether it takes the collection's rows to say what a seal's lines do here. A plain delete does
   * if the row may have a revision, which the draft may lack ({@code RebuildTest}).
   */
  public boolean needsRowsFor(Content seal) {
    return seal.editCount() > 0
        || (seal.deleteCount() > 0 && sinceFork != null && !sinceFork.noRevisions());
  }

  /** Whether it has just its collection's rows. */
  public boolean isUnchangedCopy() {
    return fromCurrent && !changed;
  }

  /** Whether a draft that began now would be no different. */
  public boolean isAsNew(CollectionState collection) {
    return !changed
        && sinceFork != null
        && sinceFork.isOf(collection)
        && sinceFork.missed() == null
        && collection.counters().seal() <= sinceFork.start().through();
  }

  /**
   * Whether it still notes the collection's writes. An opaque one stops at the first change that it
   * misses, or its positions would pass a batch that it lacks ({@code OpaqueHistoryTest}).
   */
  public boolean takesWritesOf(CollectionState collection) {
    return !overrun
        && sinceFork != null
        && sinceFork.isOf(collection)
        && (sinceFork.missed() == null || (follows && !collection.spec().opaque()));
  }

  /**
   * Whether any of these objects is a draft's own, and not one that its collection shares with it.
   */
  public static boolean uploadedFor(CollectionState draft, List<StoredObject> objects) {
    return objects.stream()
        .flatMap(object -> FileName.parse(object.file()).stream())
        .anyMatch(name -> name.collectionId() == draft.spec().id());
  }

  /** Why publishing it would lose something that its collection has acknowledged, if it would. */
  public Optional<String> obstacle(CollectionState collection) {
    CollectionSpec spec = collection.newestSpec();
    if (sinceFork == null) {
      return Optional.of(
          "the draft is from before 0.4.0, and may lack later changes of " + spec.name());
    }
    if (overrun) {
      return Optional.of(OVERRUN);
    }
    if (!sinceFork.isOf(collection)) {
      return Optional.of(
          "%s was published or rolled back as change %d after the draft began, and that would be undone"
              .formatted(spec.name(), spec.edition()));
    }
    return Optional.ofNullable(sinceFork.missed())
        .map(what -> "the draft cannot take over %s, which would be lost".formatted(what));
  }

  /** Its rows, with the positions of sources that its collection has after its publish. */
  public SavedRows published(SavedRows rows, CollectionState collection, boolean discards) {
    if (sinceFork == null) {
      return rows;
    }
    var positions = new TreeMap<>(discards ? sinceFork.start().sources() : collection.sources());
    var kept = new TreeMap<>(rows.sources());
    if (!discards) {
      kept.keySet().retainAll(sinceFork.ownSources());
    }
    positions.putAll(kept);
    return new SavedRows(
        rows.spec(), rows.through(), rows.pieces(), Collections.unmodifiableMap(positions));
  }

  /**
   * As it is read from a snapshot of format 2, which has neither {@code filled} nor {@code
   * changed}.
   */
  public Draft asInFormat2() {
    return new Draft(fromCurrent, follows, 0, lastOwn, overrun, leftOut, false, sinceFork);
  }

  public Draft afterFilling() {
    return new Draft(fromCurrent, follows, lastOwn, lastOwn, overrun, leftOut, changed, sinceFork);
  }

  public Draft afterOwn(long seal) {
    return new Draft(fromCurrent, follows, filled, seal, overrun, leftOut, changed, sinceFork);
  }

  public Draft afterChange() {
    return new Draft(fromCurrent, follows, filled, lastOwn, overrun, leftOut, true, sinceFork);
  }

  public Draft afterUnfollowing() {
    return new Draft(fromCurrent, false, filled, lastOwn, overrun, leftOut, changed, sinceFork);
  }

  public Draft afterOverrun() {
    return new Draft(fromCurrent, follows, filled, lastOwn, true, leftOut, changed, sinceFork);
  }

  public Draft with(ChangesSinceFork newer) {
    return new Draft(fromCurrent, follows, filled, lastOwn, overrun, leftOut, changed, newer);
  }
}
