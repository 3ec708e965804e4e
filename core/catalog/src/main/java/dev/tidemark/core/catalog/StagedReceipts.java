package dev.tidemark.core.catalog;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A backup's receipts, which its restore logs a few buckets at a time before it logs the rest. They
 * can be a third of the heap, and the copies of one entry with all of them ran a coordinator out of
 * memory. They answer no call until that restore takes effect ({@code CatalogReplicaTest}).
 *
 * @param attempt a random number of one attempt at a restore
 */
public record StagedReceipts(long attempt, List<ReceiptBucket.Image> buckets) {
  static final StagedReceipts NONE = new StagedReceipts(0, List.of());

  /** Those of another attempt take the place of these. */
  StagedReceipts plus(StagedReceipts more) {
    return more.attempt != attempt
        ? more
        : new StagedReceipts(
            attempt, Stream.concat(buckets.stream(), more.buckets.stream()).toList());
  }

  /** The backup with its buckets, unless some of those that its attempt staged are not here. */
  public Optional<CatalogImage> complete(CatalogImage backup, long ofAttempt, int count) {
    if (count == 0) {
      return Optional.of(backup);
    }
    return ofAttempt == attempt && count == buckets.size()
        ? Optional.of(withTable(backup, buckets))
        : Optional.empty();
  }

  /** What is left of a backup once its buckets are staged. */
  public static CatalogImage restOf(CatalogImage backup) {
    return withTable(backup, List.of());
  }

  private static CatalogImage withTable(CatalogImage backup, List<ReceiptBucket.Image> table) {
    return backup.with(
        new Receipts.Image(
            table,
            backup.receipts().windows(),
            NONE,
            backup.receipts().inherited(),
            backup.receipts().dates(),
            backup.receipts().adoptedDates()));
  }
}
