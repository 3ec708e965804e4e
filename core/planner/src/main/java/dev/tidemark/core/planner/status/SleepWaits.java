package dev.tidemark.core.planner.status;

import dev.tidemark.core.planner.memory.Need;
import dev.tidemark.core.planner.memory.WakeRoom;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.status.Findings.Weight;
import dev.tidemark.model.status.Wait.Cause;

/** The waits of a sleeper, for which having no copy is no trouble. */
record SleepWaits(CollectionRuntime runtime, WakeRoom room, Findings findings) {
  void add() {
    Need need = runtime.footprint().toWake();
    if (!runtime.replicas().isDraft()
        && !runtime.jobs().hasWork()
        && !room.hasRoomForOneCopy(need)) {
      findings.add(
          Weight.BLOCKING,
          Cause.MEMORY,
          "it could not wake: the nodes lack room for its %d bytes".formatted(need.whole()),
          "start or add a node, give the nodes a larger budget, or delete rows");
    }
    if (runtime.unloaded().rewriteLacksRoom()) {
      findings.add(
          Weight.BLOCKING,
          Cause.MEMORY,
          "a rewrite waits, since the collection could not wake with its output",
          "add a node, or delete rows; if new index settings take more room, you can also set them back");
    }
    if (!runtime.state().placement().leaving().isEmpty()) {
      findings.add(Weight.PASSING, Cause.FREEING, "its copies are being freed", "nothing");
    }
    if (!runtime.unloaded().isAtRest()) {
      findings.add(
          Weight.PASSING, Cause.BUILDING, "it is about to wake, or to be compacted", "nothing");
    }
  }
}
