package dev.tidemark.engine.tail;

import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.PatchStore;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The small segments that a copy has built from its tail, in order: under a seal, or as a {@link
 * BuiltTail}. A longer tail takes over the parts of a shorter one and adds another. Parts of about
 * one size are built again as one, so there are only a few, and each line is indexed only a few
 * times. Rows keep their numbers, so no answer depends on the cuts.
 */
public final class TailParts {
  public static final TailParts NONE = new TailParts(List.of());

  /** This many parts of about one size are joined. */
  private static final int TIER = 4;

  /** No search reads a part without rows, so up to this many of those get only quick joins. */
  private static final int MOST_WITHOUT_ROWS = 64;

  /** So many lines are built in about a millisecond. */
  private static final long QUICK_BYTES = 16 << 10;

  /** Parts are weighed by their lines. Up to this length they are all of one size. */
  private static final long SMALLEST_BYTES = 1 << 10;

  /** Which of the parts that are built already may be built again as one. */
  public enum Joins {
    NONE(0),
    ALL(Long.MAX_VALUE);

    private final long mostBytes;

    Joins(long mostBytes) {
      this.mostBytes = mostBytes;
    }
  }

  /** Above any stored segment's. */
  private static final long FIRST_ID = 1L << 62;

  private static final AtomicLong IDS = new AtomicLong(FIRST_ID);

  /**
   * The entries from {@code first} to {@code last}. Its piece is null, and it has no rows, until it
   * has been built.
   */
  private record Part(
      long first,
      long last,
      long bytes,
      boolean edits,
      boolean hasRows,
      CollectionSpec spec,
      @Nullable Piece piece) {
    /** The later one may name a field that was added since this one was built. */
    Part with(Part later) {
      return new Part(
          first, later.last, bytes + later.bytes, edits || later.edits, false, later.spec, null);
    }

    int tier() {
      return tierOf(bytes);
    }
  }

  private static int tierOf(long bytes) {
    return (Long.SIZE - Long.numberOfLeadingZeros(bytes / SMALLEST_BYTES) + 1) / 2;
  }

  private final List<Part> parts;

  private TailParts(List<Part> parts) {
    this.parts = parts;
  }

  /** Whether a piece is of this kind, and so in no version. */
  public static boolean is(Piece piece) {
    return piece.id() > FIRST_ID;
  }

  /**
   * Chooses the parts for what some shards read of a tail. It is quick, and builds none.
   *
   * @param earlier parts of the same shards, whose objects are still open
   * @param mostBytes the most lines of a part that has several entries
   */
  public static TailParts plan(
      CollectionSpec spec,
      ShardSet shards,
      List<TailEntry> entries,
      List<TailParts> earlier,
      long mostBytes,
      Joins joins) {
    var built = new HashMap<Long, Part>();
    long end = entries.isEmpty() ? 0 : entries.getLast().change();
    for (TailParts each : earlier) {
      for (Part part : each.parts) {
        if (part.last <= end && spec.readsSegmentsOf(part.spec)) {
          built.merge(part.first, part, (a, b) -> a.last >= b.last ? a : b);
        }
      }
    }
    var parts = new ArrayList<Part>();
    for (int at = 0; at < entries.size(); at++) {
      Part part = built.get(entries.get(at).change());
      if (part != null) {
        parts.add(part);
        at = TailEntry.countThrough(entries, part.last) - 1;
      } else {
        TailEntry.cutTo(shards, entries.subList(at, at + 1))
            .forEach(entry -> addUnbuilt(parts, spec, entry, mostBytes));
      }
    }
    if (!parts.isEmpty() && parts.getLast().piece == null) {
      boolean unread = parts.size() <= MOST_WITHOUT_ROWS && parts.stream().noneMatch(Part::hasRows);
      long worthJoining = unread ? Math.min(QUICK_BYTES, mostBytes) : mostBytes;
      joinLast(parts, Math.min(joins.mostBytes, worthJoining));
    }
    return new TailParts(parts);
  }

  private static void addUnbuilt(
      List<Part> parts, CollectionSpec spec, TailEntry entry, long mostBytes) {
    var part =
        new Part(
            entry.change(), entry.change(), entry.heapBytes(), entry.hasEdits(), false, spec, null);
    boolean joins =
        !parts.isEmpty()
            && parts.getLast().piece == null
            && parts.getLast().bytes + part.bytes <= mostBytes;
    parts.add(joins ? parts.removeLast().with(part) : part);
  }

  private static void joinLast(List<Part> parts, long mostBytes) {
    for (int tier = parts.getLast().tier(); tier <= tierOf(mostBytes); tier++) {
      Part joined = parts.getLast();
      int from = parts.size() - 1;
      int alike = joined.tier() >= tier ? 1 : 0;
      while (from > 0
          && parts.get(from - 1).tier() <= tier
          && joined.bytes + parts.get(from - 1).bytes <= mostBytes) {
        joined = parts.get(--from).with(joined);
        alike += parts.get(from).tier() == tier || parts.getLast().tier() == tier ? 1 : 0;
      }
      if (alike >= TIER) {
        parts.subList(from, parts.size()).clear();
        parts.add(joined);
      }
    }
  }

  /** The length of the lines that {@link #build} will index. */
  public long unbuiltBytes() {
    return parts.stream().filter(part -> part.piece == null).mapToLong(Part::bytes).sum();
  }

  public boolean hasEdits() {
    return parts.stream().anyMatch(Part::edits);
  }

  /** Builds the parts that are new, from what they were planned for. */
  public TailParts build(Engine engine, ShardSet shards, List<TailEntry> entries, PatchStore store)
      throws IOException {
    var built = new ArrayList<Part>(parts.size());
    for (Part part : parts) {
      if (part.piece != null) {
        built.add(part);
        continue;
      }
      List<TailEntry> its =
          entries.subList(
              TailEntry.countThrough(entries, part.first - 1),
              TailEntry.countThrough(entries, part.last));
      List<SealedRow> rows = TailRows.of(engine, part.spec, TailEntry.cutTo(shards, its));
      boolean hasRows = !rows.stream().allMatch(SealedRow::isDelete);
      BuiltSegment segment = build(engine, part.spec, rows);
      long id = IDS.incrementAndGet();
      var name = new FileName(part.spec.id(), 0, "tail" + (id - FIRST_ID));
      Piece piece =
          Piece.whole(
              new Segment(id, part.last, Segment.Origin.GATHER, segment.at(name.toString(), 0)));
      store.keep(piece, segment.objects());
      built.add(new Part(part.first, part.last, part.bytes, part.edits, hasRows, part.spec, piece));
    }
    return new TailParts(built);
  }

  private static BuiltSegment build(Engine engine, CollectionSpec spec, List<SealedRow> rows) {
    return new SegmentBuilder(engine, new BuildRules(spec, 0, Long.MAX_VALUE, Long.MAX_VALUE))
        .forOwnUse(rows);
  }

  /** Of parts that have been built. */
  public List<Piece> pieces() {
    return parts.stream().map(part -> Objects.requireNonNull(part.piece)).toList();
  }
}
