package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A target: the exact segments and indexes of every shard, and their definition. It is the base of
 * what is {@link Served}.
 *
 * @param through the newest write it holds. With its {@code tail} it has the rows of all writes up
 *     to that one, and of none after.
 * @param views each shard's view, named by the version that last changed that shard
 * @param pieces in order of segment id
 * @param definition what it is searched by. It is left out where a version only lists pieces.
 * @param tail left out of the JSON, since only a version that needs no entry is listed
 */
public record Version(
    long number,
    long through,
    List<Long> views,
    List<Piece> pieces,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Definition definition,
    @JsonIgnore TailSpan tail) {
  public Version {
    views = Views.of(views);
    pieces = Pieces.of(pieces);
    tail = Objects.requireNonNullElse(tail, TailSpan.NONE); // Formats 1 to 4 have none.
  }

  /** Its {@link #pieces}, with their sums, and as a base for another version's. */
  public Pieces all() {
    return (Pieces) pieces;
  }

  public Version(long number, long through, List<Long> views, List<Piece> pieces) {
    this(number, through, views, pieces, null);
  }

  public Version(
      long number,
      long through,
      List<Long> views,
      List<Piece> pieces,
      @Nullable Definition definition) {
    this(number, through, views, pieces, definition, TailSpan.NONE);
  }

  public Version with(TailSpan span) {
    return new Version(number, through, views, pieces, definition, span);
  }

  public Version naming(@Nullable Definition other) {
    return new Version(number, through, views, pieces, other, tail);
  }

  public static Version empty(long number, int shards) {
    return new Version(number, 0, Collections.nCopies(shards, number), List.of());
  }

  /**
   * Names the views of several shards with one number: the version that last changed any of them.
   * Every version descends from a line of currents and no number is used twice, so two versions
   * with the same view version have the same views of those shards.
   */
  public long viewVersion(ShardSet shards) {
    return ((Views) views).newest(shards);
  }

  /** Its pieces but for the {@link #summary}. */
  public List<Piece> rowPieces() {
    return pieces.stream().filter(piece -> !piece.isSummary()).toList();
  }

  /** Just its numbers. */
  public Version withoutPieces() {
    return new Version(number, through, views, List.of());
  }

  public Version withoutSummary() {
    return new Version(number, through, views, rowPieces());
  }

  /** See {@link Content#isSummary}. */
  public Optional<Piece> summary() {
    return Optional.ofNullable(all().summary());
  }

  /** What {@code shards} read, each piece cut down to those shards. */
  public List<Piece> piecesOf(ShardSet shards) {
    return Piece.cutTo(shards, pieces);
  }

  /** Its pieces that {@code other} lacks or has in another form. It costs only their difference. */
  public List<Piece> piecesNotIn(@Nullable Version other) {
    return other == null ? pieces : all().notIn(other.all());
  }

  /** Whether any of its segments has {@link Content#editCount edits}. */
  public boolean hasEdits() {
    return all().hasEdits();
  }

  public Optional<Piece> piece(long segmentId) {
    return Optional.ofNullable(all().find(segmentId));
  }
}
