package dev.tidemark.engine.flat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The texts that some buffered patches gave one field of a segment's rows. Such a row stays where
 * it is, so a patch costs only what it names, and the row keeps its place in a vector graph.
 */
final class TextLayer {
  private static final int NO_ROW = -1;

  /** Its texts are numbered as their patches are among the segment's changes. */
  final BufferedTerms terms;

  /** The rows that it has, in order, and the last text of each. */
  private final int[] rows;

  private final int[] texts;

  /** The reverse, from the first text on. */
  private final int[] rowOfText;

  /**
   * Each of {@code cells} is from {@link #cell}, and the highest of a row counts. It sorts them.
   */
  TextLayer(BufferedTerms terms, long[] cells) {
    this.terms = terms;
    Arrays.sort(cells);
    int size = 0;
    for (int at = 0; at < cells.length; at++) {
      cells[size] = cells[at];
      size += at + 1 < cells.length && rowOf(cells[at + 1]) == rowOf(cells[at]) ? 0 : 1;
    }
    rows = new int[size];
    texts = new int[size];
    rowOfText = new int[terms.to() - terms.from()];
    Arrays.fill(rowOfText, NO_ROW);
    for (int at = 0; at < size; at++) {
      rows[at] = rowOf(cells[at]);
      texts[at] = (int) cells[at];
      rowOfText[texts[at] - terms.from()] = rows[at];
    }
  }

  static long cell(int row, int text) {
    return (long) row << Integer.SIZE | text;
  }

  private static int rowOf(long cell) {
    return (int) (cell >>> Integer.SIZE);
  }

  int size() {
    return rows.length;
  }

  long cellAt(int index) {
    return cell(rows[index], texts[index]);
  }

  long bytes() {
    return 96 + terms.bytes() + Integer.BYTES * (2L * rows.length + rowOfText.length);
  }

  /** The parts of a field whose own index, if it has one, lies under some layers, oldest first. */
  static List<TextPart> over(@Nullable TermIndex own, List<TextLayer> layers, int segmentRows) {
    var parts = new ArrayList<TextPart>(layers.size() + 1);
    RowSet replaced = layers.isEmpty() ? null : new RowSet().reset(segmentRows);
    for (int at = 0; replaced != null && at < layers.size(); at++) {
      TextLayer layer = layers.get(at);
      List<TextLayer> newer = layers.subList(at + 1, layers.size());
      var index =
          new BufferedIndex(
              layer.terms, text -> layer.currentRow(text, newer), segmentRows, layer.new Lengths());
      parts.add(new TextPart(index, null));
      Arrays.stream(layer.rows).forEach(replaced::add);
    }
    if (own != null) {
      parts.add(new TextPart(own, replaced));
    }
    return List.copyOf(parts);
  }

  private int currentRow(int text, List<TextLayer> newer) {
    int row = rowOfText[text - terms.from()];
    for (int at = 0; row != NO_ROW && at < newer.size(); at++) {
      row = Arrays.binarySearch(newer.get(at).rows, row) < 0 ? row : NO_ROW;
    }
    return row;
  }

  /** It gives 0 for a row that the layer lacks. */
  final class Lengths extends RowLengths {
    @Override
    int get(int row) {
      int index = Arrays.binarySearch(rows, row);
      return index < 0 ? 0 : terms.lengthOf(texts[index]);
    }

    @Override
    void gather(int[] some, int from, int to, int[] into) {
      for (int at = from; at < to; at++) {
        into[at] = get(some[at]);
      }
    }
  }
}
