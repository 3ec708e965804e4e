package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Works out one collection's jobs. Only the compaction adviser's thread uses it. */
final class Surveyor {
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

  private record IndexOf(long segment, String field) {}

  private final Map<Long, ReplicaReport.Waste> waste = new HashMap<>();
  private final Map<Long, Coarser> coarser = new HashMap<>();

  /** The segments whose rewrite has lacked room. Any later one drops their hidden rows. */
  private final Set<Long> lackedRoom = new HashSet<>();

  /** The indexes that lacked room, and were discarded so that others could be tried. */
  private final Set<IndexOf> discarded = new HashSet<>();

  /** How many hidden rows a segment was known to have when a job set out to drop them. */
  private final Map<Long, Integer> dropped = new HashMap<>();

  /** The limit on segments when that was. It is not known of an earlier leader's jobs. */
  private final Map<Long, Long> plannedFor = new HashMap<>();

  /**
   * The segments with edits that it was planned beside. Until they settle, it writes their rows.
   */
  private final Map<Long, List<Long>> besideEdits = new HashMap<>();

  /** The index settings for which rewrites were found to lack room. */
  private Map<String, IndexSettings> indexes = Map.of();

  /** Searches do without a summary that found no room, until its nodes have this much. */
  private long summaryRoom = Long.MIN_VALUE;

  /**
   * The segments that were proposed for a split or to be cleaned alone, under the present limit.
   * Whether deletes can go or a segment can be split is only estimated, and a job that achieved
   * nothing would otherwise be repeated for ever.
   */
  private final Map<Likeness, Long> rewritten = new HashMap<>();

  private final FullSegments full = new FullSegments();

  private long maxSegmentBytes;

  /** How many rows, hidden or not, the collection had at the last survey of last resort. */
  private long rowsAtLastResort;

  Survey survey(Situation now) {
    remember(now);
    Set<Long> taken = Compaction.taken(now.state(), now.running());
    full.update(now, taken);
    var finest = new HashMap<Long, Cut>();
    coarser.forEach((id, its) -> finest.put(id, its.finest()));
    var outstanding = new Outstanding(now);
    List<Waiting> stuck = outstanding.stuckCompactions();
    Set<Long> stuckInputs = stuck.stream().flatMap(Footprint::inputs).collect(Collectors.toSet());
    lackedRoom.addAll(stuckInputs);
    var segments =
        new Segments(
            now, taken, stuckInputs, waste, finest, keepsSettings(now), this::wasRewrittenInVain);
    CompactionPolicy policy = CompactionPolicy.of(segments, full);

    var jobs = new ArrayList<Job>();
    Summaries.Need summary = Summaries.need(now, waste.values(), now.room() >= summaryRoom);
    if (summary == Summaries.Need.NOW) {
      jobs.add(Summaries.job(now));
    }
    boolean more = summary == Summaries.Need.SOON;
    long freedBytes = 0;
    for (Run chosen : policy.runs()) {
      Run run = cleaningIfItLackedRoom(segments, chosen);
      run.inputs().forEach(piece -> taken.add(piece.id()));
      if (mustWait(segments, run, outstanding, jobs)) {
        more = true;
      } else {
        Job.Compact job = job(segments, run, policy.debt() >= Compaction.FAR_BEHIND);
        jobs.add(job);
        noteRewritten(segments, run, job);
        freedBytes += run.freedBytes();
      }
    }
    var outdated = new HashSet<>(outdated(now, stuck));
    for (Waiting.Swap swap : outstanding.surplusIndexes().filter(now.state()::isOwn).toList()) {
      discarded.add(new IndexOf(swap.segment(), swap.index().field()));
      outdated.add(swap.number());
    }
    more |= addRebuilds(segments, outstanding, jobs);
    boolean awaitsRoom = !coarser.isEmpty() || now.room() < summaryRoom;
    long wantedBytes = segments.pressure.isTight() ? freedBytes : 0;
    return new Survey(jobs, more, awaitsRoom, policy.debt(), wantedBytes, outdated);
  }

  /**
   * Once a rewrite lacks room, compactions leave new index settings to the rebuild. Under settings
   * that took six times the room, no compaction shrank before five sixths of its rows were deleted,
   * and the deletes had filled their own room long before ({@code GrowingRewriteTest}).
   */
  private boolean keepsSettings(Situation now) {
    return !now.conditions().lackingRoom().isEmpty() || hasOutdated(now, lackedRoom);
  }

