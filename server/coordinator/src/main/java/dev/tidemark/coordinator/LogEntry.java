package dev.tidemark.coordinator;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.StagedReceipts;
import java.util.List;
import java.util.Map;

/** What the log holds. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface LogEntry {
  /**
   * A planner's batch.
   *
   * @param timeMs the Unix time at which the leader logged it, or 0 if it did not say. Only the
   *     archive reads it, since a member that restarts applies an entry long after it was saved.
   */
  record Planned(RecordBatch batch, long timeMs) implements LogEntry {
    public Planned(RecordBatch batch) {
      this(batch, 0);
    }
  }

  /** Some of the receipts of a backup that is about to be {@link Restored}. */
  record ReceiptsStaged(StagedReceipts receipts) implements LogEntry {}

  /** Some {@link StagedLines}. */
  record LinesStaged(List<Run> runs) implements LogEntry {
    /** Entries of the write log with this key, which follow change {@code after} or begin it. */
    @SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
    public record Run(String key, long after, byte[] entries) {}
  }

  /**
   * Fills an empty catalog from a backup, and from the buckets that this attempt has staged.
   *
   * @param stagedLines the checksum of each staged write log that the backup lacks
   */
  record Restored(
      CatalogImage backup,
      long base,
      long attempt,
      int stagedBuckets,
      Map<String, Integer> stagedLines)
      implements LogEntry {
    public Restored(CatalogImage backup, long base, long attempt, int stagedBuckets) {
      this(backup, base, attempt, stagedBuckets, Map.of());
    }
  }

  /** The group was forced to go on without a disk, and its log may have lost its end. */
  record Forced(long base) implements LogEntry {}

  /**
   * The group started on older disks, and takes the archive's later catalog. That may lack the last
   * second, so it is also a break.
   *
   * @param position of the catalog that it replaces. At any other it has no effect.
   * @param stagedLines as in {@link Restored}
   */
  record CaughtUp(long position, CatalogImage catalog, long base, Map<String, Integer> stagedLines)
      implements LogEntry, Format.OfCatalog {}
}
