package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Works out one collection's jobs. Only the compaction adviser's thread uses it. */
final class Surveyor {
  /** Outputs wait in the store until there is room to stage them. This bounds how many. */
  private static final int MAX_OUTSTANDING = 64;

  /** An index of no more rows than this is rebuilt in the quick lane. */
  private static final int QUICK_REBUILD_ROWS = Compaction.QUICK_ROWS / 4;

  /** A segment whose rewrite found no room is cut less finely, until its nodes have that room. */
  private record Coarser(Cut finest, long room) {}

  /** What a rewrite that achieves nothing leaves as it was. */
  private record Likeness(ShardSet shards, int rows, int deletes, int checksum) {
    static Likeness of(Piece piece) {
      Content content = piece.content();
      return new Likeness(
          piece.shards(), content.rowCount(), content.deleteCount(), content.rows().crc32c());
    }
  }

  private final Map<Long, ReplicaReport.Waste> waste = new HashMap<>();
  private final Map<Long, Coarser> coarser = new HashMap<>();

  /** Searches do without a summary that found no room, until its nodes have this much. */
  private long summaryRoom = Long.MIN_VALUE;

  /**
   * The segments that were proposed for a split or to be cleaned alone, under the present limit.
   * Whether deletes can go or a segment can be split is only estimated, and a job that achieved
   * nothing would otherwise be repeated for ever.
   */
  private final Map<Likeness, Long> rewritten = new HashMap<>();

  private long maxSegmentBytes;

  Survey survey(Situation now) {
    remember(now);
    Set<Long> taken = Compaction.taken(now.state(), now.running());
    var finest = new HashMap<Long, Cut>();
    coarser.forEach((id, its) -> finest.put(id, its.finest()));
    var segments = new Segments(now, taken, waste, finest, this::wasRewrittenInVain);
    CompactionPolicy policy = CompactionPolicy.of(segments);

    var jobs = new ArrayList<Job>();
    Summaries.Need summary = Summaries.need(now, waste.values(), now.room() >= summaryRoom);
    if (summary == Summaries.Need.NOW) {
      jobs.add(Summaries.job(now));
    }
    boolean more = summary == Summaries.Need.SOON;
    long freedBytes = 0;
    for (Run run : policy.runs()) {
      run.inputs().forEach(piece -> taken.add(piece.id()));
      if (mustWait(now, run, jobs)) {
        more = true;
      } else {
        jobs.add(job(now, run, policy.debt() >= Compaction.FAR_BEHIND));
        noteRewritten(segments, run);
        freedBytes += run.freedBytes();
      }
    }
    more |= addRebuilds(segments, jobs);
    boolean awaitsRoom = !coarser.isEmpty() || now.room() < summaryRoom;
    long wantedBytes = segments.pressure.isTight() ? freedBytes : 0;
    return new Survey(jobs, more, awaitsRoom, policy.debt(), wantedBytes);
  }

  /** Minor compactions are never held back by the others, since they are what ends a backlog. */
  private static boolean mustWait(Situation now, Run run, List<Job> chosen) {
    boolean onlyTidies = run.eager() && !now.conditions().pressure().isTight();
    return run.minor()
        ? onlyTidies && now.minorsPaused()
        : (onlyTidies && now.bulkLoad()) || hasEnoughOutstanding(now, chosen);
  }

  private static boolean hasEnoughOutstanding(Situation now, List<Job> chosen) {
    int outputs = now.state().behindNext().size() - now.state().sealsBehindNext().size();
    return outputs + now.running().size() + chosen.size() >= MAX_OUTSTANDING;
  }

  /** Adds jobs for the indexes that are lost or outdated, and says whether more of them wait. */
  private static boolean addRebuilds(Segments segments, List<Job> jobs) {
    Situation now = segments.situation;
    boolean more = false;
    for (Piece piece : now.state().current().pieces()) {
      for (Index index : piece.content().indexes()) {
        boolean outdated =
            !now.rules().spec().wants(index)
                && !segments.isTaken(piece)
                && !segments.isOrdered(piece);
        // No version loads until all its lost indexes are rebuilt, however many they are.
        boolean gone = now.isGone(index.object());
        if (outdated && !gone && hasEnoughOutstanding(now, jobs)) {
          more = true;
        } else if ((gone || outdated)
            && !Compaction.isSwapping(now.state(), now.running(), piece.id(), index.field())) {
          boolean quick = piece.content().rowCount() <= QUICK_REBUILD_ROWS;
          jobs.add(new Job.Rebuild(now.rules(), piece.segment(), index.field(), quick));
        }
      }
    }
    return more;
  }

