package dev.tidemark.engine.tail;

import dev.tidemark.engine.Engine;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.PatchStore;
import dev.tidemark.engine.Slice;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailEntry;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A slice with the entries that follow it built into segments, for where a buffer will not do. It
 * answers as the slice's buffer does at that length.
 */
public final class BuiltTail {
  /**
   * An open slice, and what it was opened from.
   *
   * @param partBytes the most lines of several entries to build as one segment
   */
  public record Base(
      Engine engine,
      CollectionSpec spec,
      ShardSet shards,
      List<Piece> pieces,
      Function<StoredObject, OpenObject> objects,
      Slice slice,
      long partBytes) {}

  private final Base base;
  private final int entries;
  private final TailParts parts;
  private final Map<StoredObject, OpenObject> objects;
  private final Slice slice;

  /** Without entries. */
  public BuiltTail(Base base) {
    this(base, 0, TailParts.NONE, Map.of(), base.slice);
  }

  private BuiltTail(
      Base base, int entries, TailParts parts, Map<StoredObject, OpenObject> objects, Slice slice) {
    this.base = base;
    this.entries = entries;
    this.parts = parts;
    this.objects = objects;
    this.slice = slice;
  }

  /**
   * The same base at another length. It builds only what this one lacks.
   *
   * @param all every entry that follows the base, up to that length
   */
  public BuiltTail with(List<TailEntry> all, PatchStore store) throws IOException {
    if (all.size() == entries) {
      return this;
    }
    var open = new HashMap<>(objects);
    PatchStore noting =
        (piece, bytes) -> {
          List<OpenObject> kept = store.keep(piece, bytes);
          for (int at = 0; at < kept.size(); at++) {
            open.put(piece.content().objects().get(at), kept.get(at));
          }
          return kept;
        };
    TailParts built =
        TailParts.plan(
                base.spec, base.shards, all, List.of(parts), base.partBytes, TailParts.Joins.ALL)
            .build(base.engine, base.shards, all, noting);
    open.keySet().retainAll(Piece.objectsOf(built.pieces()));
    Slice longer =
        base.engine.slice(
            base.spec,
            base.shards,
            Stream.concat(base.pieces.stream(), built.pieces().stream()).toList(),
            object -> open.containsKey(object) ? open.get(object) : base.objects.apply(object),
            all.size() > entries ? slice : base.slice,
            store);
    return new BuiltTail(base, all.size(), built, open, longer);
  }

  public Slice slice() {
    return slice;
  }

  /** The segments of its entries. */
  public List<Piece> pieces() {
    return parts.pieces();
  }
}
