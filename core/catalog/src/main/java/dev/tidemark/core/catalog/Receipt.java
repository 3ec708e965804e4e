package dev.tidemark.core.catalog;

import dev.tidemark.core.protocol.AgedReceipt;

/**
 * What the catalog remembers of a call that took effect.
 *
 * @param key see {@link Receipts#key}
 * @param digest a write's {@code RecreatedCollections.stamp}, or any other call's {@link
 *     Receipts#family}. Only its {@link #DIGEST_MASK} is kept.
 * @param change the change that the call saved, or what {@code CallRules} or {@code Fences} keep in
 *     its place
 */
public record Receipt(long key, long digest, long change) {
  /** Of a stamp, these are 32 bits for the body and 16 for the request's id. */
  public static final long DIGEST_MASK = 0x00ff_ff00_ffff_ffffL;

  public Receipt {
    digest &= DIGEST_MASK;
  }

  AgedReceipt aged(int age) {
    return new AgedReceipt(key, digest, change, age, EpochDates.UNDATED);
  }
}