  private static boolean hasOutdated(Situation now, Collection<Long> segments) {
    return segments.stream()
        .flatMap(id -> now.state().current().piece(id).stream())
        .anyMatch(piece -> !now.outdatedSettings(piece).isEmpty());
  }

  /** A split keeps hidden rows as a rule, so no delete would make it any smaller. */
  private Run cleaningIfItLackedRoom(Segments segments, Run run) {
    long hidden = run.inputs().stream().mapToLong(segments::hiddenBytes).sum();
    return run.inputs().stream().anyMatch(piece -> lackedRoom.contains(piece.id()))
        ? run.cleaning(hidden)
        : run;
  }

  /**
   * Our own compactions whose outputs have rows that were deleted or stored elsewhere since, or
   * that were planned for a larger budget. Each kept its inputs from being freed while it waited
   * for the room that they took ({@code GrowingRewriteTest}).
   */
  private Set<Long> outdated(Situation now, List<Waiting> stuck) {
    return stuck.stream()
        .filter(now.state()::isOwn)
        .filter(change -> Footprint.inputs(change).anyMatch(id -> isOvertaken(now, id)))
        .map(Waiting::number)
        .collect(Collectors.toSet());
  }

  private boolean isOvertaken(Situation now, long input) {
    return hiddenRows(input) > dropped.getOrDefault(input, 0)
        || plannedFor.getOrDefault(input, Long.MAX_VALUE) > maxSegmentBytes
        || besideEdits.getOrDefault(input, List.of()).stream()
            .anyMatch(id -> now.state().current().piece(id).isEmpty());
  }

  private int hiddenRows(long segment) {
    ReplicaReport.Waste its = waste.get(segment);
    return its == null ? 0 : its.hiddenRows();
  }

  /** Minor compactions are never held back by the others, since they are what ends a backlog. */
  private static boolean mustWait(
      Segments segments, Run run, Outstanding outstanding, List<Job> chosen) {
    Situation now = segments.situation;
    boolean onlyOrdered =
        run.freedBytes() == 0 && run.inputs().stream().anyMatch(segments::isOrdered);
    boolean onlyTidies = run.eager() && !now.conditions().pressure().isTight();
    return run.minor()
        ? onlyTidies && now.minorsPaused()
        : (onlyTidies && now.bulkLoad()) || outstanding.holdsBackCompaction(onlyOrdered, chosen);
  }

