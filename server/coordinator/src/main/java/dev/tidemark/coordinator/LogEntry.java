package dev.tidemark.coordinator;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.core.catalog.Batch;
import dev.tidemark.core.catalog.CatalogImage;

/** What the log holds. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
sealed interface LogEntry {
  record Planned(Batch batch) implements LogEntry {}

  /** Fills an empty catalog from a backup. */
  record Restored(CatalogImage backup, long base) implements LogEntry {}

  /** The group was forced to go on without a disk, and its log may have lost its end. */
  record Forced(long base) implements LogEntry {}
}
