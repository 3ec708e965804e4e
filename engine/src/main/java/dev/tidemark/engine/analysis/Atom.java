package dev.tidemark.engine.analysis;

import org.jspecify.annotations.Nullable;

/**
 * A run of letters, or a number, in a folded text. {@code KX-T450} has three atoms, which make the
 * two <em>words</em> {@code kx} and {@code t450}, and one <em>chain</em>.
 *
 * @param size its term, if it is a whole {@link Sizes size}, which counts as one number
 */
record Atom(boolean number, Gap gap, int start, int end, @Nullable String size) {
  /** What stands between an atom and the one before. */
  enum Gap {
    NOTHING,
    APOSTROPHE,
    HYPHEN,
    SPACE,
    BREAK;

    boolean startsWord() {
      return this != NOTHING && this != APOSTROPHE;
    }

    boolean startsChain() {
      return this == SPACE || this == BREAK;
    }
  }

  boolean isLoneLetter() {
    return !number && end - start == 1;
  }
}
