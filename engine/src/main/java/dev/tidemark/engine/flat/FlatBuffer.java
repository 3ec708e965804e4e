package dev.tidemark.engine.flat;

import dev.tidemark.engine.LiveRows;
import dev.tidemark.engine.Searchable;
import dev.tidemark.engine.WriteBuffer;
import dev.tidemark.engine.buffer.BufferBase;
import dev.tidemark.engine.buffer.BufferedRows;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.IgnoredLines;
import dev.tidemark.model.TailEntry;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/**
 * Shows {@link BufferedRows} to searches as segments, so that they need no code of their own for
 * it. The base's segments are shown with their {@link ChangedSegment changes}, and the rows that
 * have arrived since as {@link BufferRuns runs}.
 *
 * <p>The writer sorts and indexes nothing. Searches do that, for just the fields that they read and
 * the lines that are new since the last, and leave it for the next. All of it follows from states
 * that never change, so searches may race, and either's result will do.
 */
final class FlatBuffer implements WriteBuffer {
  private record View(long length, Searchable segments) {}

  private final SearchedSegments base;
  private final LiveRows live;
  private final BufferedRows rows;
  private final List<ChangedSegment> stored = new ArrayList<>();
  private final BufferRuns runs;

  /** It is weak, so that the buffer keeps no reader that has been replaced or evicted. */
  private volatile WeakReference<View> lastView = new WeakReference<>(null);

  FlatBuffer(CollectionSpec spec, SearchedSegments base, LiveRows live, SearchCache cache) {
    this.live = live;
    this.base = base;
    var beneath = new ArrayList<BufferBase.Segment>();
    for (OpenSegment segment : base.segments()) {
      beneath.add(
          new BufferBase.Segment(segment.rows(), segment.rows, base.deadIn(beneath.size())));
    }
    rows = new BufferedRows(spec, base.shards(), new BufferBase(beneath));
    for (int at = 0; at < beneath.size(); at++) {
      stored.add(
          new ChangedSegment(
              base.segments().get(at),
              base.deadIn(at),
              rows,
              rows.changesOf(at),
              0,
              IntUnaryOperator.identity()));
    }
    runs = new BufferRuns(spec, rows, cache);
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
    Map<Integer, Long> gained = rows.tally().gainedAt(length);
    Iterator<Long> stored = live.counts(base.shards()).iterator();
    return base.shards().stream()
        .mapToObj(shard -> stored.next() + gained.getOrDefault(shard, 0L))
        .toList();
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
    View view = lastView.get();
    if (view == null || view.length != length) {
      view = new View(length, segmentsAt(length));
      lastView = new WeakReference<>(view);
    }
    return view.segments;
  }

  private SearchedSegments segmentsAt(long length) {
    var all = new ArrayList<ChangedSegment.AtLength>();
    stored.forEach(segment -> all.add(segment.at(length)));
    runs.through(length).forEach(run -> all.add(run.at(length)));
    return base.with(
        all.stream().map(ChangedSegment.AtLength::segment).toList(),
        all.stream().map(ChangedSegment.AtLength::dead).toArray(BitSet[]::new));
  }
}
