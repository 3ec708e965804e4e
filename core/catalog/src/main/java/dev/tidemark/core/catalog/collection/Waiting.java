package dev.tidemark.core.catalog.collection;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Index;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailCut;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A saved change that is not yet in current. Seals enter in order, and replacements in any. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface Waiting {
  long number();

  /**
   * A seal, or a folded run of seals under the number of its last.
   *
   * @param transfer null if its segments were built for it
   * @param followed null unless it is only of its collection's writes, in a draft that {@link
   *     Draft#mirrors}
   * @param moved null unless it is an opaque collection's, and was saved at feature level 2 or
   *     later
   */
  record Seal(
      long number,
      List<Segment> segments,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Transfer transfer,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Followed followed,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Alteration> alterations,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable MovedPositions moved)
      implements Waiting {
    public Seal {
      alterations = Objects.requireNonNullElse(alterations, List.of()); // Formats 1 to 4 have none.
    }

    public Seal(
        long number,
        List<Segment> segments,
        @Nullable Transfer transfer,
        @Nullable Followed followed) {
      this(number, segments, transfer, followed, List.of(), null);
    }

    public Seal(long number, List<Segment> segments, @Nullable Transfer transfer) {
      this(number, segments, transfer, null);
    }

    public Seal(long number, List<Segment> segments) {
      this(number, segments, null);
    }

    public static Seal of(
        long number,
        List<Piece> pieces,
        Transfer.Kind kind,
        CollectionSpec spec,
        int placedShards) {
      return new Seal(
          number,
          pieces.stream().map(Piece::segment).toList(),
          new Transfer(
              kind, spec, pieces.stream().map(Piece::shards).toList(), placedShards, 0, List.of()));
    }

    public Seal with(Followed mark) {
      return new Seal(number, segments, transfer, mark, alterations, moved);
    }

    public Seal with(MovedPositions positions) {
      return new Seal(number, segments, transfer, followed, alterations, positions);
    }

    /** An opaque collection's seal, once its writer has taken back or replaced some of it. */
    Seal with(List<Segment> others, List<Alteration> left) {
      List<ShardSet> shards = others.stream().map(it -> it.content().shards()).toList();
      Transfer from =
          transfer == null
              ? null
              : new Transfer(
                  transfer.kind(),
                  transfer.spec(),
                  shards,
                  transfer.placedShards(),
                  transfer.after(),
                  transfer.withdrawable());
      return new Seal(number, others, from, followed, left, moved);
    }

    /** The same edition, from which these seals can no longer be withdrawn. */
    Seal keeping(List<Long> seals) {
      return transfer == null
          ? this
          : new Seal(number, segments, transfer.keeping(seals), followed, alterations, moved);
    }

    public boolean isFollowed() {
      return followed != null;
    }

    /** Whether it replaces all earlier rows. */
    public boolean opensEdition() {
      return transfer != null && transfer.kind() == Transfer.Kind.EDITION;
    }

    /** Whether its last segment is a {@link TailCut}, as no other can be. */
    public boolean hasCut() {
      return !segments.isEmpty() && segments.getLast().origin() == Segment.Origin.LINES;
    }

    /** Whether a worker must rewrite it before any node can load it. */
    public boolean needsConverting() {
      return transfer != null && !opensEdition();
    }

    @Override
    public List<Piece> pieces() {
      var pieces = new ArrayList<Piece>(segments.size());
      for (Segment segment : segments) {
        pieces.add(
            transfer == null
                ? Piece.whole(segment)
                : new Piece(segment, transfer.shards().get(pieces.size())));
      }
      return pieces;
    }

    @Override
    public List<StoredObject> objectsFor(ShardSet held) {
      if (transfer == null) {
        return Waiting.super.objectsFor(held);
      }
      ShardSet read =
          opensEdition()
              ? held.scaled(transfer.placedShards(), transfer.spec().shards())
              : ShardSet.EMPTY;
      return Piece.cutTo(read, pieces()).stream()
          .flatMap(piece -> piece.content().objects().stream())
          .toList();
    }
  }

  /**
   * Segments in place of others, or of the start of the tail.
   *
   * @param external true if a user's pipeline has made it, and otherwise absent
   * @param flushes the last tail entry that it replaces, or 0
   */
  record Compaction(
      long number,
      List<Change.Input> inputs,
      List<Segment> outputs,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean external,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long flushes)
      implements Waiting {}

  /** {@code shards} are those that read the segment when the swap was saved. */
  record Swap(long number, long segment, ShardSet shards, Index index) implements Waiting {}

  /**
   * Whether the cluster could make it again, as it can its own compactions and any index of an
   * engine that it builds for. Every other change is part of the collection's history: it is in
   * every cut of what was saved, and only a user can give it up.
   */
  default boolean isRecomputableIn(CollectionSpec spec) {
    return switch (this) {
      case Seal _ -> false;
      case Compaction compaction -> !spec.opaque() && compaction.external() == null;
      case Swap _ -> !spec.opaque();
    };
  }

  default boolean flushesTail() {
    return this instanceof Compaction compaction && compaction.flushes() > 0;
  }

  /** What it does to older segments, if it is a seal. */
  default List<Alteration> alterations() {
    return List.of();
  }

  /** The segments that it adds. */
  default List<Segment> added() {
    return switch (this) {
      case Seal seal -> seal.segments();
      case Compaction compaction -> compaction.outputs();
      case Swap _ -> List.of();
    };
  }

  /** Those, with the shards that read them. */
  default List<Piece> pieces() {
    var pieces = new ArrayList<Piece>(added().size());
    added().forEach(segment -> pieces.add(Piece.whole(segment)));
    return pieces;
  }

  /** All that it adds, for any shard. */
  default List<StoredObject> objects() {
    return this instanceof Swap swap
        ? List.of(swap.index().object())
        : Stream.concat(
                added().stream().flatMap(segment -> segment.content().objects().stream()),
                alterations().stream().flatMap(each -> each.objects().stream()))
            .toList();
  }

  /** What a node that holds {@code held} must load for it. */
  default List<StoredObject> objectsFor(ShardSet held) {
    var objects = new ArrayList<StoredObject>();
    if (this instanceof Swap swap && swap.shards().intersects(held)) {
      objects.add(swap.index().object());
    }
    for (Segment segment : added()) {
      if (segment.content().shards().intersects(held)) {
        objects.addAll(segment.content().objects());
      }
    }
    for (Alteration each : alterations()) {
      if (each.shards().intersects(held)) {
        objects.addAll(each.objects());
      }
    }
    return objects;
  }

  /** The charge of {@link #objectsFor}. */
  default long chargeFor(ShardSet held) {
    long charge = 0;
    for (StoredObject object : objectsFor(held)) {
      charge += object.charge();
    }
    return charge;
  }
}
