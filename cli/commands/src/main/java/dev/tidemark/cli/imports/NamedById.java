package dev.tidemark.cli.imports;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields that an input's lines name for each id, and whether one deletes it. Each id has a
 * <i>slot</i>, which is its bit in every set. Past its limit it forgets the id that it has not met
 * for longest, unless it has a file's list of repeated ids.
 */
final class NamedById {
  private static final int MAX_IDS = 1_000_000;
  private static final int BYTES_PER_ID = 256;

  private final FieldSets named = new FieldSets();
  private final FieldSets namedWithoutRevision = new FieldSets();

  /** By the lines whose revisions rise, from the last of them that makes a row on. */
  private final FieldSets namedByNewest = new FieldSets();

  private final BitSet deleted = new BitSet();
  private final BitSet revised = new BitSet();
  private long[] revisions = new long[0];
  private final SequencedMap<String, Integer> recent = new LinkedHashMap<>();
  private @Nullable Repeats listed;
  private final long limit;

  /** It keeps {@code leastIds} however small the heap is. */
  NamedById(long leastIds) {
    long affordable = Runtime.getRuntime().maxMemory() / 8 / BYTES_PER_ID;
    limit = Math.max(leastIds, Math.min(MAX_IDS, affordable));
  }

  /** To be called before a file's lines. Too many ids to keep are known by their hashes. */
  void expectOnly(Repeats repeats) {
    listed = repeats.listed() > limit ? repeats : null;
  }

  void add(Line line) {
    int slot = listed == null ? claimSlot(line.id()) : listed.indexOf(line.id());
    if (!line.delete()) {
      named.add(slot, line);
    }
    if (line.isRevised()) {
      addRevised(slot, line);
    } else if (line.delete()) {
      deleted.set(slot);
    } else {
      namedWithoutRevision.add(slot, line);
    }
  }

  private void addRevised(int slot, Line line) {
    if (revised.get(slot) && line.revision() <= revisions[slot]) {
      return;
    }
    if (slot >= revisions.length) {
      revisions = Arrays.copyOf(revisions, 2 * slot + 1);
    }
    revised.set(slot);
    revisions[slot] = line.revision();
    if (line.makesRow()) {
      namedByNewest.clear(slot);
    }
    if (!line.delete()) {
      namedByNewest.add(slot, line);
    }
  }

  boolean names(String id, String field) {
    int slot = slotOf(id);
    return slot >= 0 && named.has(slot, field);
  }

  /**
   * Whether some line is sure to replace the stored value, if this one takes effect. One with an
   * old revision is ignored, and must not let a later line erase the value unasked ({@code
   * ImportErasureTest}).
   */
  boolean surelyReplaces(Line line, String field) {
    int slot = slotOf(line.id());
    return slot >= 0
        && (deleted.get(slot)
            || namedWithoutRevision.has(slot, field)
            || (line.isRevised() && namedByNewest.has(slot, field)));
  }

  private int slotOf(String id) {
    return listed == null ? recent.getOrDefault(id, -1) : listed.indexOf(id);
  }

  private int claimSlot(String id) {
    int slot = slotOf(id);
    if (slot < 0) {
      slot = recent.size() < limit ? recent.size() : forgetOldest();
    }
    recent.putLast(id, slot);
    return slot;
  }

  private int forgetOldest() {
    int slot = recent.sequencedValues().removeFirst();
    Stream.of(named, namedWithoutRevision, namedByNewest).forEach(sets -> sets.clear(slot));
    deleted.clear(slot);
    revised.clear(slot);
    return slot;
  }

  /** A set of fields for each slot. */
  private static final class FieldSets {
    private final Map<String, BitSet> slots = new HashMap<>();

    void add(int slot, Line line) {
      line.named().forEach(field -> slots.computeIfAbsent(field, _ -> new BitSet()).set(slot));
    }

    boolean has(int slot, String field) {
      BitSet having = slots.get(field);
      return having != null && having.get(slot);
    }

    void clear(int slot) {
      slots.values().forEach(having -> having.clear(slot));
    }
  }
}
