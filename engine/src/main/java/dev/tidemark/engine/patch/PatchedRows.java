package dev.tidemark.engine.patch;

import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.Layers;
import dev.tidemark.engine.PatchedSegment;
import dev.tidemark.engine.Patcher;
import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.engine.build.BuildHeap;
import dev.tidemark.engine.history.IdWalk;
import dev.tidemark.engine.history.IdWalk.Entry;
import dev.tidemark.engine.history.RowHistory;
import dev.tidemark.engine.patch.Marks.Draft;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries out edits while a slice is opened. A patched row is in no stored segment until a
 * compaction settles it. If only its columns have changed, they go into the {@link Layers}.
 * Otherwise the node builds the whole row into a small segment of its own. Each is built once:
 * those segments pass from slice to slice, where their rows count as settled ones, and are hidden
 * and patched like any others.
 */
public final class PatchedRows {
  /** This many segments of about one size are joined. */
  private static final int TIER = 8;

  /** The heap that one build may take, which bounds that of a large patch. */
  private static final long BUILD_HEAP = Math.min(BuildHeap.SHARE, 48 << 20);

  private final @Nullable Patcher patcher;
  private final @Nullable Layers earlier;
  private final Map<Long, Draft> drafts;
  private final List<PatchedSegment> segments = new ArrayList<>();
  private final List<SealedRow> waiting = new ArrayList<>();
  private final Set<Long> waitingAnchors = new HashSet<>();

  /** The anchors of the rows that were visited again, for the segments that lost one. */
  private final Set<Long> foundAnchors = new HashSet<>();

  /** The ignored writes of the seals after {@link #countsAfter}, by shard. */
  public final Map<Integer, Long> ignored = new HashMap<>();

  private final long countsAfter;
  private final Set<Long> unsound = new HashSet<>();
  private final BuildHeap heap = new BuildHeap(BUILD_HEAP);
  private @Nullable RowParser parser;
  private @Nullable LayeredRows layered;

  /** {@code drafts} are those of the slice's pieces. It adds those of its own segments. */
  public PatchedRows(
      @Nullable Patcher patcher,
      @Nullable Layers earlier,
      Map<Long, Draft> drafts,
      long countsAfter) {
    this.countsAfter = countsAfter;
    this.earlier = earlier;
    this.patcher = patcher;
    this.drafts = drafts;
  }

  public static boolean owns(PieceRows rows) {
    return PatchedSegment.is(rows.piece());
  }

  /**
   * Takes over a segment of an earlier slice, and gives the shards in which its rows need a visit.
   * A node that skips versions may never see a delete that was compacted away, and would keep the
   * patched row. But no delete goes while an anchor holds its id ({@code EditsTest}).
   */
  public ShardSet carry(PatchedSegment segment, Map<Long, Marks> known) {
    drafts.put(segment.id(), new Draft(segment.rows(), known.get(segment.id())));
    segments.add(segment);
    ShardSet adrift = ShardSet.EMPTY;
    for (long anchor : segment.anchors()) {
      Draft now = drafts.get(anchor);
      ShardSet before = Objects.requireNonNull(known.get(anchor)).piece().shards();
      adrift = adrift.union(now == null ? before : before.minus(now.rows.piece().shards()));
    }
    if (!adrift.isEmpty()) {
      unsound.add(segment.id());
    }
    return adrift;
  }

  /** Leaves out an earlier slice's layers over a piece, all of whose ids are to be visited. */
  public void startAfresh(PieceRows rows) {
    if (earlier != null) {
      layered().editor().forget(rows.piece().id());
    }
  }

  /**
   * Whether an id's new steps can be carried out from these of its entries, without the steps that
   * were carried out before. So it is if the layers have the outcome of those for its live row, and
   * no revision is ageing. A busy row has steps in every patch segment.
   */
  public boolean needsNoEarlierSteps(List<Entry> entries) {
    Entry live = null;
    for (Entry entry : entries) {
      if (owns(entry.rows()) || (entry.leads() && entry.mark().kind() != RowMark.Kind.STEPS)) {
        return false;
      }
      live = entry.leads() || isHidden(entry) ? live : entry;
    }
    Layers.Outcome outcome =
        live == null || earlier == null ? null : layered().editor().find(live.rows(), live.row());
    return outcome != null && outcome.mark().epoch() == 0;
  }

