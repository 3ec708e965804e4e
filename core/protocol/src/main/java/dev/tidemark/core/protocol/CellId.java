package dev.tidemark.core.protocol;

import dev.tidemark.model.WriteToken;

/**
 * Which cell a catalog is.
 *
 * @param origin a random number that a backup keeps, so that no stranger can take the cell's name
 * @param generation rises with each restore, so that a restored cell displaces what it replaces. A
 *     break adds one, which makes the cell known anew but never the later restore.
 */
public record CellId(String name, long origin, long generation) {
  /** The cell that holds the directory, and that a cluster is until another joins it. */
  public static final CellId FIRST = new CellId("first", 0, 0);

  /** The generations of restores, which are their bases, are multiples of this. */
  private static final long RESTORES_APART = 100;

  public CellId afterBreak() {
    return new CellId(name, origin, generation + 1);
  }

  /** Who this was when it was last restored. Forgetting that cell holds for this one too. */
  public CellId beforeBreaks() {
    return new CellId(name, origin, generation - generation % RESTORES_APART);
  }

  public boolean isFirst() {
    return name.equals(FIRST.name);
  }

  /** Its {@link WriteToken#cell}, which a restore keeps. */
  public int inTokens() {
    return isFirst() ? 0 : 1 + Math.floorMod(origin, WriteToken.CELLS - 1);
  }

  /** Whether this is {@code known}, or was restored from its backup. */
  public boolean succeeds(CellId known) {
    return origin == known.origin && generation >= known.generation;
  }
}
