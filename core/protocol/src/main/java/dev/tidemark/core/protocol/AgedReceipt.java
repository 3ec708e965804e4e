package dev.tidemark.core.protocol;

/**
 * A receipt on its way to another catalog, where it is to expire when it would have in its own.
 *
 * @param age how many upload epochs have begun since it was made
 * @param dateMs the time of day at which its own epoch began, or 0 if that is not known
 */
public record AgedReceipt(long key, long digest, long change, int age, long dateMs) {
  public AgedReceipt dated(long timeMs) {
    return new AgedReceipt(key, digest, change, age, timeMs);
  }
}