  /** Adds jobs for the indexes that are lost or outdated, and says whether more of them wait. */
  private boolean addRebuilds(Segments segments, Outstanding outstanding, List<Job> jobs) {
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
        if (outdated
            && !gone
            && outstanding.holdsBackRebuild(
                index.field(), discarded.contains(new IndexOf(piece.id(), index.field())), jobs)) {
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

  private void noteRewritten(Segments segments, Run run, Job.Compact job) {
    if (run.packs()) {
      full.proposed(run, segments.situation);
    }
    List<Long> edits =
        Objects.requireNonNullElse(job.context(), List.<Piece>of()).stream()
            .filter(piece -> piece.content().editCount() > 0)
            .map(Piece::id)
            .toList();
    for (Piece input : run.inputs()) {
      besideEdits.put(input.id(), edits);
      dropped.put(input.id(), run.cleans() ? hiddenRows(input.id()) : 0);
      plannedFor.put(input.id(), maxSegmentBytes);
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
    } else if (now.rules().maxSegmentBytes() > maxSegmentBytes) {
      full.clear();
    }
    maxSegmentBytes = now.rules().maxSegmentBytes();
    if (now.conditions().pressure().isLastResort()) {
      // Deletes that had to stay can go once the rows that they hid have.
      long rows = state.current().pieces().stream().mapToLong(it -> it.content().rowCount()).sum();
      if (rows < rowsAtLastResort) {
        rewritten.keySet().removeIf(each -> each.deletes() > 0);
      }
      rowsAtLastResort = rows;
    }
    if (!indexes.equals(now.rules().spec().indexes())) {
      indexes = now.rules().spec().indexes();
      coarser.clear();
      discarded.clear();
    }
    now.unfit().forEach(each -> remember(now, each));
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
    waste.keySet().removeIf(isGone.or(id -> isOfPatches(state, id)));
    dropped.keySet().removeIf(isGone);
    plannedFor.keySet().removeIf(isGone);
    besideEdits.keySet().removeIf(isGone);
    lackedRoom.removeIf(isGone);
    discarded.removeIf(index -> isGone.test(index.segment()));
    if (!rewritten.isEmpty()) {
      rewritten
          .keySet()
          .retainAll(
              state.current().pieces().stream().map(Likeness::of).collect(Collectors.toSet()));
    }
    coarser.keySet().removeIf(isGone);
    coarser.values().removeIf(its -> its.room() <= now.room());
  }

  /** Nodes report such a segment's rows as hidden, since none of them is live. */
  private static boolean isOfPatches(CollectionState state, long segment) {
    return state.current().piece(segment).filter(it -> it.content().isOfPatches()).isPresent();
  }

  private static boolean editsNeedEarlierRows(CollectionState state) {
    return state.overtaken().stream().anyMatch(TailEntry::hasEdits)
        || state.current().pieces().stream()
            .map(Piece::content)
            .anyMatch(Content::needsEarlierRows);
  }

  private void remember(Situation now, Situation.Unfit unfit) {
    List<Segment> outputs = unfit.change().added();
    if (outputs.stream().anyMatch(segment -> segment.content().isSummary())) {
      summaryRoom = unfit.room();
      return;
    }
    List<Long> inputs = Footprint.inputs(unfit.change()).toList();
    lackedRoom.addAll(inputs);
    boolean rebuilt =
        outputs.stream()
            .flatMap(segment -> segment.content().indexes().stream())
            .allMatch(now.rules().spec()::wants);
    if (rebuilt && hasOutdated(now, inputs)) {
      return; // The same cut may fit with the old settings.
    }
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
  private static Job.Compact job(Segments segments, Run run, boolean behind) {
    Situation now = segments.situation;
    List<Piece> context = null;
    if (run.cleans()) {
      Set<Long> ids = run.inputs().stream().map(Piece::id).collect(Collectors.toSet());
      ShardSet shards = run.parts().stream().reduce(ShardSet.EMPTY, ShardSet::union);
      List<TailEntry> overtaken = TailEntry.cutTo(shards, now.state().overtaken());
      Stream<Piece> lines =
          overtaken.isEmpty() ? Stream.empty() : Stream.of(now.state().cutOf(overtaken));
      context =
          Stream.concat(now.state().current().piecesOf(shards).stream(), lines)
              .filter(piece -> !piece.isSummary() && !ids.contains(piece.id()))
              .toList();
    }
    boolean quick =
        context == null
            ? run.minor() || Compaction.isQuick(run.inputs().stream())
            : Compaction.isQuick(Stream.concat(run.inputs().stream(), context.stream()));
    CollectionSpec spec = now.rules().spec();
    for (var kept : segments.keptSettings(run.inputs().getFirst()).entrySet()) {
      spec = spec.withIndex(kept.getKey(), kept.getValue());
    }
    return new Job.Compact(
        now.rules()
            .withSpec(spec)
            .withEdits(editsNeedEarlierRows(now.state()))
            .withMaxSegmentBytes(maxOutputBytes(segments, run)),
        run.inputs(),
        context,
        run.parts(),
        run.minor(),
        quick && (run.minor() || !behind),
        run.packs());
  }

  /**
   * A worker cuts a part that is over the limit, by shard if it has several. On small full nodes
   * the overhead of those cuts is more than they gain ({@code SmallerBudgetsTest}).
   */
  private static long maxOutputBytes(Segments segments, Run run) {
    long usual = segments.situation.rules().maxSegmentBytes();
    if (run.packs()) {
      return usual;
    }
    long largest =
        run.inputs().stream()
            .filter(piece -> piece.shards().size() > 1)
            .mapToLong(piece -> piece.content().charge())
            .max()
            .orElse(0);
    boolean spans = run.parts().stream().anyMatch(part -> part.size() > 1);
    if (spans && largest > segments.maxRunBytes) {
      return 2 * (run.parts().size() == 1 ? largest : usual);
    }
    boolean large =
        Segments.length(run.inputs()) > segments.maxRunBytes
            || run.inputs().getFirst().content().charge() > usual;
    return large
            && segments.pressure.isTight()
            && Segments.overheadMatters(run.inputs().getFirst(), usual)
        ? 2 * usual
        : usual;
  }
}
