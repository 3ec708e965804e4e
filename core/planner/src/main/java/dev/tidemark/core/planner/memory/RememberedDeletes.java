package dev.tidemark.core.planner.memory;

import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.SliceRows;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.Version;
import java.util.Collection;
import java.util.Optional;

/**
 * What deleted rows' revisions take, so that a refusal can name them. A feed that retires as many
 * rows as it adds filled a node with them, and was told to delete rows ({@code RoomCheckTest}).
 *
 * <p>The catalog counts such a revision as a row, so they are the stored rows that no search finds.
 * Replaced rows are among those too, but a refusal has those compacted away at once.
 *
 * @param most the collection that has the most of them
 */
public record RememberedDeletes(String most, long bytes) {
  /** They are named once they take one part in so many of the room. */
  private static final int WORTH_NAMING = 8;

  public static final String ADVICE =
      "or wait until those revisions expire; deleting more rows with revisions frees little";

  /** It reads every segment of the node. */
  static Optional<RememberedDeletes> on(NodeState node) {
    String most = "";
    long largest = 0;
    long all = 0;
    for (ReplicaState replica : node.replicas()) {
      long bytes = bytesOf(replica);
      all += bytes;
      if (bytes > largest) {
        largest = bytes;
        most = replica.collection().name();
      }
    }
    return ifMuchOf(node.budgetBytes(), most, all);
  }

  /** Those in one whole copy of a collection. */
  public static Optional<RememberedDeletes> inQuota(Collection<ReplicaState> replicas, long quota) {
    String name = "";
    long bytes = 0;
    ShardSet counted = ShardSet.EMPTY;
    for (ReplicaState replica : replicas) {
      if (!replica.activeShards().intersects(counted)) {
        counted = counted.union(replica.activeShards());
        bytes += bytesOf(replica);
        name = replica.collection().name();
      }
    }
    return ifMuchOf(quota, name, bytes);
  }

  private static Optional<RememberedDeletes> ifMuchOf(long room, String most, long bytes) {
    return bytes > room / WORTH_NAMING
        ? Optional.of(new RememberedDeletes(most, bytes))
        : Optional.empty();
  }

  private static long bytesOf(ReplicaState replica) {
    ReplicaReport report = replica.report();
    Version current = replica.collection().state().current();
    return report == null
        ? 0
        : report.rows().stream()
            .filter(rows -> rows.slice().isOf(current))
            .mapToLong(rows -> bytesOf(current, rows))
            .sum();
  }

  private static long bytesOf(Version version, SliceRows found) {
    double stored = 0;
    double revised = 0;
    double charge = 0;
    for (Piece piece : version.piecesOf(found.slice().shards())) {
      Content content = piece.content();
      double part = (double) piece.shards().size() / content.shards().size();
      double rows = content.isOfPatches() ? 0 : part * (content.rowCount() - content.deleteCount());
      stored += rows;
      if (rows > 0 && content.mayHaveRevisions()) {
        revised += rows;
        charge += part * content.charge();
      }
    }
    double dead = stored - found.live().stream().mapToLong(Long::longValue).sum();
    return revised == 0 ? 0 : (long) (charge * Math.clamp(dead / revised, 0, 1));
  }

  public String describe() {
    return ("up to %d bytes are deleted rows, chiefly of %s, whose revisions stay in memory for"
            + " about four days")
        .formatted(bytes, most);
  }
}
