package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.Step;
import dev.tidemark.core.catalog.Waiting;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** What versions and changes cost a node that holds some of their shards. */
final class Footprint {
  private Footprint() {}

  static List<StoredObject> objects(Version version, ShardSet shards) {
    var objects = new ArrayList<StoredObject>();
    for (Piece piece : version.pieces()) {
      if (piece.shards().intersects(shards)) {
        objects.addAll(piece.content().objects());
      }
    }
    return objects;
  }

  static long charge(Version version, ShardSet shards) {
    long charge = 0;
    for (Piece piece : version.pieces()) {
      charge += piece.shards().intersects(shards) ? piece.content().charge() : 0;
    }
    return charge;
  }

  /** The newest version, once every staged change has entered it. */
  static Version withStaged(Plan plan) {
    List<Waiting> staged = plan.staged();
    Version newest = plan.state.newest();
    return staged.isEmpty() ? newest : Step.from(newest, 0, staged).version();
  }

  /**
   * For any shards, what {@code change} adds to {@link #settled}. Only its inputs are looked at.
   */
  static ToLongFunction<ShardSet> growth(Version base, Waiting change) {
    Stream<Long> inputs =
        switch (change) {
          case Waiting.Seal _ -> Stream.empty();
          case Waiting.Compaction compaction ->
              compaction.inputs().stream().map(Change.Input::segment);
          case Waiting.Swap swap -> Stream.of(swap.segment());
        };
    var before =
        new Version(
            0,
            0,
            base.views(),
            inputs.distinct().sorted().flatMap(id -> base.piece(id).stream()).toList());
    Version after = Step.from(before, 0, List.of(change)).version();
    return shards -> settled(after, shards) - settled(before, shards);
  }

  /**
   * What is left of {@code version} once all older data has been freed. A spanning segment that is
   * partly compacted stays until its last shard is, so the outputs still to come are counted
   * already. Whoever starts on such a segment thereby reserves the room to finish it.
   */
  static long settled(Version version, ShardSet shards) {
    long charge = charge(version, shards);
    for (Piece piece : version.pieces()) {
      ShardSet whole = piece.content().shards();
      int left = piece.shards().intersection(shards).size();
      if (left > 0 && left < whole.intersection(shards).size()) {
        charge += piece.content().charge() * left / whole.size();
      }
    }
    return charge;
  }

  /** What a copy of {@code shards} comes to with every saved seal, or is expected to. */
  static long planned(Plan plan, ShardSet shards) {
    long charge = charge(plan.state.newest(), shards);
    for (Waiting.Seal seal : plan.state.sealsBehindNext()) {
      charge += seal.chargeFor(shards);
    }
    return Math.max(charge, plan.expectedBytes * shards.size() / plan.state.spec().shards());
  }

  static long largestSegment(Version version, ShardSet shards) {
    long largest = 0;
    for (Piece piece : version.pieces()) {
      largest = Math.max(largest, piece.shards().intersects(shards) ? piece.content().charge() : 0);
    }
    return largest;
  }

  static long largestSegment(List<Content> segments, ShardSet shards) {
    return segments.stream()
        .filter(content -> content.shards().intersects(shards))
        .mapToLong(Content::charge)
        .max()
        .orElse(0);
  }
}
