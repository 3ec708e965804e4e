package dev.tidemark.bench.prices;

import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Product;
import dev.tidemark.bench.workload.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.random.RandomGenerator;

/**
 * Draws one collection's writes. Each line picks any row, whatever other writes of it are under
 * way, so writers of a busy collection race.
 */
public final class PriceFeed {
  /** Twenty equally likely lengths of a write, whose mean is 2.5. */
  private static final int[] LENGTHS = {1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 3, 3, 3, 3, 4, 4, 4, 5, 5};

  /**
   * Past this share of deleted rows, a whole row brings back the one that has been gone longest.
   * Left to chance, a quarter would end up deleted, and the nodes would no longer be full.
   */
  private static final double DELETED_SHARE = 0.01;

  private final Dataset dataset;
  private final double deleteShare;
  private final double patchShare;
  private final Queue<Integer> deleted = new ArrayDeque<>();
  private int rev;

  public PriceFeed(Dataset dataset, Workload workload) {
    this.dataset = dataset;
    this.deleteShare = workload.seals().deleteShare();
    this.patchShare = Objects.requireNonNull(workload.prices()).patchShare();
  }

  /** The JSON Lines of the next write. */
  public String drawBody(RandomGenerator random) {
    return RowEdit.body(draw(random), dataset);
  }

  /** The lines of the next write, each of another row. */
  List<RowEdit> draw(RandomGenerator random) {
    int length = Math.min(LENGTHS[random.nextInt(LENGTHS.length)], dataset.rows());
    var edits = new ArrayList<RowEdit>(length);
    rev++;
    while (edits.size() < length) {
      int row = random.nextInt(dataset.rows());
      if (!touches(edits, row)) {
        edits.add(drawLine(row, edits, random));
      }
    }
    return edits;
  }

  private RowEdit drawLine(int row, List<RowEdit> earlier, RandomGenerator random) {
    double kind = random.nextDouble();
    if (kind < deleteShare) {
      deleted.add(row);
      return new RowEdit.Delete(row);
    }
    if (kind < deleteShare + patchShare) {
      var values = new Product(row, rev, random.nextLong());
      return random.nextBoolean()
          ? new RowEdit.SetPrice(row, values.cents())
          : new RowEdit.SetStock(row, values.stock());
    }
    boolean restores =
        deleted.size() > DELETED_SHARE * dataset.rows() && !touches(earlier, deleted.element());
    return new RowEdit.Replace(restores ? deleted.remove() : row, rev);
  }

  private static boolean touches(List<RowEdit> edits, int row) {
    for (RowEdit edit : edits) {
      if (edit.row() == row) {
        return true;
      }
    }
    return false;
  }
}
