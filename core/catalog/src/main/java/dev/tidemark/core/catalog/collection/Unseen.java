package dev.tidemark.core.catalog.collection;

import dev.tidemark.model.Piece;
import dev.tidemark.model.Version;
import java.util.List;

/**
 * What has become current without a node since a collection was last rewritten. Only nodes count
 * which rows hide others, so this is all that is known of the waste that it has brought.
 */
public record Unseen(long rows, long bytes) {
  public static final Unseen NONE = new Unseen(0, 0);

  public static Unseen of(List<Piece> pieces) {
    return pieces.stream()
        .map(piece -> new Unseen(piece.content().rowCount(), piece.content().charge()))
        .reduce(NONE, Unseen::plus);
  }

  /**
   * What a change may hide in a version. A first write hides nothing. An edit is small, but the row
   * that a compaction stores for it hides another ({@code PatchedCopyTest}).
   */
  public static Unseen of(Waiting change, Version before) {
    if (change instanceof Waiting.Compaction compaction
        && (!change.flushesTail() || !compaction.inputs().isEmpty())) {
      List<Piece> inputs =
          compaction.inputs().stream().flatMap(it -> before.piece(it.segment()).stream()).toList();
      // A split may have kept dead rows, so a collection that lacks room is then rewritten again.
      var split = new Unseen(Math.max(0, change.pieces().size() - Math.max(1, inputs.size())), 0);
      return before.hasEdits() && !inputs.stream().allMatch(Piece::isSummary)
          ? new Unseen(
                  Math.max(0, edits(inputs) - edits(change.pieces())),
                  Math.max(0, of(change.pieces()).bytes - of(inputs).bytes))
              .plus(split)
          : split;
    }
    boolean copied = change instanceof Waiting.Seal seal && seal.transfer() != null;
    return before.pieces().isEmpty() && !copied ? NONE : of(change.pieces());
  }

  private static long edits(List<Piece> pieces) {
    return pieces.stream().mapToLong(piece -> piece.content().editCount()).sum();
  }

  public Unseen plus(Unseen other) {
    return new Unseen(rows + other.rows, bytes + other.bytes);
  }

  /** Whether it is at least one part in so many of {@code all}, by rows or by bytes. */
  public boolean isPartOf(Unseen all, int parts) {
    return rows > 0 && (rows * parts >= all.rows || bytes * parts >= all.bytes);
  }
}
