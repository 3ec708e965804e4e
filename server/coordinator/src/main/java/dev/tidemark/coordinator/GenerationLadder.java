package dev.tidemark.coordinator;

import dev.tidemark.store.Tenancy;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Keeps a count in files' names, so that a higher one is found without a listing.
 *
 * <p>The <em>rungs</em> of a count are its binary prefixes, padded with zeros: those of 13 (1101)
 * are 8, 12 and 13. A higher count first differs from a lower one in a bit that the lower lacks,
 * and so has a rung that ends there. A directory at 9 (1001) therefore asks for 10, 12, 16, 32 and
 * so on, and finds 12.
 *
 * <p>A number below the count that is not its rung is the rung of no later count. So a write or a
 * delete that comes late, or fails, hides nothing ({@code DirectoryGenerationTest}).
 */
final class GenerationLadder {
  /** Written after the first rungs. A store of 0.5.0 has its count alone, and must be listed. */
  static final String COMPLETE = Tenancy.generationNote(0);

  /** A count may jump to the time of day in milliseconds, which fits for 8,000 years. */
  private static final int BITS = 48;

  private GenerationLadder() {}

  /** The notes that stand for {@code count}, in the order in which to write them. */
  static List<String> notes(long count) {
    return Tenancy.with(COMPLETE, endingAt(count, count));
  }

  /** The store has one of these if, and only if, its count is higher. */
  static List<String> above(long count) {
    return endingAt(~count, count);
  }

  private static List<String> endingAt(long bits, long count) {
    return LongStream.iterate(1L << (BITS - 1), bit -> bit > 0, bit -> bit >> 1)
        .filter(bit -> (bits & bit) != 0)
        .mapToObj(bit -> Tenancy.generationNote((count & -bit) | bit))
        .toList();
  }
}
