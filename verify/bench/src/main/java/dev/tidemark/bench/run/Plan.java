package dev.tidemark.bench.run;

import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Part;
import dev.tidemark.bench.workload.Sizing;
import dev.tidemark.bench.workload.Workload;
import java.util.List;

/** What one generator is to do: a workload, the seed of its data and load, and its own part. */
public record Plan(Workload workload, long seed, Part part, Sizing sizing) {
  /** Eight for a row's price and stock, and four for its state in the record of writes. */
  private static final int RECORD_BYTES_A_ROW = 12;

  public Plan(Workload workload, long seed, Part part) {
    this(workload, seed, part, new Sizing());
  }

  public List<Dataset> allDatasets() {
    return Dataset.allOf(workload, seed);
  }

  public List<Dataset> ownDatasets() {
    return allDatasets().stream().filter(dataset -> part.owns(dataset.number())).toList();
  }

  /**
   * Refuses a record of rows that would leave the load less than half of the heap.
   *
   * @param heapBytes this generator's share of its process's
   */
  public void requireRecordFits(long heapBytes) {
    long rows = ownDatasets().stream().mapToLong(Dataset::rows).sum();
    long needed = 2 * RECORD_BYTES_A_ROW * rows;
    if (needed > heapBytes) {
      throw new IllegalArgumentException(
          ("a generator needs a heap of %d MiB for its record of %d rows, and has %d MiB. Use more"
                  + " generators, or give it more with TIDEMARK_JAVA_OPTS=-Xmx...")
              .formatted(Math.ceilDiv(needed, 1 << 20), rows, heapBytes >> 20));
    }
  }

  /** The budget that each node should have. */
  public long budgetBytes() {
    return sizing.budget(workload.cluster(), allDatasets());
  }
}
