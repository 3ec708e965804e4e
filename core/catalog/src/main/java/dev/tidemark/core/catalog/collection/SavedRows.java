package dev.tidemark.core.catalog.collection;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailCut;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.Version;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * All that a collection has acknowledged at one moment, served yet or not: what a draft starts
 * from, a checkpoint keeps, and a publish or rollback brings.
 *
 * @param through the newest write among them
 * @param pieces the last is a {@link TailCut}, if there was a tail and no worker has built that yet
 * @param withdrawable as in {@link Withdrawal#keptByCutOf}
 */
public record SavedRows(
    CollectionSpec spec,
    long through,
    List<Piece> pieces,
    Map<String, Long> sources,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> withdrawable) {
  public SavedRows {
    withdrawable = Objects.requireNonNullElse(withdrawable, List.of()); // Formats 1 to 4 have none.
  }

  public SavedRows(
      CollectionSpec spec, long through, List<Piece> pieces, Map<String, Long> sources) {
    this(spec, through, pieces, sources, List.of());
  }

  /** Of a collection, or of a draft that has nothing left to convert. */
  public static SavedRows of(CollectionState state) {
    return of(state, unserved(state));
  }

  /** What an opaque collection's engine has loaded, with the positions before its waiting seals. */
  public static SavedRows served(CollectionState state) {
    Map<String, Long> positions = state.sources();
    for (Waiting change : state.waiting().reversed()) {
      if (change instanceof Waiting.Seal seal && seal.moved() != null) {
        positions = seal.moved().undo(positions);
      }
    }
    return new SavedRows(
        state.spec(), state.current().through(), state.current().pieces(), positions);
  }

  /** With only these of its waiting changes. */
  public static SavedRows of(CollectionState state, List<Waiting> kept) {
    Version all = Step.from(state.current(), 0, kept).version();
    List<TailEntry> tail = state.tail().log().readAfter(all.tail().flushed());
    if (tail.isEmpty()) {
      return new SavedRows(
          state.newestSpec(),
          all.through(),
          all.pieces(),
          state.sources(),
          Withdrawal.keptByCutOf(state));
    }
    List<Piece> pieces =
        Stream.concat(all.pieces().stream(), Stream.of(state.cutOf(tail))).toList();
    return new SavedRows(
        state.newestSpec(),
        Math.max(all.through(), tail.getLast().change()),
        pieces,
        state.sources());
  }

  /** Those of a collection or any draft, as a version of number 0, up to what needs converting. */
  public static Version asVersion(CollectionState state) {
    return asVersion(state, Long.MAX_VALUE);
  }

  /** The same without the waiting changes after {@code last}. */
  public static Version asVersion(CollectionState state, long last) {
    List<Waiting> loadable =
        unserved(state).stream()
            .filter(it -> it.number() <= last)
            .takeWhile(
                it ->
                    !(it instanceof Waiting.Seal seal && (seal.needsConverting() || seal.hasCut())))
            .toList();
    return Step.from(state.current(), 0, loadable).over(state.tail()).version();
  }

  /** The waiting changes that belong to a collection's history. */
  public static List<Waiting> unserved(CollectionState state) {
    return state.waiting().stream().filter(each -> !each.isRecomputableIn(state.spec())).toList();
  }

  /** The seal that makes them a collection's rows, before the catalog has numbered it. */
  public Waiting.Seal asEditionOf(CollectionSpec collection) {
    return Waiting.Seal.of(0, pieces, Transfer.Kind.EDITION, spec, collection.shards());
  }

  /** Its pieces that a node which holds {@code version} would have to read from the store. */
  public List<Piece> storedBeyond(Version version) {
    var held = new HashSet<StoredObject>();
    version.pieces().forEach(piece -> held.addAll(piece.content().objects()));
    return pieces.stream()
        .filter(
            piece ->
                piece.content().objects().stream()
                    .anyMatch(object -> !object.inLog() && !held.contains(object)))
        .toList();
  }

  public boolean hasCut() {
    return !pieces.isEmpty() && pieces.getLast().isCut();
  }

  public long charge() {
    return pieces.stream().mapToLong(piece -> piece.content().charge()).sum();
  }
}
