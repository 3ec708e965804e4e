package dev.tidemark.engine.lucene;

import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import java.util.ArrayList;
import java.util.List;

/** A piece with its open objects, which have been checked to belong together. */
final class OpenSegment {
  final Piece piece;
  final RowsObject rows;

  /** The text indexes, in the order of the collection's fields. */
  final List<IndexObject> texts;

  /** The analyzer of each of {@link #texts}. */
  final List<String> analyzers;

  private final List<IndexObject> indexes;

  OpenSegment(Piece piece, RowsObject rows, List<IndexObject> indexes) {
    this.piece = piece;
    this.rows = rows;
    this.indexes = indexes;
    texts = new ArrayList<>(indexes.size());
    analyzers = new ArrayList<>(indexes.size());
    for (IndexObject index : indexes) {
      if (index.label().settings() instanceof IndexSettings.Text text) {
        texts.add(index);
        analyzers.add(text.analyzer().intern());
      }
    }
  }

  IndexObject index(String field) {
    return indexes.stream()
        .filter(i -> i.label().field().name().equals(field))
        .findAny()
        .orElseThrow();
  }
}
