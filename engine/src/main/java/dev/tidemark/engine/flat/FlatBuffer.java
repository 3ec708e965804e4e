package dev.tidemark.engine.flat;

import dev.tidemark.engine.Deadline;
import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.engine.IdleCores;
import dev.tidemark.engine.LiveRows;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.Searchable;
import dev.tidemark.engine.WriteBuffer;
import dev.tidemark.engine.buffer.BufferBase;
import dev.tidemark.engine.buffer.BufferedRows;
import dev.tidemark.engine.flat.ChangedSegment.AtLength;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.IgnoredLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/**
 * Shows {@link BufferedRows} to searches as segments, so that they need no code of their own for
 * it. The base's segments are shown with their {@link ChangedSegment changes}, and the rows that
 * have arrived since as {@link BufferRuns runs}.
 *
 * <p>The writer sorts and indexes nothing. Searches do that, for just the fields that they read and
 * the lines that are new since the last, and leave it in the {@link BufferReaders} for the next.
 * All of it follows from states that never change, so searches may race, and either's result will
 * do.
 */
final class FlatBuffer implements WriteBuffer {
  private record View(long length, List<AtLength> each, SearchedSegments all) {}

  private final SearchedSegments base;
  private final LiveRows live;
  private final BufferedRows rows;
  private final ChangedSegment[] stored;
  private final BufferRuns runs;

  /** It is weak, so that the buffer keeps no reader that has been replaced or evicted. */
  private volatile WeakReference<View> lastView = new WeakReference<>(null);

  FlatBuffer(CollectionSpec spec, SearchedSegments base, LiveRows live, SearchCache cache) {
    this.live = live;
    this.base = base;
    var beneath = new ArrayList<BufferBase.Segment>();
    for (OpenSegment segment : base.segments()) {
      beneath.add(
          new BufferBase.Segment(
              segment.rows(),
              segment.rows,
              base.deadIn(beneath.size()),
              segment.takesTextLayers(spec)));
    }
    var numbered = new BufferBase(beneath);
    rows = new BufferedRows(spec, base.shards(), numbered);
    var readers = new BufferReaders(rows::readersBytes, cache);
    stored = new ChangedSegment[beneath.size()];
    Arrays.setAll(
        stored,
        at ->
            new ChangedSegment.Stored(
                rows,
                readers,
                rows.changesOf(at),
                base.segments().get(at),
                base.deadIn(at),
                numbered.firstRowOf(at)));
    runs = new BufferRuns(spec, rows, readers);
  }

  @Override
  public void append(TailEntry entry) {
    rows.append(entry);
  }

  @Override
  public long length() {
    return rows.length();
  }

  @Override
  public List<Long> liveRowsAt(long length) {
    require(length);
    int[] gained = rows.tally().gainedAt(length);
    Iterator<Long> stored = live.counts(base.shards()).iterator();
    return base.shards().stream().mapToObj(shard -> stored.next() + gained[shard]).toList();
  }

  @Override
  public IgnoredLines ignoredAt(long length) {
    require(length);
    return live.ignored().plus(rows.tally().ignoredAt(length));
  }

  private void require(long length) {
    if (length < rows.baseLength() || length > rows.length()) {
      throw new IllegalArgumentException(
          "the buffer has the lengths from %d to %d, and not %d"
              .formatted(rows.baseLength(), rows.length(), length));
    }
  }

  @Override
  public Searchable at(long length) {
    require(length);
    return new Searchable() {
      @Override
      public Partial search(Query query, ShardSet shards, long deadlineNanos) {
        return search(
            query, shards, () -> deadlineNanos, HeapAllowance.unlimited(), IdleCores.NONE);
      }

      @Override
      public Partial search(
          Query query, ShardSet shards, Deadline deadline, HeapAllowance heap, IdleCores cores) {
        return new BufferWork(deadline, heap)
            .run(() -> segmentsAt(length).search(query, shards, deadline, heap, cores));
      }
    };
  }

  /** A stored segment that has had no change since the last view keeps its readers. */
  private SearchedSegments segmentsAt(long length) {
    View last = lastView.get();
    if (last != null && last.length == length) {
      return last.all;
    }
    var each = new ArrayList<AtLength>();
    for (ChangedSegment segment : stored) {
      AtLength known = last == null ? null : last.each.get(each.size());
      boolean same = known != null && known.changes() == segment.changesThrough(length);
      each.add(known != null && same ? known : segment.at(length));
    }
    runs.through(length).forEach(run -> each.add(run.at(length)));
    var segments = new ArrayList<OpenSegment>(each.size());
    var dead = new BitSet[each.size()];
    for (AtLength one : each) {
      dead[segments.size()] = one.dead();
      segments.add(one.segment());
    }
    var view = new View(length, each, base.with(segments, dead));
    lastView = new WeakReference<>(view);
    return view.all;
  }
}
