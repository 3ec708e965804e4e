package dev.tidemark.model;

import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A write log in {@link Page}s, which it shares with the log that it was made from. It leaves the
 * collector three objects for each page, and none for an entry. As a list, it decodes each entry
 * when that is asked for.
 */
final class PagedLog extends AbstractList<TailEntry> implements WriteLog, RandomAccess {
  static final PagedLog EMPTY = new PagedLog(new Run[0], null, 0);

  /** A new page has room for one part in so many of the log, so a short log wastes little. */
  private static final int SPARE_SHARE = 4;

  /**
   * The first entries of a page.
   *
   * @param last the number of the last of them
   * @param longestLine at least that of these entries
   * @param sums over them and all before them in the log
   */
  private record Run(Page page, int count, long last, int longestLine, Sums sums) {
    int countBefore() {
      return sums.count() - count;
    }
  }

  private record Sums(
      int count,
      long heapBytes,
      long charge,
      long lineBytes,
      long patches,
      long rows,
      long edits,
      int longestLine) {
    static final Sums NONE = new Sums(0, 0, 0, 0, 0, 0, 0, 0);

    static Sums of(TailEntry entry) {
      long lineBytes = 0;
      long patches = 0;
      int longest = 0;
      for (ShardLines lines : entry.lines()) {
        lineBytes += lines.bytes().length;
        patches += lines.patches();
        longest = Math.max(longest, lines.longest());
      }
      return new Sums(
          1,
          entry.heapBytes(),
          entry.charge(),
          lineBytes,
          patches,
          entry.rows(),
          entry.hasEdits() ? 1 : 0,
          longest);
    }

    Sums withLongest(int line) {
      return new Sums(count, heapBytes, charge, lineBytes, patches, rows, edits, line);
    }

    Sums plus(int sign, Sums other) {
      return new Sums(
          count + sign * other.count,
          heapBytes + sign * other.heapBytes,
          charge + sign * other.charge,
          lineBytes + sign * other.lineBytes,
          patches + sign * other.patches,
          rows + sign * other.rows,
          edits + sign * other.edits,
          Math.max(longestLine, other.longestLine));
    }
  }

  /** All runs but the last, so that an append copies no array until a page is full. */
  private final Run[] full;

  private final @Nullable Run open;
  private final long first;

  private PagedLog(Run[] full, @Nullable Run open, long first) {
    this.full = full;
    this.open = open;
    this.first = first;
  }

  @Override
  public WriteLog append(TailEntry later) {
    return with(later, EntryBytes.encode(later));
  }

  @Override
  public WriteLog appendBytes(ByteBuffer entries) {
    PagedLog longer = this;
    for (ByteBuffer in = entries.duplicate(); in.hasRemaining(); ) {
      int start = in.position();
      TailEntry entry = EntryBytes.decode(in);
      longer = longer.with(entry, in.slice(start, in.position() - start));
    }
    return longer;
  }

  private PagedLog with(TailEntry later, ByteBuffer bytes) {
    long change = later.change();
    Sums own = Sums.of(later);
    Sums sums = sums().plus(1, own);
    int longest = own.longestLine();
    if (open == null) {
      return new PagedLog(
          full, new Run(Page.beginningWith(bytes, 0), 1, change, longest, sums), change);
    }
    if (change <= open.last()) {
      throw new IllegalArgumentException("change " + change + " is out of order");
    }
    if (open.page().end(open.count()) + bytes.remaining() <= Page.BYTES) {
      Page page = open.page().with(open.count(), bytes);
      longest = Math.max(longest, open.longestLine());
      return new PagedLog(full, new Run(page, open.count() + 1, change, longest, sums), first);
    }
    open.page().shrink();
    Run[] more = Arrays.copyOf(full, full.length + 1);
    more[full.length] = open;
    Page page = Page.beginningWith(bytes, sums.lineBytes() / SPARE_SHARE);
    return new PagedLog(more, new Run(page, 1, change, longest, sums), first);
  }

  @Override
  public WriteLog freeze(long length) {
    int count = countThrough(length);
    if (count == 0 || count == size()) {
      return count == 0 ? EMPTY : this;
    }
    int at = runOf(count - 1);
    Page page = run(at).page();
    int kept = count - run(at).countBefore();
    var last =
        new Run(page, kept, page.change(kept - 1), run(at).longestLine(), sumsOfFirst(count));
    return new PagedLog(Arrays.copyOf(full, at), last, first);
  }

