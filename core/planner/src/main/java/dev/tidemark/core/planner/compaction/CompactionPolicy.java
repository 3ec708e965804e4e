package dev.tidemark.core.planner.compaction;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * The one compaction policy: a pure function from a collection's segments to the runs to rewrite.
 * It weighs the bytes that a rewrite gains against those that it spends. Each {@link Bucket}
 * chooses its own runs.
 *
 * @param runs those that could start now, with the best yield first. No two share a segment.
 * @param debt how many more segments there are than compaction would leave if it kept up
 */
record CompactionPolicy(List<Run> runs, int debt) {
  static CompactionPolicy of(Segments segments, FullSegments full) {
    var homeless = new ArrayList<Piece>();
    var homes = new LinkedHashMap<ShardSet, List<Piece>>();
    for (Piece piece : segments.pieces) {
      ShardSet home = segments.homeOf(piece);
      (home == null ? homeless : homes.computeIfAbsent(home, _ -> new ArrayList<>())).add(piece);
    }
    homes.forEach(
        (shards, its) -> {
          if (isOutgrown(segments, shards, its)) {
            its.removeIf(piece -> segments.canSplit(List.of(piece)) && homeless.add(piece));
          }
        });

    List<FreshBucket> fresh =
        alike(segments, homeless).map(its -> new FreshBucket(segments, its)).toList();
    var buckets = new ArrayList<Bucket>(fresh);
    // The groups would otherwise be rewritten twice: now, and with their part of the fresh bucket.
    if (segments.pressure.isTight() || fresh.stream().noneMatch(FreshBucket::awaitsOrderedSplit)) {
      homes.values().stream()
          .flatMap(its -> alike(segments, its))
          .forEach(its -> buckets.add(new GroupBucket(segments, its)));
    }
    segments.patches.forEach(its -> buckets.add(new PatchBucket(segments, its)));
    var runs = new ArrayList<Run>();
    buckets.forEach(bucket -> runs.addAll(bucket.choose()));
    if (segments.pressure.isDemand()) {
      List<Piece> idle =
          buckets.stream()
              .filter(it -> it.runs.isEmpty() && !it.hasJob())
              .flatMap(Bucket::scraps)
              .toList();
      runs.addAll(Scraps.runs(segments, idle, full));
    }
    runs.sort(Comparator.comparing(Run::minor).thenComparingDouble(Run::gain).reversed());
    return new CompactionPolicy(runs, buckets.stream().mapToInt(Bucket::debt).sum());
  }

  /** Parts segments by the index settings that their rewrites are to have. */
  private static Stream<List<Piece>> alike(Segments segments, List<Piece> pieces) {
    return pieces.stream()
        .collect(groupingBy(segments::keptSettings, LinkedHashMap::new, toList()))
        .values()
        .stream();
  }

  /**
   * A group that has since been halved keeps a segment or two, as splitting them would only add
   * objects. More would keep its shards from moving apart, so they are split like fresh ones. While
   * writes are refused they are not, or {@link Scraps} would join the parts again for ever.
   */
  private static boolean isOutgrown(Segments segments, ShardSet shards, List<Piece> its) {
    return its.size() > 2
        && !segments.pressure.isDemand()
        && Segments.length(its) > segments.maxRunBytes
        && !segments.groups.contains(shards);
  }
}
