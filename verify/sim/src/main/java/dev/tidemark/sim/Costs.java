package dev.tidemark.sim;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.Piece;
import dev.tidemark.sim.SimEngine.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What computing costs in simulated time. The costs are counted from the work, never timed, so a
 * seed still replays.
 *
 * @param lookUpNanos looking one row's id up in one segment
 * @param pieceMicros what an open or a plan spends on each segment and waiting change
 * @param eventMicros what the planner spends on any message, call or tick
 */
record Costs(long lookUpNanos, long pieceMicros, long eventMicros) {
  static final Costs FREE = new Costs(0, 0, 0);
  static final Costs USUAL = new Costs(200, 1, 10);

  /**
   * An open compares each piece that {@code previous} lacks with every other piece of its shards.
   * It can build only on a slice that has no later seal.
   */
  long openMicros(View view, @Nullable View previous) {
    if (equals(FREE)) {
      return 0;
    }
    var known = new HashMap<Long, Piece>();
    if (previous != null && previous.newestSeal() <= view.newestSeal()) {
      previous.pieces().forEach(piece -> known.put(piece.id(), piece));
    }
    var compared = new ArrayList<Piece>();
    var fresh = new ArrayList<Piece>();
    for (Piece piece : view.pieces()) {
      Piece old = known.get(piece.id());
      (old != null && old.shards().containsAll(piece.shards()) ? compared : fresh).add(piece);
    }
    return view.pieces().size() * pieceMicros + compareMicros(fresh, compared);
  }

  /** A compaction looks its inputs' rows up in the rest of their shards. */
  long compactMicros(Job.Compact job) {
    List<Piece> context = Objects.requireNonNullElse(job.context(), List.of());
    return job.inputs().stream().mapToLong(input -> compareMicros(List.of(input), context)).sum();
  }

  /** Working out what one node is to hold of a collection. */
  long planMicros(CollectionState state) {
    return eventMicros + pieceMicros * (state.current().pieces().size() + state.waiting().size());
  }

  private long compareMicros(List<Piece> fresh, List<Piece> compared) {
    var others = new ArrayList<>(compared);
    long lookUps = 0;
    for (Piece piece : fresh) {
      for (Piece other : others) {
        if (piece.shards().intersects(other.shards())) {
          int shared = piece.shards().intersection(other.shards()).size();
          lookUps += shared * Math.min(rowsPerShard(piece), rowsPerShard(other));
        }
      }
      others.add(piece);
    }
    return lookUps * lookUpNanos / 1_000;
  }

  private static long rowsPerShard(Piece piece) {
    return Math.ceilDiv(piece.content().rowCount(), piece.content().shards().size());
  }
}
