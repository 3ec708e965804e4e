package dev.tidemark.engine;

import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.IdWalk.Entry;
import dev.tidemark.engine.Marks.Draft;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries out edits while a slice is opened. A patched row is in no stored segment until a
 * compaction settles it, so the node builds it into a small segment of its own, and searches know
 * nothing of patches. Each is built once: those segments pass from slice to slice, where their rows
 * count as settled ones, and are hidden like any others.
 */
final class PatchedRows {
  /** This many segments of about one size are joined. */
  private static final int TIER = 8;

  /** The heap that one build may take, which bounds that of a large patch. */
  private static final long BUILD_HEAP = Math.min(BuildHeap.SHARE, 48 << 20);

  /** Below any stored segment's, so that a stored row that says the same is the one that counts. */
  private static final AtomicLong IDS = new AtomicLong(Long.MIN_VALUE);

  private final @Nullable Patcher patcher;
  private final Map<Long, Draft> drafts;
  private final List<PatchedSegment> segments = new ArrayList<>();
  private final List<SealedRow> waiting = new ArrayList<>();
  private final Set<Long> waitingAnchors = new HashSet<>();

  /** The anchors of the rows that were visited again, for the segments that lost one. */
  private final Set<Long> foundAnchors = new HashSet<>();

  private final Set<Long> unsound = new HashSet<>();
  private final BuildHeap heap = new BuildHeap(BUILD_HEAP);
  private @Nullable RowParser parser;

  /** {@code drafts} are those of the slice's pieces. It adds those of its own segments. */
  PatchedRows(@Nullable Patcher patcher, Map<Long, Draft> drafts) {
    this.patcher = patcher;
    this.drafts = drafts;
  }

  static boolean owns(PieceRows rows) {
    return PatchedSegment.is(rows.piece());
  }

  /**
   * Takes over a segment of an earlier slice, and gives the shards in which its rows need a visit.
   * A node that skips versions may never see a delete that was compacted away, and would keep the
   * patched row. But no delete goes while an anchor holds its id ({@code EditsTest}).
   */
  ShardSet carry(PatchedSegment segment, Map<Long, Marks> known) {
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

  /** The entry that is the outcome of the walk's present id, if any is. */
  @Nullable Entry outcomeOf(IdWalk walk) {
    List<Entry> entries = walk.entries();
    // Patched rows with no stored write up to their own have lost their history to a delete.
    int from = 0;
    while (from < entries.size() && owns(entries.get(from).rows())) {
      from++;
    }
    if (from == entries.size()) {
      return null;
    }
    entries = from == 0 ? entries : entries.subList(from, entries.size());
    if (entries.size() > 1 && entries.stream().anyMatch(PatchedRows::agesARevision)) {
      entries = entries.stream().filter(entry -> !owns(entry.rows())).toList();
    }
    long anchor = entries.getFirst().rows().piece().id();
    Entry outcome = entries.getLast();
    if (!RowHistory.lastDecides(entries)) {
      var history = new RowHistory(entries, parser());
      RowFields fields = history.stored() == null ? history.fields() : null;
      if (fields != null) {
        long seal = outcome.seal();
        waitingAnchors.add(anchor);
        add(
            new SealedRow(
                walk.shard(), walk.id(), seal, fields, history.settled(0), SealedRow.NOTHING));
      }
      outcome = history.stored();
    }
    if (outcome != null && owns(outcome.rows())) {
      foundAnchors.add(anchor);
    }
    return outcome;
  }

  /** A compaction can change what revision a row inherits, so such a row is worked out afresh. */
  private static boolean agesARevision(Entry entry) {
    return entry.isSettled() && entry.mark().epoch() > 0 && (entry.leads() || owns(entry.rows()));
  }

  /** The segments of the new slice. */
  List<PatchedSegment> finish() {
    for (int i = 0; i < segments.size(); i++) {
      PatchedSegment old = segments.get(i);
      if (unsound.contains(old.id())) {
        var anchors = new HashSet<>(foundAnchors);
        old.anchors().stream().filter(drafts::containsKey).forEach(anchors::add);
        segments.set(
            i, new PatchedSegment(old.opened(), old.spec(), Set.copyOf(anchors), old.buildHeap()));
      }
    }
    for (PatchedSegment segment : List.copyOf(segments)) {
      if (2 * liveRows(segment) <= segment.rows().table().size()) {
        takeRowsOf(segment);
      }
    }
    buildWithAlike();
    return List.copyOf(segments);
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
    for (int shard : rows.piece().shards().stream().toArray()) {
      for (int row = rows.table().start(shard); row < rows.table().start(shard + 1); row++) {
        if (!draft.isHidden(row)) {
          add(rows.read(shard, row, rows.table().id(row), parser()));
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

    long id = IDS.incrementAndGet();
    var name = new FileName(opener.spec().id(), 0, "patched" + (id - Long.MIN_VALUE));
    Piece piece =
        Piece.whole(new Segment(id, 0, Segment.Origin.COMPACT, built.at(name.toString(), 0)));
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