  /** The entry whose row is searched for the walk's present id, if any is. */
  public @Nullable Entry outcomeOf(IdWalk walk) {
    List<Entry> entries = walk.entries();
    if (!segments.isEmpty() && entries.stream().anyMatch(this::isGivenUp)) {
      entries = entries.stream().filter(entry -> !isGivenUp(entry)).toList();
    }
    // Patched rows with no stored write up to their own have lost their history to a delete.
    int from = 0;
    while (from < entries.size() && owns(entries.get(from).rows())) {
      from++;
    }
    if (from == entries.size()) {
      return null;
    }
    entries = from == 0 ? entries : entries.subList(from, entries.size());
    long anchor = entries.getFirst().rows().piece().id();
    Entry outcome =
        RowHistory.lastDecides(entries) && !entries.getLast().isBuiltHere()
            ? entries.getLast()
            : carryOut(walk, entries, anchor);
    if (outcome != null && owns(outcome.rows())) {
      foundAnchors.add(anchor);
    }
    return outcome;
  }

  /** A patched row that has been hidden is never shown again, since its anchor may be forgotten. */
  private boolean isGivenUp(Entry entry) {
    return owns(entry.rows()) && isHidden(entry);
  }

  private boolean isHidden(Entry entry) {
    return Objects.requireNonNull(drafts.get(entry.rows().piece().id())).isHidden(entry.row());
  }

  private @Nullable Entry carryOut(IdWalk walk, List<Entry> stored, long anchor) {
    List<Entry> entries = earlier == null ? stored : layered().withOutcome(stored);
    long seal = entries.getLast().seal();
    RowHistory history = historyOf(entries);
    if (history.ignored() > 0) {
      ignored.merge(walk.shard(), history.ignored(), Long::sum);
    }
    Entry base = history.base();
    if (base != null) {
      if (earlier != null || history.stored() == null || history.hasPatches()) {
        layered().put(base, seal, history);
      }
      return base;
    }
    RowFields fields = history.fields();
    if (fields != null) {
      waitingAnchors.add(anchor);
      add(
          new SealedRow(
              walk.shard(), walk.id(), seal, fields, history.settled(0), SealedRow.NOTHING));
    }
    return null;
  }

  /**
   * It starts from what this node has worked out before, unless a compaction has outdated that. One
   * can change what revision a row inherits. It can also take in a row's patches of text and leave
   * those of its columns, for which the planner keeps no room for a whole row ({@code LayersTest}).
   */
  private RowHistory historyOf(List<Entry> entries) {
    boolean ages = false;
    boolean rebuilt = false;
    boolean compacted = false;
    for (Entry entry : entries) {
      ages |=
          entry.isSettled() && entry.mark().epoch() > 0 && (entry.leads() || entry.isBuiltHere());
      rebuilt |= owns(entry.rows());
      compacted |= entry.leads() && !entry.mark().isEdit() && !entry.isBuiltHere();
    }
    if (ages || (rebuilt && compacted)) {
      var afresh =
          new RowHistory(
              entries.stream().filter(it -> !it.isBuiltHere()).toList(), parser(), countsAfter);
      if (ages || afresh.base() != null) {
        return afresh;
      }
    }
    return new RowHistory(entries, parser(), countsAfter);
  }

  private LayeredRows layered() {
    if (layered == null) {
      layered = new LayeredRows(Objects.requireNonNull(patcher).edit(earlier));
    }
    return layered;
  }

  /** The layers of the new slice, if it has any. To be called last. */
  public @Nullable Layers finishLayers(LongFunction<BitSet> hidden) {
    if (earlier == null && layered == null) {
      return null;
    }
    List<PieceRows> all = drafts.values().stream().map(draft -> draft.rows).toList();
    return layered().editor().finish(all, hidden);
  }

