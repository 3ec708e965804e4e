package dev.tidemark.core.planner.barrier;

import dev.tidemark.core.planner.state.HeldObjects;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Ends one collection's pinned cursors when a higher right waits for the bytes that they hold. A
 * steady flow of cursors would otherwise make each step of a roll wait 30 s (MemoryTest).
 */
public final class PinReclaimer {
  private final ReplicaSet collection;
  private final Barrier barrier;

  /** The retained versions whose cursors have been told to end. */
  private List<Long> ended = List.of();

  public PinReclaimer(ReplicaSet collection, Barrier barrier) {
    this.collection = collection;
    this.barrier = barrier;
  }

  /**
   * Superseded bytes of one replica, which go once the cursors of these versions have ended.
   *
   * @param ageMs how long ago the newest of them was superseded
   */
  public record Pinned(PinReclaimer owner, List<Long> versions, long bytes, long ageMs) {
    public boolean isEnding() {
      return owner.ended.containsAll(versions);
    }

    public void end() {
      owner.ended = Stream.concat(owner.ended().stream(), versions.stream()).distinct().toList();
      owner.collection.wake();
    }
  }

  /** Whether a superseded version has been kept for longer than a search takes. */
  public boolean isPinned() {
    List<Version> superseded = collection.state().superseded();
    return !superseded.isEmpty()
        && barrier.supersededMs(superseded.getFirst().number()) >= Timing.CURSOR_GRACE_MS;
  }

  /** What ending cursors would free on a replica. */
  public List<Pinned> pinnedOn(ReplicaState replica) {
    var slices = new ArrayList<>(replica.held().slices());
    slices.sort(Comparator.comparingLong(slice -> slice.version().number()));
    var pinned = new ArrayList<Pinned>();
    for (int at = 0; at + 1 < slices.size(); at++) {
      HeldObjects.Slice slice = slices.get(at);
      Version later = slices.get(at + 1).version();
      List<Piece> last =
          slice.version().piecesNotIn(later).stream()
              .filter(piece -> piece.shards().intersects(slice.id().shards()))
              .toList();
      long bytes = 0;
      for (Piece piece : last) {
        var objects = new ArrayList<>(piece.content().objects());
        later.piece(piece.id()).ifPresent(kept -> objects.removeAll(kept.content().objects()));
        bytes += objects.stream().mapToLong(StoredObject::charge).sum();
      }
      List<Long> holders = bytes == 0 ? List.of() : holdersOf(last, later);
      if (!holders.isEmpty()) {
        pinned.add(new Pinned(this, holders, bytes, barrier.supersededMs(holders.getLast())));
      }
    }
    return pinned;
  }

  /** The versions before {@code later} that have any of these segments. */
  private List<Long> holdersOf(List<Piece> pieces, Version later) {
    return collection.state().superseded().stream()
        .filter(version -> version.number() < later.number())
        .filter(version -> pieces.stream().anyMatch(piece -> version.piece(piece.id()).isPresent()))
        .map(Version::number)
        .toList();
  }

  /** The versions whose pinned cursors are to end now. */
  public List<Long> ended() {
    return ended.isEmpty()
        ? ended
        : ended.stream().filter(number -> collection.state().retained(number).isPresent()).toList();
  }
}
