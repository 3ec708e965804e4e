package dev.tidemark.engine.flat;

import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;

/** A {@link ColumnFilter} on a column with layers. Each part judges the rows it is current for. */
final class LayeredFilter implements ColumnFilter {
  /** If at most one row in this many passes, they are marked one by one. */
  private static final int ROWS_PER_MARK = 64;

  private static final int UNKNOWN = -1;

  private final ColumnReader column;
  private final OrdinalFilter[] byPart;
  private int count = UNKNOWN;

  LayeredFilter(Condition condition, ColumnReader column) {
    this.column = column;
    byPart = new OrdinalFilter[column.parts()];
    Arrays.setAll(byPart, part -> new OrdinalFilter(condition, column.part(part).column()));
  }

  /** All that pass in any part, less those that a layer has replaced. */
  @Override
  public int count() {
    if (count == UNKNOWN) {
      count = 0;
      for (int part = 0; part < byPart.length; part++) {
        count += byPart[part].count() - (countsRows() ? replacedIn(part) : 0);
      }
      count += !countsRows() && count == column.rows() ? 1 : 0;
    }
    return count;
  }

  private int replacedIn(int part) {
    int offset = column.part(part).offset();
    int replaced = 0;
    for (int newer = part + 1; newer < byPart.length; newer++) {
      Layer.Cells cells = column.cells(newer);
      replaced += byPart[part].countBy(ordinal -> cells.replacedBelow(offset + ordinal));
    }
    return replaced;
  }

  @Override
  public boolean countsRows() {
    return !column.isMulti();
  }

  @Override
  public int bestRank(ValueOrder order) {
    int best = Integer.MIN_VALUE;
    for (OrdinalFilter filter : byPart) {
      best = Math.max(best, filter.bestRank(order));
    }
    return best;
  }

  @Override
  public CandidateSource rows(FixedBitSet marks) {
    if (count() > column.rows() / ROWS_PER_MARK) {
      return CandidateSource.of(mask());
    }
    marks.clear();
    return CandidateSource.of(markPassing(marks));
  }

  @Override
  public FixedBitSet mask() {
    if (count() <= column.rows() / ROWS_PER_MARK) {
      return markPassing(new FixedBitSet(column.rows()));
    }
    FixedBitSet mask = byPart[0].mask();
    for (int part = 1; part < byPart.length; part++) {
      column.cells(part).rows().scatter(byPart[part].mask(), mask);
    }
    return mask;
  }

  private FixedBitSet markPassing(FixedBitSet marks) {
    for (int number = 0; number < byPart.length; number++) {
      ColumnPart part = column.part(number);
      byPart[number].forEachRun((from, to) -> part.forEachRow(from, to, marks::set));
    }
    return marks;
  }

  @Override
  public void apply(Block block) {
    int[] passes = block.scratch;
    byPart[0].test(block.rows, block.size, passes);
    for (int part = 1; part < byPart.length; part++) {
      SparseRows.Found found = column.cells(part).rows().among(block);
      byPart[part].test(found.indexes, found.size, found.indexes);
      for (int i = 0; i < found.size; i++) {
        passes[found.positions[i]] = found.indexes[i];
      }
    }
    block.keep(passes);
  }

  @Override
  public boolean passesRow(int row) {
    for (int part = byPart.length - 1; part > 0; part--) {
      int index = column.cells(part).rows().indexOf(row);
      if (index >= 0) {
        return byPart[part].passesRow(index);
      }
    }
    return byPart[0].passesRow(row);
  }
}