  /** The segments of the new slice. */
  public List<PatchedSegment> finish() {
    for (int i = 0; i < segments.size(); i++) {
      PatchedSegment old = segments.get(i);
      if (unsound.contains(old.id())) {
        var anchors = new HashSet<>(foundAnchors);
        old.anchors().stream().filter(drafts::containsKey).forEach(anchors::add);
        segments.set(
            i, new PatchedSegment(old.opened(), old.spec(), Set.copyOf(anchors), old.buildHeap()));
      }
    }
    List<PatchedSegment> untidied = List.copyOf(segments);
    List<SealedRow> needed = List.copyOf(waiting);
    Map<Long, Draft> theirDrafts = segments.isEmpty() ? Map.of() : Map.copyOf(drafts);
    try {
      buildAndTidy();
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.NO_ROOM || untidied.isEmpty()) {
        throw e;
      }
      // Nobody keeps room for building old rows again, and this slice may be what frees some.
      segments.clear();
      segments.addAll(untidied);
      drafts.clear();
      drafts.putAll(theirDrafts);
      waiting.clear();
      heap.clear();
      needed.forEach(this::add);
      if (!waiting.isEmpty()) {
        build();
      }
    }
    return List.copyOf(segments);
  }

  /** Builds the rows that wait, and again those of the segments that are half dead. */
  private void buildAndTidy() {
    for (PatchedSegment segment : List.copyOf(segments)) {
      if (2 * liveRows(segment) <= segment.rows().table().size()) {
        takeRowsOf(segment);
      }
    }
    buildWithAlike();
  }

  /**
   * Builds the rows that wait, joined with small segments of their size. Small is by the measure
   * that segments are cut by, and none is joined twice: segments that were full by one measure and
   * small by another were joined and cut again for ever ({@code PatchWorkTest}).
   */
  private void buildWithAlike() {
    var small = new ArrayList<>(segments);
    small.removeIf(segment -> segment.buildHeap() >= BUILD_HEAP / TIER);
    while (!waiting.isEmpty()) {
      int tier = tierOf(waiting.size());
      Predicate<PatchedSegment> isAlike = segment -> tierOf(liveRows(segment)) <= tier;
      List<PatchedSegment> alike = small.stream().filter(isAlike).toList();
      if (alike.size() + 1 < TIER) {
        build();
      } else {
        small.removeIf(isAlike);
        alike.forEach(this::takeRowsOf);
      }
    }
  }

  private static int tierOf(int rows) {
    return (int) (Math.log(rows) / Math.log(TIER));
  }

  private int liveRows(PatchedSegment segment) {
    return segment.rows().table().size() - Objects.requireNonNull(drafts.get(segment.id())).count();
  }

  private void takeRowsOf(PatchedSegment segment) {
    segments.removeIf(each -> each.id() == segment.id());
    Draft draft = Objects.requireNonNull(drafts.remove(segment.id()));
    PieceRows rows = segment.rows();
    if (draft.count() < rows.table().size()) {
      waitingAnchors.addAll(segment.anchors());
    }
    Layers.Editor layers = layered().editor();
    layers.show(rows);
    for (int shard : rows.piece().shards().stream().toArray()) {
      for (int row = rows.table().start(shard); row < rows.table().start(shard + 1); row++) {
        if (!draft.isHidden(row)) {
          byte[] id = rows.table().id(row);
          add(
              layers.find(rows, row)
                      instanceof Layers.Outcome(long seal, RowMark mark, RowFields now)
                  ? new SealedRow(shard, id, seal, now, mark, SealedRow.NOTHING)
                  : rows.read(shard, row, id, parser()));
        }
      }
    }
  }

  private void add(SealedRow row) {
    while (!heap.tryAdd(row)) {
      build();
    }
    waiting.add(row);
  }

  private void build() {
    Patcher opener = Objects.requireNonNull(patcher);
    waiting.sort(SealedRow.ORDER);
    var rules = new BuildRules(opener.spec(), 0, Long.MAX_VALUE, Long.MAX_VALUE);
    BuiltSegment built =
        heap.inTurn(() -> new SegmentBuilder(opener.engine(), rules).build(waiting, true));

    long id = PatchedSegment.newId();
    String name = PatchedSegment.fileOf(opener.spec(), id);
    Piece piece = Piece.whole(new Segment(id, 0, Segment.Origin.COMPACT, built.at(name, 0)));
    var segment =
        new PatchedSegment(
            opener.open(piece, built.objects()),
            opener.spec(),
            Set.copyOf(waitingAnchors),
            heap.bytes());
    segments.add(segment);
    drafts.put(id, new Draft(segment.rows(), null));
    waiting.clear();
    heap.clear();
  }

  private RowParser parser() {
    if (parser == null) {
      parser = new RowParser(Objects.requireNonNull(patcher, "this engine takes no edits").spec());
    }
    return parser;
  }
}
