package dev.tidemark.core.planner.placement;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.memory.Demand;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.model.Copy;
import dev.tidemark.model.NodeInfo;
import java.util.List;
import java.util.Map;

/**
 * What the adviser is told before each question. All of it is immutable, and of one moment.
 *
 * @param nodes every node
 * @param changed the collections that the planner has looked at since the last briefing
 * @param dropped the names of those that have gone since then
 * @param written by collection, about what its small writes since then take on one copy
 */
record Briefing(
    long now,
    List<NodeView> nodes,
    List<CollectionView> changed,
    List<String> dropped,
    Map<String, Long> written) {

  /**
   * One node.
   *
   * @param lost whether it has been down for so long that its copies are made again elsewhere
   * @param line how much it may keep
   * @param usualLine the same if no segment enlarged its slot
   * @param comfortable how much it should keep at most, so that no write is refused
   * @param kept without the room for patches, which holds up no move ({@code HeadroomTest})
   * @param lacking the most that a waiting change or copy lacks there for good
   * @param awaited what a restore that was refused is to get there
   * @param cornered whether it has long lacked room for a shard's only copy, or for any compaction
   * @param heat by collection, the CPU microseconds a second that its searches ask for
   * @param wakeRoom what its lines are lowered by, for all but on-demand collections
   */
  record NodeView(
      NodeInfo info,
      NodeState.Presence presence,
      boolean draining,
      long downMs,
      boolean lost,
      long line,
      long usualLine,
      long comfortable,
      long step,
      long kept,
      long lacking,
      long awaited,
      boolean cornered,
      Map<String, Long> heat,
      double load,
      long wakeRoom) {}

  /**
   * One collection.
   *
   * @param active the copies that have room on a live node
   * @param inSync those of them that serve current, or are about to
   * @param troubles what is wrong with any copy that has something wrong
   * @param expectedBytes what its creator expects one copy to grow to
   * @param demand what it was lately refused for lack of room
   * @param unbuiltPerShard what a saved patch has turned out to need, which no ledger has
   */
  record CollectionView(
      CollectionState state,
      List<Copy> active,
      List<Copy> inSync,
      Map<Copy, Trouble> troubles,
      long expectedBytes,
      Demand demand,
      long unbuiltPerShard) {}

  /** Why a copy on a live node does not serve. */
  enum Trouble {
    /** Its loads hang or fail. */
    STALLED,
    /** They have done so for as long as a node may be down. */
    FAILING,
    /** It has long lacked room, or it is optional and lacks room now. */
    CRAMPED
  }
}
