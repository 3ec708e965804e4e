package dev.tidemark.core.planner.memory;

import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.model.DefinitionParts;
import dev.tidemark.model.SynonymGroups;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The synonyms that one node keeps for its replicas. Equal lists are one instance there. */
final class HeldSynonyms {
  private final Map<ReplicaState, List<Object>> held = new HashMap<>();
  private final DefinitionParts parts = new DefinitionParts();

  /** What a list takes by itself. */
  static long weigh(List<List<String>> groups) {
    return groups.isEmpty() ? 0 : SynonymGroups.of(groups).heapBytes();
  }

  /** Has a replica hold these in place of any others. */
  void hold(ReplicaState replica, List<List<String>> groups) {
    release(replica);
    if (!groups.isEmpty()) {
      held.put(replica, asParts(groups));
      parts.hold(asParts(groups));
    }
  }

  void release(ReplicaState replica) {
    parts.release(Objects.requireNonNullElse(held.remove(replica), List.of()));
  }

  /** What {@link #hold} would add, which is negative if it would free more. */
  long growth(ReplicaState replica, List<List<String>> groups) {
    return parts.addedBy(asParts(groups)) - parts.freedBy(held.getOrDefault(replica, List.of()));
  }

  long bytes() {
    return parts.bytes();
  }

  private static List<Object> asParts(List<List<String>> groups) {
    return groups.isEmpty() ? List.of() : List.of(SynonymGroups.of(groups));
  }
}
