package dev.tidemark.model;

/**
 * What searches read: a base {@link Version}, and a length of the tail on top of it.
 *
 * @param base that version's number
 * @param version the number that answers name. Bases and lengths draw on one counter.
 * @param through the newest write that it has, as a seal or as an entry
 * @param length the number of the last tail entry that it has, or 0
 */
public record Served(long base, long version, long through, long length) {
  /** A base with nothing on top. */
  public static Served of(Version base) {
    return new Served(base.number(), base.number(), base.through(), base.tail().through());
  }
}
