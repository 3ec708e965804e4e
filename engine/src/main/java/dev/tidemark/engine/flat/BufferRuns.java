package dev.tidemark.engine.flat;

import dev.tidemark.engine.buffer.BufferedRows;
import dev.tidemark.model.CollectionSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Cuts a buffer's arrivals into {@link BufferRun runs}. A search adds one for those that are in
 * none yet, and joins runs of about one size, so that there are few and a row is indexed only a few
 * times. All lengths share them, and no answer depends on the cuts.
 */
final class BufferRuns {
  /** This many runs of about one size are joined. */
  private static final int TIER = 4;

  /** A search that indexes a run of so many bytes waits for some milliseconds. */
  private static final long MOST_BYTES = 256 << 10;

  /** The arrivals from one to below another, and about their length. */
  record Span(int from, int to, long bytes) {
    Span with(Span later) {
      return new Span(from, later.to, bytes + later.bytes);
    }

    int tier() {
      return (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(to - from)) / 2;
    }
  }

  private final CollectionSpec spec;
  private final BufferedRows rows;
  private final SearchCache cache;
  private final AtomicReference<List<BufferRun>> runs = new AtomicReference<>(List.of());

  BufferRuns(CollectionSpec spec, BufferedRows rows, SearchCache cache) {
    this.spec = spec;
    this.rows = rows;
    this.cache = cache;
  }

  /** Those that have an arrival up to a length. The last may have later ones too. */
  List<BufferRun> through(long length) {
    int count = rows.arrivals().countThrough(length);
    List<BufferRun> all =
        runs.updateAndGet(known -> endOf(known) >= count ? known : extended(known, count));
    int needed = all.size();
    while (needed > 0 && all.get(needed - 1).span.from >= count) {
      needed--;
    }
    return all.subList(0, needed);
  }

  private static int endOf(List<BufferRun> runs) {
    return runs.isEmpty() ? 0 : runs.getLast().span.to;
  }

  private List<BufferRun> extended(List<BufferRun> known, int count) {
    var spans = new ArrayList<Span>();
    known.forEach(run -> spans.add(run.span));
    for (int at = endOf(known); at < count; at++) {
      var next = new Span(at, at + 1, rows.bytesOf(rows.arrivals().get(at)));
      boolean joins =
          spans.size() > known.size() && spans.getLast().bytes + next.bytes <= MOST_BYTES;
      spans.add(joins ? spans.removeLast().with(next) : next);
    }
    joinLast(spans);
    var all = new ArrayList<BufferRun>();
    for (Span span : spans) {
      boolean stays = all.size() < known.size() && known.get(all.size()).span.equals(span);
      all.add(stays ? known.get(all.size()) : new BufferRun(spec, rows, span, cache));
    }
    return List.copyOf(all);
  }

  /**
   * Joins the last span with smaller ones before it, and with those of its tier once they are
   * enough.
   */
  private static void joinLast(List<Span> spans) {
    while (true) {
      Span joined = spans.getLast();
      int from = spans.size() - 1;
      while (from > 0
          && spans.get(from - 1).tier() <= spans.getLast().tier()
          && joined.bytes + spans.get(from - 1).bytes <= MOST_BYTES) {
        joined = spans.get(--from).with(joined);
      }
      if (spans.size() - from < TIER && spans.get(from).tier() == spans.getLast().tier()) {
        return;
      }
      spans.subList(from, spans.size()).clear();
      spans.add(joined);
    }
  }
}
