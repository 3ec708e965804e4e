package dev.tidemark.coordinator;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.StagedReceipts;

/** What the log holds. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface LogEntry {
  record Planned(RecordBatch batch) implements LogEntry {}

  /** Some of the receipts of a backup that is about to be {@link Restored}. */
  record ReceiptsStaged(StagedReceipts receipts) implements LogEntry {}

  /** Fills an empty catalog from a backup, and from the buckets that this attempt has staged. */
  record Restored(CatalogImage backup, long base, long attempt, int stagedBuckets)
      implements LogEntry {}

  /** The group was forced to go on without a disk, and its log may have lost its end. */
  record Forced(long base) implements LogEntry {}
}
