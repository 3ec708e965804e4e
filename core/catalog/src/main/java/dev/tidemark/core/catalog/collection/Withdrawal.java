package dev.tidemark.core.catalog.collection;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Takes back an opaque collection's seal, whose file its engine may refuse.
 *
 * @param from the waiting seal that has it: itself, or the one that fills a draft with a copy of it
 */
public record Withdrawal(Waiting.Seal from, long number) {
  /**
   * Empty unless something of the seal with that number waits, if only its position. One that was
   * compacted to nothing kept its source's earlier seals from being withdrawn ({@code
   * RefusedFilesTest}).
   */
  public static Optional<Withdrawal> of(CollectionState state, long number) {
    for (Waiting change : state.waiting()) {
      if (change instanceof Waiting.Seal seal
          && ((seal.number() == number
                  && !(seal.alterations().isEmpty() && sourcesOf(seal).isEmpty()))
              || seal.segments().stream().anyMatch(it -> it.change() == number))) {
        return Optional.of(new Withdrawal(seal, number));
      }
    }
    return Optional.empty();
  }

  /** That of the seal which brought an object, if that waits. */
  public static Optional<Withdrawal> of(CollectionState state, StoredObject object) {
    for (Waiting change : state.waiting()) {
      if (change instanceof Waiting.Seal seal && seal.objects().contains(object)) {
        long number =
            seal.segments().stream()
                .filter(it -> it.content().objects().contains(object))
                .mapToLong(Segment::change)
                .findFirst()
                .orElse(seal.number());
        return Optional.of(new Withdrawal(seal, number));
      }
    }
    return Optional.empty();
  }

  /** The objects that are then never served. */
  public List<StoredObject> objects() {
    Set<StoredObject> kept = Set.copyOf(rest().objects());
    return from.objects().stream().filter(it -> !kept.contains(it)).toList();
  }

  /**
   * The newest seal that alters a segment which this one adds or reindexes. It was built for what
   * this one leaves, and without that would serve rows twice or not at all.
   */
  public Optional<Long> builtOnBy(CollectionState state) {
    Set<Long> undone = segmentsOf(from);
    undone.removeAll(segmentsOf(rest()));
    return state.waiting().reversed().stream()
        .filter(later -> later.number() > from.number())
        .filter(later -> later.alterations().stream().anyMatch(it -> undone.contains(it.segment())))
        .map(Waiting::number)
        .findFirst();
  }

  /**
   * The newest seal that has moved one of this one's sources further. No position would say that
   * its batch is saved while this one's is not.
   */
  public Optional<Long> passedBy(CollectionState state) {
    return state.waiting().reversed().stream()
        .filter(later -> later.number() > from.number())
        .filter(later -> !Collections.disjoint(sourcesOf(later), sourcesOf(from)))
        .map(Waiting::number)
        .findFirst();
  }

  /**
   * Refuses to move a position back past that of a later compaction or swap, which would then be
   * taken twice ({@code RefusedFilesTest}). A withdrawal that itself {@code reaches} a position of
   * that source moves it on instead.
   */
  public void requireTruePositions(CollectionState state, Map<String, Long> reaches) {
    MovedPositions moved = from.moved();
    for (String source : sourcesOf(from)) {
      Long at = state.sources().get(source);
      if (moved != null
          && !Objects.equals(moved.reached().get(source), at)
          && !reaches.containsKey(source)) {
        throw new TidemarkException(
            ErrorCode.CONFLICT,
            "a change after seal %d has moved source %s to %d, so that cannot go back; submit a compaction in place of the bad segment, or send the withdrawal and then the batch with the source's next positions"
                .formatted(number, source, at));
      }
    }
  }

  private static List<String> sourcesOf(Waiting change) {
    return change instanceof Waiting.Seal seal && seal.moved() != null
        ? seal.moved().sources()
        : List.of();
  }

  /** Whether a draft may have got the seal from its collection. */
  public boolean isCollectionsIn(CollectionState state) {
    Draft draft = state.draft();
    if (draft == null || !sourcesOf(from).isEmpty()) {
      return false;
    }
    // A compaction's outputs say nothing of whose seal they are in.
    List<Segment> sealed =
        from.segments().stream().filter(it -> it.origin() == Segment.Origin.SEAL).toList();
    List<StoredObject> files = from.with(sealed, from.alterations()).objects();
    return from.opensEdition()
        || (files.isEmpty() ? draft.mirrors() : !Draft.uploadedFor(state, files));
  }

  private static Set<Long> segmentsOf(Waiting.Seal seal) {
    var ids = new HashSet<Long>();
    seal.segments().forEach(it -> ids.add(it.id()));
    seal.alterations().forEach(it -> ids.add(it.segment()));
    return ids;
  }

  /**
   * Whether it leaves the rows as they were before the seal. An edition has only the segments that
   * were left in the end, so it cannot bring back one that the seal replaced ({@code
   * OpaqueCompactionTest}).
   */
  public boolean isWhole() {
    Transfer transfer = from.transfer();
    return transfer == null || !from.opensEdition() || transfer.withdrawable().contains(number);
  }

  /**
   * The seals that an edition of a collection's saved rows can still withdraw: those that wait,
   * only add segments, and have none that a later seal alters.
   */
  static List<Long> keptByCutOf(CollectionState state) {
    if (!state.spec().opaque()) {
      return List.of();
    }
    Set<Long> altered = Alterations.waitingIn(state);
    var plain = new TreeMap<Long, Boolean>();
    for (Waiting change : state.waiting()) {
      if (change instanceof Waiting.Seal seal && seal.alterations().isEmpty()) {
        for (Segment segment : seal.segments()) {
          boolean whole = new Withdrawal(seal, segment.change()).isWhole();
          plain.merge(
              segment.change(), whole && !altered.contains(segment.id()), Boolean::logicalAnd);
        }
      }
    }
    plain.values().removeIf(Boolean.FALSE::equals);
    return List.copyOf(plain.keySet());
  }

  /** It stays even if it is empty, since queries wait for its number. */
  public Waiting.Seal rest() {
    return from.with(
        from.segments().stream().filter(it -> it.change() != number).toList(),
        from.number() == number ? List.of() : from.alterations());
  }
}
