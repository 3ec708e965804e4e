package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * All that a {@link Surveyor} is told. It is immutable.
 *
 * @param waste what the nodes have reported since the last survey
 * @param unfit the compactions that were discarded for lack of room since then
 * @param lost the objects that the store has lost, and whether each is gone for good
 * @param room what the fullest of its nodes may still grow by
 * @param step the smallest step of their ledgers
 * @param minorsPaused whether a minor compaction that only tidies up must wait
 * @param bulkLoad whether the others that only tidy up must
 * @param quietMs the time since the last seal
 * @param summaryAgeMs the time since the last summary was begun
 * @param bytesSinceSummary how much has been written since then
 */
record Situation(
    CollectionState state,
    BuildRules rules,
    Conditions conditions,
    List<Job> running,
    List<ReplicaReport.Waste> waste,
    List<Unfit> unfit,
    Map<StoredObject, Boolean> lost,
    long room,
    long step,
    boolean minorsPaused,
    boolean bulkLoad,
    long quietMs,
    long summaryAgeMs,
    long bytesSinceSummary) {

  /**
   * What calls for another survey when it changes, although the collection has not.
   *
   * @param reported whether every shard has a copy in sync, so that its waste is known
   * @param patchedBytes the most that a node holds of rows that it has built from patches
   * @param refusesPatches whether patches were lately refused for lack of room
   * @param lackingRoom the numbers of the replacements that wait until somebody makes room
   * @param stopped whether writes are being refused, and it has patch segments and has taken none
   *     for a while
   * @param toPart the shards that placement would move, if they had segments of their own
   */
  record Conditions(
      Pressure pressure,
      boolean reported,
      long maxSegmentBytes,
      long patchedBytes,
      boolean refusesPatches,
      Set<Long> lackingRoom,
      boolean stopped,
      List<ShardSet> toPart) {}

  /** A change that needed its fullest node to have so much room. */
  record Unfit(Waiting change, long room) {}

  /** The settings of a segment's indexes that are no longer wanted, by field. */
  Map<String, IndexSettings> outdatedSettings(Piece piece) {
    return piece.content().indexes().stream()
        .filter(index -> !rules.spec().wants(index))
        .collect(Collectors.toMap(Index::field, Index::settings));
  }

  boolean isGone(StoredObject object) {
    return lost.getOrDefault(object, false);
  }
}
