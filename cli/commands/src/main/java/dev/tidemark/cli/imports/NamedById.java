package dev.tidemark.cli.imports;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The fields that an input's lines name for each id, and whether one deletes it. Past its limit it
 * forgets the id that it has not met for longest.
 */
final class NamedById {
  private static final int MAX_IDS = 1_000_000;
  private static final int BYTES_PER_ID = 256;

  /** Each field has two bits after this one: that a line names it, and that one surely does. */
  private static final int DELETED = 0;

  private final Map<String, Integer> bits = new HashMap<>();
  private final SequencedMap<String, BitSet> byId = new LinkedHashMap<>();
  private final long limit;
  private boolean hasForgotten;

  /** It keeps {@code leastIds} however small the heap is. */
  NamedById(long leastIds) {
    long affordable = Runtime.getRuntime().maxMemory() / 8 / BYTES_PER_ID;
    limit = Math.max(leastIds, Math.min(MAX_IDS, affordable));
  }

  void add(Line line) {
    BitSet named = byId.computeIfAbsent(line.id(), _ -> new BitSet());
    if (!line.delete()) {
      line.named()
          .forEach(field -> named.set(bitOf(field), bitOf(field) + (line.revised() ? 1 : 2)));
    } else if (!line.revised()) {
      named.set(DELETED);
    }
    byId.putLast(line.id(), named);
    if (byId.size() > limit) {
      byId.pollFirstEntry();
      hasForgotten = true;
    }
  }

  boolean names(String id, String field) {
    return has(id, bitOf(field));
  }

  /**
   * Whether some line is sure to replace the stored value. One with an old revision is ignored, and
   * must not let a later line erase the value unasked ({@code ImportErasureTest}).
   */
  boolean surelyReplaces(String id, String field) {
    return has(id, DELETED) || has(id, bitOf(field) + 1);
  }

  boolean hasForgotten() {
    return hasForgotten;
  }

  private boolean has(String id, int bit) {
    BitSet named = byId.get(id);
    return named != null && named.get(bit);
  }

  private int bitOf(String field) {
    return bits.computeIfAbsent(field, _ -> DELETED + 1 + 2 * bits.size());
  }
}
