package dev.tidemark.core.protocol;

import java.util.List;
import java.util.function.Predicate;

/** The one rule for where searches are sent, in status and in every node's directory. */
public final class Entries {
  private Entries() {}

  /**
   * Those of a collection's holders that are ready. If none is, they all remain, since a node that
   * is still loading other collections may have the only copy of this one.
   */
  public static <N> List<N> among(List<N> holders, Predicate<N> isUnready) {
    List<N> ready = holders.stream().filter(isUnready.negate()).toList();
    return ready.isEmpty() ? holders : ready;
  }
}
