package dev.tidemark.core.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.Definition;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Pieces;
import dev.tidemark.model.TailSpan;
import dev.tidemark.model.Version;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A version, told as its difference from one that the receiver has.
 *
 * @param base the number of that version, or 0 for none. If it equals {@code number}, the version
 *     is the same and the lists are empty.
 * @param removed the ids of the pieces that are gone, in order
 * @param put the pieces that are new or changed, in order
 * @param definition given unless it is that version's
 */
public record VersionDelta(
    long base,
    long number,
    long through,
    List<Long> views,
    List<Long> removed,
    List<Piece> put,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Definition definition,
    TailSpan tail) {
  public static VersionDelta between(@Nullable Version base, Version version) {
    long number = version.number();
    if (base == null) {
      return new VersionDelta(
          0,
          number,
          version.through(),
          version.views(),
          List.of(),
          version.pieces(),
          version.definition(),
          version.tail());
    }
    if (base.number() == number) {
      return new VersionDelta(
          number, number, version.through(), List.of(), List.of(), List.of(), null, version.tail());
    }
    List<Piece> put = version.piecesNotIn(base);
    List<Long> removed =
        base.piecesNotIn(version).stream()
            .map(Piece::id)
            .filter(id -> version.piece(id).isEmpty())
            .toList();
    return new VersionDelta(
        base.number(),
        number,
        version.through(),
        version.views(),
        removed,
        put,
        Objects.equals(base.definition(), version.definition()) ? null : version.definition(),
        version.tail());
  }

  /** The version that this describes, given the one numbered {@link #base}. */
  public Version applyTo(@Nullable Version from) {
    if (base != (from == null ? 0 : from.number())) {
      throw new IllegalArgumentException("version " + number + " is built on " + base);
    }
    if (from != null && base == number) {
      return from;
    }
    if (from == null) {
      return new Version(number, through, views, put, definition, tail);
    }
    Pieces pieces = from.all();
    for (long id : removed) {
      pieces = pieces.without(id);
    }
    for (Piece piece : put) {
      pieces = pieces.with(piece);
    }
    return new Version(
        number, through, views, pieces, definition == null ? from.definition() : definition, tail);
  }
}
