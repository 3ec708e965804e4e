package dev.tidemark.core.catalog.collection;

import dev.tidemark.model.Change;
import dev.tidemark.model.Definition;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Pieces;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailSpan;
import dev.tidemark.model.Version;
import dev.tidemark.model.Views;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A version that is made from another by applying waiting changes.
 *
 * @param changes their numbers
 */
public record Step(Version version, List<Long> changes) {
  public static Step from(Version base, long number, List<Waiting> changes) {
    Pieces pieces = base.all();
    long through = base.through();
    ShardSet changed = ShardSet.EMPTY;
    List<Long> views = base.views();
    long flushed = base.tail().flushed();
    for (Waiting change : changes) {
      switch (change) {
        case Waiting.Seal(long seal, var _, Transfer edition, var _, var _, var _)
            when edition != null -> {
          through = seal;
          flushed = seal;
          pieces = Pieces.NONE;
          views = Collections.nCopies(edition.spec().shards(), number);
        }
        case Waiting.Seal seal -> {
          through = seal.number();
          for (Alteration each : seal.alterations()) {
            pieces = edit(pieces, each.segment(), each::applyTo);
            changed = changed.union(each.shards());
          }
        }
        case Waiting.Compaction compaction -> {
          if (compaction.flushesTail()) {
            flushed = compaction.flushes();
            through = Math.max(through, flushed);
            // Versions that share a view must read the same entries on top of it.
            changed = ShardSet.all(views.size());
          }
          for (Change.Input input : compaction.inputs()) {
            pieces =
                edit(
                    pieces,
                    input.segment(),
                    piece -> new Piece(piece.segment(), piece.shards().minus(input.shards())));
            changed = changed.union(input.shards());
          }
        }
        case Waiting.Swap swap -> {
          pieces =
              edit(
                  pieces,
                  swap.segment(),
                  piece -> new Piece(piece.segment().with(swap.index()), piece.shards()));
          changed = changed.union(swap.shards());
        }
      }
      for (Piece piece : change.pieces()) {
        pieces = piece.shards().isEmpty() ? pieces : pieces.with(piece);
        changed = changed.union(piece.shards());
      }
    }

    return new Step(
        new Version(
            number,
            through,
            Views.of(views).with(changed, number),
            pieces,
            base.definition(),
            TailSpan.at(flushed)),
        changes.stream().map(Waiting::number).toList());
  }

  /** The same step under a definition. One other than its base's changes every shard's view. */
  public Step under(Definition definition) {
    if (definition.equals(version.definition())) {
      return this;
    }
    List<Long> views = Collections.nCopies(version.views().size(), version.number());
    return new Step(
        new Version(
            version.number(),
            version.through(),
            views,
            version.pieces(),
            definition,
            version.tail()),
        changes);
  }

  /** The same step with the entries of a tail that its seals have overtaken. */
  public Step over(Tail tail) {
    long flushed = version.tail().flushed();
    long through = Math.max(flushed, tail.log().lastThrough(version.through()));
    return new Step(version.with(new TailSpan(flushed, through)), changes);
  }

  private static Pieces edit(Pieces pieces, long segment, UnaryOperator<Piece> change) {
    Piece old = pieces.find(segment);
    if (old == null) {
      return pieces;
    }
    Piece edited = change.apply(old);
    return edited.shards().isEmpty() ? pieces.without(segment) : pieces.with(edited);
  }
}
