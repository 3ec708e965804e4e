package dev.tidemark.model;

/**
 * Where a version's segments end in its collection's tail.
 *
 * @param flushed its segments have the rows of every entry up to this change, and of no later one
 * @param through the later entries up to this change came before one of its seals. Its segments are
 *     whole only together with those.
 */
public record TailSpan(long flushed, long through) {
  public static final TailSpan NONE = at(0);

  public static TailSpan at(long flushed) {
    return new TailSpan(flushed, flushed);
  }

  /**
   * The most lines of overtaken entries that a node builds as one part. A flush may end inside a
   * part, whose rest is then built again, in half of the node's slot.
   */
  public static long partBytes(long budgetBytes) {
    return Math.min(512 << 10, budgetBytes / 100 / ShardLines.MOST_PER_BYTE);
  }

  /** Whether a seal has overtaken entries that are not flushed yet. */
  public boolean hasEntries() {
    return through > flushed;
  }
}
