package dev.tidemark.core.catalog.upgrade;

import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.collection.Followed;
import dev.tidemark.core.catalog.collection.Transfer;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Works out the {@link Followed} marks that 0.4.0 did not keep, where what it stored leaves no
 * doubt. Without them, a following copy that a write had blocked could not be published, and its
 * own writes were out of reach ({@code OlderDraftsTest}).
 */
final class UnmarkedSeals {
  private UnmarkedSeals() {}

  /**
   * The collection's seals in a following copy from the blocked one on, with their marks. It gives
   * nothing if some seal may have writes of both, or the positions before them are not known.
   */
  static Optional<List<Waiting.Seal>> followedFrom(CollectionState copy, long blocked) {
    Draft draft = Objects.requireNonNull(copy.draft());
    ChangesSinceFork sinceFork = draft.sinceFork();
    if (!draft.mirrors() || sinceFork == null || blocked <= draft.filled()) {
      return Optional.empty();
    }

    var followed = new ArrayList<Waiting.Seal>();
    long previous = 0;
    for (Waiting.Seal seal : copy.sealsBehindNext()) {
      if (seal.number() >= blocked) {
        // A seal has only writes that came after the one before it.
        if (seal.isFollowed() || previous >= draft.lastOwn() || isUnconverted(copy, seal)) {
          followed.add(seal);
        } else if (seal.number() == blocked || !isOwn(copy, seal)) {
          return Optional.empty();
        }
      }
      previous = seal.number();
    }

    // The collection's positions that are not as they were at the start, but for marked seals.
    Map<String, Long> start = sinceFork.start().sources();
    Map<String, Long> now = Followed.ofAll(followed).undo(copy.sources(), sinceFork.ownSources());
    Set<String> moved = new HashSet<>(now.keySet());
    moved.removeIf(
        it -> sinceFork.ownSources().contains(it) || Objects.equals(now.get(it), start.get(it)));
    if (followed.isEmpty()
        || isHalfOfADelete(followed.getFirst())
        || (!moved.isEmpty() && !hasFirstWrite(followed.getFirst(), sinceFork))) {
      return Optional.empty();
    }
    followed.set(0, followed.getFirst().with(Followed.moving(moved, start)));
    return Optional.of(followed);
  }

  /** 0.4.0 kept the revisions of a delete by filter in a second seal. */
  private static boolean isHalfOfADelete(Waiting.Seal seal) {
    return seal.transfer() != null && seal.transfer().kind() == Transfer.Kind.TOMBSTONES;
  }

  /** Whether it still has the files that were written for the collection. */
  private static boolean isUnconverted(CollectionState copy, Waiting.Seal seal) {
    return hasOnlyFilesOf(seal, id -> id != copy.spec().id());
  }

  private static boolean isOwn(CollectionState copy, Waiting.Seal seal) {
    return hasOnly(seal, Segment.Origin.LINES)
        || (hasOnly(seal, Segment.Origin.SEAL)
            && hasOnlyFilesOf(seal, id -> id == copy.spec().id()));
  }

  private static boolean hasOnly(Waiting.Seal seal, Segment.Origin origin) {
    return seal.segments().stream().allMatch(segment -> segment.origin() == origin);
  }

  private static boolean hasOnlyFilesOf(Waiting.Seal seal, Predicate<Long> collection) {
    return !hasOnly(seal, Segment.Origin.LINES)
        && seal.objects().stream()
            .map(object -> FileName.parse(object.file()).map(FileName::collectionId))
            .allMatch(id -> id.filter(collection).isPresent());
  }

  private static boolean hasFirstWrite(Waiting.Seal seal, ChangesSinceFork sinceFork) {
    if (sinceFork.entries().isEmpty()) {
      return false;
    }
    StoredObject first = sinceFork.entries().getFirst().segments().getFirst().content().rows();
    return seal.objects().contains(first);
  }
}