  /** What is left of a page moves to a new one, or each log could pin a page with one line. */
  @Override
  public WriteLog trim(long flushed) {
    int gone = countThrough(flushed);
    if (gone == 0 || gone == size()) {
      return gone == 0 ? this : EMPTY;
    }
    int at = runOf(gone);
    Run cut = run(at);
    var front =
        (PagedLog) EMPTY.appendBytes(cut.page().slice(gone - cut.countBefore(), cut.count()));
    Sums less = cut.sums().plus(-1, front.sums());
    var runs = new Run[full.length + 1 - at];
    runs[0] = front.run(0);
    for (int next = 1; next < runs.length; next++) {
      Run old = run(at + next);
      int longest = Math.max(old.longestLine(), runs[next - 1].sums().longestLine());
      Sums sums = old.sums().plus(-1, less).withLongest(longest);
      runs[next] = new Run(old.page(), old.count(), old.last(), old.longestLine(), sums);
    }
    runs[0].page().shrink();
    runs[runs.length - 1].page().shrink();
    return new PagedLog(Arrays.copyOf(runs, runs.length - 1), runs[runs.length - 1], front.first);
  }

  @Override
  public List<TailEntry> readAll() {
    return this;
  }

  @Override
  public List<TailEntry> read(long after, long through) {
    return after >= through ? List.of() : subList(countThrough(after), countThrough(through));
  }

  @Override
  public List<Slice> readBytes(long after, long through) {
    var slices = new ArrayList<Slice>();
    int end = countThrough(through);
    for (int next = countThrough(after); next < end; ) {
      Run run = run(runOf(next));
      int to = Math.min(run.count(), end - run.countBefore());
      int from = next - run.countBefore();
      Page page = run.page();
      slices.add(new Slice(page.change(from), page.change(to - 1), page.slice(from, to)));
      next = run.sums().count();
    }
    return slices;
  }

  @Override
  public boolean continues(WriteLog earlier) {
    return !earlier.isEmpty()
        && first == earlier.first()
        && has(earlier.last())
        && countThrough(earlier.last()) == earlier.count();
  }

  @Override
  public long first() {
    return first;
  }

  @Override
  public long lastThrough(long change) {
    if (open == null || change < first) {
      return 0;
    }
    if (change >= open.last()) {
      return open.last();
    }
    int at = firstRunThat(run -> run.last() > change);
    Run run = run(at);
    int count = run.page().countThrough(run.count(), change);
    return count == 0 ? run(at - 1).last() : run.page().change(count - 1);
  }

  @Override
  public int countThrough(long change) {
    if (open == null || change < first) {
      return 0;
    }
    if (change >= open.last()) {
      return size();
    }
    Run run = run(firstRunThat(each -> each.last() > change));
    return run.countBefore() + run.page().countThrough(run.count(), change);
  }

  @Override
  public long chargeThrough(long change) {
    return sumsOfFirst(countThrough(change)).charge();
  }

  @Override
  public long patches() {
    return sums().patches();
  }

  /** It reads at most half a page. */
  private Sums sumsOfFirst(int count) {
    if (count == 0 || count == size()) {
      return count == 0 ? Sums.NONE : sums();
    }
    int at = runOf(count);
    Run run = run(at);
    int within = count - run.countBefore();
    return 2 * within < run.count()
        ? (at == 0 ? Sums.NONE : run(at - 1).sums()).plus(1, sumsOf(run.page(), 0, within))
        : run.sums().plus(-1, sumsOf(run.page(), within, run.count()));
  }

  private static Sums sumsOf(Page page, int from, int to) {
    Sums sums = Sums.NONE;
    for (int index = from; index < to; index++) {
      sums = sums.plus(1, Sums.of(page.entry(index)));
    }
    return sums;
  }

  @Override
  public long heapBytes() {
    return sums().heapBytes();
  }

  @Override
  public long charge() {
    return sums().charge();
  }

  @Override
  public boolean hasEdits() {
    return sums().edits() > 0;
  }

  @Override
  public long rows() {
    return sums().rows();
  }

  @Override
  public long bytesOfLongest(double count) {
    return (long) Math.min(count * sums().longestLine(), (double) heapBytes());
  }

  @Override
  public TailEntry get(int index) {
    Run run = run(runOf(Objects.checkIndex(index, size())));
    return run.page().entry(index - run.countBefore());
  }

  @Override
  public int size() {
    return sums().count();
  }

  private Sums sums() {
    return open == null ? Sums.NONE : open.sums();
  }

  private Run run(int at) {
    return at < full.length ? full[at] : Objects.requireNonNull(open);
  }

  private int runOf(int index) {
    return firstRunThat(run -> run.sums().count() > index);
  }

  /** The test must hold for the last run, and for each that follows one for which it holds. */
  private int firstRunThat(Predicate<Run> test) {
    int high = full.length;
    int low = high > 0 && test.test(full[high - 1]) ? 0 : high;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(full[middle])) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
