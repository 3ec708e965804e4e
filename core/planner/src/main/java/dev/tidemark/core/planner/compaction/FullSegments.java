package dev.tidemark.core.planner.compaction;

import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The segments that workers have filled for {@link Scraps}. Where rows are large, such a segment
 * may look as if it had room, and would be packed again for ever ({@code PackingTest}).
 */
final class FullSegments {
  /** A packing job that was proposed when the collection's last change was {@code after}. */
  private record Proposed(ShardSet shards, long after) {}

  /** By the job's first input. */
  private final Map<Long, Proposed> proposed = new HashMap<>();

  private final Set<Long> full = new HashSet<>();

  boolean contains(Piece piece) {
    return full.contains(piece.id());
  }

  void proposed(Run run, Situation now) {
    proposed.put(
        run.inputs().getFirst().id(),
        new Proposed(Bucket.shardsOf(run.inputs()), now.state().counters().change()));
  }

  /** All outputs of a job that has ended are full, but for its last. */
  void update(Situation now, Set<Long> taken) {
    Version current = now.state().current();
    full.removeIf(id -> current.piece(id).isEmpty());
    proposed.forEach(
        (input, job) -> {
          if (current.piece(input).isEmpty()) {
            full.addAll(outputsOf(job, current).reversed().stream().skip(1).toList());
          }
        });
    proposed.keySet().removeIf(id -> current.piece(id).isEmpty() || !taken.contains(id));
  }

  private static List<Long> outputsOf(Proposed job, Version current) {
    var ids = new ArrayList<Long>();
    for (Piece piece : current.pieces()) {
      if (piece.segment().origin() == Segment.Origin.COMPACT
          && piece.segment().change() > job.after()
          && job.shards().containsAll(piece.shards())) {
        ids.add(piece.id());
      }
    }
    return ids;
  }

  /** Segments may now be larger. */
  void clear() {
    full.clear();
  }
}
