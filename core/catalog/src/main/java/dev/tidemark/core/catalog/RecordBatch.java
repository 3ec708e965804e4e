package dev.tidemark.core.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;

/**
 * One entry of the log.
 *
 * @param position how many batches the catalog had accepted when this one was planned
 * @param term of the planner. The position alone would not do: if another's batch takes the place
 *     of one in flight, the one behind it has the right position for a catalog that it never saw.
 *     See {@code OutputBufferTest}.
 */
public record RecordBatch(long position, long term, List<CatalogRecord> records) {
  /** Of a batch that follows none in flight, as a planner's first and all in format 1 do. */
  public static final long ANY_TERM = 0;

  @JsonCreator
  public RecordBatch {}

  public RecordBatch(long position, List<CatalogRecord> records) {
    this(position, ANY_TERM, records);
  }
}
