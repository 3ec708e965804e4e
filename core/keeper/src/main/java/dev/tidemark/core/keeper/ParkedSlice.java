package dev.tidemark.core.keeper;

import dev.tidemark.core.entry.Digests;
import dev.tidemark.core.entry.Part;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a node keeps of a slice for pinned cursors: the names of its segments, and none of their
 * bytes. It is made with the first lease of a length, and parked once the slice is to be closed.
 */
public final class ParkedSlice {
  enum State {
    /** Its slice is still assigned, and serves its pages. */
    WAITING,
    /** Its slice is among the {@link KeptSlices}, and still serves its pages. */
    KEPT,
    /** Its part of the tail is being built into segments on the disk, and its pages wait. */
    BUILDING,
    PARKED,
    /** It takes no more pages, and goes when the last has ended. */
    ENDING,
    GONE
  }

  /** Once it is parked: its stored segments, its summary, and those that the node has built. */
  List<Piece> pieces = List.of();

  private final CollectionSpec spec;
  private final SliceId id;
  private final Version views;
  private final Digests digests;
  private final long length;

  State state = State.WAITING;
  int leases;
  int pages;
  long marksBytes;

  ParkedSlice(PinnedSnapshot<?> snapshot, long length) {
    this.length = length;
    spec = snapshot.spec;
    id = snapshot.id();
    views = snapshot.version.withoutPieces();
    digests = snapshot.digests;
  }

  void consistOf(List<Piece> stored, List<Piece> built) {
    pieces = Stream.concat(stored.stream(), built.stream()).map(ParkedSlice::withoutBytes).toList();
  }

  /** A logged object carries its bytes, which a pin would otherwise keep on the heap. */
  private static Piece withoutBytes(Piece piece) {
    Segment segment = piece.segment();
    Content had = segment.content();
    if (!had.rows().inLog()) {
      return piece;
    }
    List<Index> indexes =
        had.indexes().stream()
            .map(
                index ->
                    new Index(index.field(), index.settings(), index.object().withLogged(null)))
            .toList();
    var content =
        new Content(
            had.shards(),
            had.rowCount(),
            had.deleteCount(),
            had.rows().withLogged(null),
            indexes,
            had.editCount(),
            had.noSettledRevisions(),
            had.largeRows(),
            had.patchBytes(),
            had.summarizes(),
            had.patches());
    return new Piece(
        new Segment(segment.id(), segment.change(), segment.origin(), content), piece.shards());
  }

  public CollectionSpec spec() {
    return spec;
  }

  public SliceId id() {
    return id;
  }

  /** Of the tail on top of its views. */
  public long length() {
    return length;
  }

  /** As {@link PinnedSnapshot#part}. */
  public <P> Part<P> part(String node, ShardSet shards, P found) {
    return new Part<>(node, SliceId.of(views, shards), digests.of(shards), found);
  }

  boolean serves(SliceId wanted) {
    return id.shards().containsAll(wanted.shards()) && wanted.isOf(views);
  }

  List<StoredObject> objects() {
    return Piece.objectsOf(pieces);
  }
}