  private void noteRewritten(Segments segments, Run run) {
    for (Piece input : run.inputs()) {
      if (segments.isOversize(input) || (run.cleans() && run.inputs().size() == 1)) {
        rewritten.put(Likeness.of(input), input.id());
      }
    }
  }

  private boolean wasRewrittenInVain(Piece piece) {
    return rewritten.getOrDefault(Likeness.of(piece), piece.id()) < piece.id();
  }

  private void remember(Situation now) {
    CollectionState state = now.state();
    if (now.rules().maxSegmentBytes() < maxSegmentBytes) {
      rewritten.clear();
    }
    maxSegmentBytes = now.rules().maxSegmentBytes();
    now.unfit().forEach(this::remember);
    for (ReplicaReport.Waste news : now.waste()) {
      ReplicaReport.Waste old = waste.get(news.segment());
      if (old == null || news.hiddenRows() > old.hiddenRows()) {
        waste.put(news.segment(), news);
        // Its rewrite is now smaller, and may fit.
        coarser.computeIfPresent(
            news.segment(), (_, its) -> its.finest() == Cut.NEVER ? null : its);
      }
    }
    Predicate<Long> isGone =
        id -> state.current().piece(id).isEmpty() && state.newest().piece(id).isEmpty();
    waste.keySet().removeIf(isGone);
    if (!rewritten.isEmpty()) {
      rewritten
          .keySet()
          .retainAll(
              state.current().pieces().stream().map(Likeness::of).collect(Collectors.toSet()));
    }
    coarser.keySet().removeIf(isGone);
    coarser.values().removeIf(its -> its.room() <= now.room());
  }

  private void remember(Situation.Unfit unfit) {
    List<Segment> outputs = unfit.change().added();
    if (outputs.stream().anyMatch(segment -> segment.content().isSummary())) {
      summaryRoom = unfit.room();
      return;
    }
    List<Long> inputs = Footprint.inputs(unfit.change()).toList();
    Cut tried =
        outputs.size() < 2
            ? Cut.WHOLE
            : inputs.stream()
                .flatMap(id -> Stream.ofNullable(coarser.get(id)))
                .map(Coarser::finest)
                .max(Comparator.naturalOrder())
                .orElse(Cut.BY_GROUP);
    inputs.forEach(id -> coarser.put(id, new Coarser(tried.coarser(), unfit.room())));
  }

  /** A collection that is {@code behind} keeps the quick lane for its minor compactions. */
  private static Job job(Situation now, Run run, boolean behind) {
    List<Piece> context = null;
    if (run.cleans()) {
      Set<Long> ids = run.inputs().stream().map(Piece::id).collect(Collectors.toSet());
      ShardSet shards = run.parts().stream().reduce(ShardSet.EMPTY, ShardSet::union);
      context =
          now.state().current().piecesOf(shards).stream()
              .filter(piece -> !piece.isSummary() && !ids.contains(piece.id()))
              .toList();
    }
    boolean quick =
        context == null
            ? run.minor() || Compaction.isQuick(run.inputs().stream())
            : Compaction.isQuick(Stream.concat(run.inputs().stream(), context.stream()));
    // The worker would cut a part of several shards by shard if it were over the limit.
    long largest =
        run.inputs().stream()
            .filter(piece -> piece.shards().size() > 1)
            .mapToLong(piece -> piece.content().charge())
            .max()
            .orElse(0);
    long usual = now.rules().maxSegmentBytes();
    boolean spans =
        largest > Segments.maxRunBytes(usual)
            && run.parts().stream().anyMatch(part -> part.size() > 1);
    return new Job.Compact(
        now.rules()
            .withMaxSegmentBytes(!spans ? usual : 2 * (run.parts().size() == 1 ? largest : usual)),
        run.inputs(),
        context,
        run.parts(),
        run.minor(),
        quick && (run.minor() || !behind));
  }
}
