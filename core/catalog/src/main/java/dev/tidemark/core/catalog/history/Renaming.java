package dev.tidemark.core.catalog.history;

import dev.tidemark.core.catalog.collection.Alteration;
import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Transfer;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Reindex;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Gives a collection's {@link Restore#essence} another name, id and files, wherever it has those.
 * What its checkpoints share on the heap stays shared.
 */
final class Renaming {
  private final String name;
  private final long id;
  private final UnaryOperator<String> files;
  private final IdentityHashMap<CollectionSpec, CollectionSpec> specs = new IdentityHashMap<>();
  private final IdentityHashMap<Piece, Piece> pieces = new IdentityHashMap<>();
  private final IdentityHashMap<Content, Content> contents = new IdentityHashMap<>();

  Renaming(String name, long id, UnaryOperator<String> files) {
    this.name = name;
    this.id = id;
    this.files = files;
  }

  CollectionState of(CollectionState essence) {
    Version old = essence.current();
    return new CollectionState(
        of(essence.spec()),
        essence.placement(),
        essence.placedAt(),
        new Version(
            old.number(),
            old.through(),
            old.views(),
            each(old.pieces(), this::of),
            old.definition(),
            old.tail()),
        null,
        List.of(),
        each(essence.waiting(), this::of),
        essence.counters(),
        each(essence.checkpoints(), this::of),
        null,
        essence.sources(),
        essence.tail(),
        essence.ageOffset(),
        essence.furthest(),
        null);
  }

  private static <T> List<T> each(List<T> values, UnaryOperator<T> rename) {
    return values.stream().map(rename).toList();
  }

  private CollectionSpec of(CollectionSpec spec) {
    return specs.computeIfAbsent(spec, _ -> spec.renamed(name, id));
  }

  private Checkpoint of(Checkpoint checkpoint) {
    SavedRows rows = checkpoint.rows();
    return new Checkpoint(
        checkpoint.name(),
        new SavedRows(
            of(rows.spec()),
            rows.through(),
            each(rows.pieces(), this::of),
            rows.sources(),
            rows.withdrawable()),
        checkpoint.expiresAt());
  }

  private Waiting of(Waiting change) {
    return switch (change) {
      case Waiting.Seal(
              long number,
              var segments,
              var transfer,
              var followed,
              var alterations,
              var moved) ->
          new Waiting.Seal(
              number,
              each(segments, this::of),
              transfer == null ? null : of(transfer),
              followed,
              each(alterations, this::of),
              moved);
      case Waiting.Compaction(long number, var inputs, var outputs, var external, long flushes) ->
          new Waiting.Compaction(number, inputs, each(outputs, this::of), external, flushes);
      case Waiting.Swap(long number, long segment, var shards, var index) ->
          new Waiting.Swap(number, segment, shards, of(index));
    };
  }

  private Transfer of(Transfer old) {
    return new Transfer(
        old.kind(),
        of(old.spec()),
        old.shards(),
        old.placedShards(),
        old.after(),
        old.withdrawable());
  }

  private Alteration of(Alteration old) {
    Reindex reindex = old.reindex();
    return reindex == null
        ? old
        : new Alteration(
            old.segment(),
            old.shards(),
            new Reindex(reindex.segment(), each(reindex.add(), this::of), reindex.remove()));
  }

  private Piece of(Piece piece) {
    return pieces.computeIfAbsent(piece, _ -> new Piece(of(piece.segment()), piece.shards()));
  }

  private Segment of(Segment old) {
    Content content = contents.computeIfAbsent(old.content(), it -> it.moved(this::of));
    return new Segment(old.id(), old.change(), old.origin(), content);
  }

  private Index of(Index index) {
    return index.in(of(index.object()));
  }

  private StoredObject of(StoredObject old) {
    return new StoredObject(
        files.apply(old.file()),
        old.offset(),
        old.length(),
        old.crc32c(),
        old.logged(),
        old.declaredCharge());
  }
}
