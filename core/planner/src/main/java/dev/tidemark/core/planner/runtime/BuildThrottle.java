package dev.tidemark.core.planner.runtime;

import dev.tidemark.core.planner.memory.Intake;
import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.memory.TailAdmission;
import dev.tidemark.core.planner.memory.WriteAdmission;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TidemarkException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Just after a refusal for memory, sends a small write to a worker only if some room is left for
 * it, beside those that are being built. In an overload, workers otherwise built and uploaded a
 * hundred writes for each that fitted, and starved the jobs that make room ({@code OverloadTest}).
 */
final class BuildThrottle {
  /** After this long any write is built again, so its exact size decides and renews the demand. */
  private static final long LASTS_MS = Ledger.DEMAND_MS / 2;

  /** A write that has yet to be built counts as this part of a node's budget. */
  private static final int WRITES_IN_A_BUDGET = 800;

  private final ReplicaSet collection;
  private final WriteAdmission room;

  /** The keys of the writes that it has let through, until they come back or it ends. */
  private final Set<String> building = new HashSet<>();

  private long until;

  BuildThrottle(ReplicaSet collection, WriteAdmission room) {
    this.collection = collection;
    this.room = room;
  }

  /** A write has been refused for its nodes' memory. */
  void refused() {
    if (collection.now() >= until) {
      building.clear();
      until = collection.now() + LASTS_MS;
    }
  }

  void built(List<String> keys) {
    keys.forEach(building::remove);
  }

  /**
   * @throws TidemarkException with NO_ROOM if the write is not worth building now
   */
  void beforeBuilding(String key, TailEntry entry) {
    if (collection.now() >= until) {
      return;
    }
    long budget =
        collection.replicas().stream().mapToLong(it -> it.node().budgetBytes()).min().orElse(0);
    long bytes = (building.size() + 1L) * budget / WRITES_IN_A_BUDGET;
    String lack = room.lack(List.of(TailAdmission.asSegment(entry, _ -> bytes)), Intake.ROWS);
    if (lack != null) {
      throw new TidemarkException(
          ErrorCode.NO_ROOM, lack + ". If this lasts, " + room.remedy(Intake.ROWS));
    }
    building.add(key);
  }
}
