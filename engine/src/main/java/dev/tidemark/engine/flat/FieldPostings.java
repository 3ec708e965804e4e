package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.cursors.IntCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link PostingList}s of a query's words in one field of one segment.
 *
 * @param replaced as for a {@link TextPart}
 * @param values for a keyword. Its index lists values, each of which has rows of its own.
 * @param recount null unless the index has format 2
 */
record FieldPostings(
    TermIndex index,
    @Nullable RowSet replaced,
    @Nullable ValueWords values,
    LengthNorms norms,
    @Nullable Recount recount,
    Scratch scratch) {
  /** Fewer completions are read sooner one by one than joined. */
  private static final int FEWEST_JOINED = 8;

  /** What a search's lists use again in each segment. */
  static final class Scratch {
    final Prefetch prefetch = new Prefetch();
    private final Block block = new Block();
    private final IntArrayList places = new IntArrayList();
    private final List<RowSet> sets = new ArrayList<>();
    private final RowSet unmasked = new RowSet();
    private final SearchContext context;
    private int used;

    Scratch(SearchContext context) {
      this.context = context;
    }

    /** Ends the use of all the lists so far. */
    void release() {
      used = 0;
    }

    private RowSet emptySet(int rows) {
      if (used == sets.size()) {
        sets.add(new RowSet());
      }
      return sets.get(used++).reset(rows);
    }
  }

  void ofWord(Variants word, BiConsumer<Closeness, PostingList> found) {
    word.find(
        index, (closeness, place) -> ofTerm(place, rows -> found.accept(closeness, current(rows))));
    if (word.completions != null) {
      ofCompletions(word.completions, rows -> found.accept(Closeness.COMPLETION, current(rows)));
    }
  }

  /** The rows that have all these words, each scored as a usual row with one term. */
  void ofPhrase(List<Variants> words, Consumer<PostingList> found) {
    var places = new ArrayList<List<Integer>>();
    for (Variants word : words) {
      var any = new ArrayList<Integer>();
      word.find(index, (_, place) -> any.add(place));
      if (any.isEmpty()) {
        return;
      }
      places.add(any);
    }
    scoredAlike(
        () -> {
          var all = new ArrayList<TextMatcher>();
          for (List<Integer> any : places) {
            all.add(TextMatcher.anyOf(any.stream().map(index::rowsAt).toList()));
          }
          return TextMatcher.allOf(all);
        },
        rows -> found.accept(current(rows)));
  }

  private PostingList current(PostingList rows) {
    return replaced == null ? rows : new CurrentPostings(rows, replaced, scratch.unmasked);
  }

  private void ofTerm(int place, Consumer<PostingList> found) {
    if (values != null) {
      scoredAlike(() -> index.rowsAt(place), found);
    } else if (recount != null) {
      long size = index.rowsAt(place).cost();
      found.accept(streamed(size, () -> index.rowsAt(place).recounted(norms, recount)));
    } else {
      found.accept(index.postingsAt(place, norms));
    }
  }

  /**
   * Only a row's best completion counts, and all that it has once score alike. So thousands of
   * terms come down to one set of rows, and lists for the rows that repeat one.
   */
  private void ofCompletions(Completions completions, Consumer<PostingList> found) {
    PrefixLists stored = index.prefixLists();
    int list = stored == null ? -1 : stored.find(completions);
    if (stored == null || list < 0) {
      join(completions, found);
      return;
    }
    RowSet rows = scratch.emptySet(index.rows());
    found.accept(stored.read(list, rows, index.lengths(), norms));
    found.accept(new MarkedPostings(rows, index.lengths(), norms));
  }

  private void join(Completions completions, Consumer<PostingList> found) {
    IntArrayList once = scratch.places;
    once.elementsCount = 0;
    index.findAll(
        completions,
        scratch.prefetch,
        place -> {
          if (values == null && index.isRepeated(place)) {
            ofTerm(place, found);
          } else {
            once.add(place);
          }
        });
    if (once.size() < FEWEST_JOINED) {
      for (IntCursor place : once) {
        ofTerm(place.value, found);
      }
      return;
    }
    RowSet joined = scratch.emptySet(index.rows());
    for (int i = 0; i < once.size(); i++) {
      index.markRowsAt(once.get(i), joined);
    }
    found.accept(
        values == null
            ? new MarkedPostings(joined, index.lengths(), norms)
            : new MarkedPostings(rowsWith(joined, values), null, norms));
  }

  private RowSet rowsWith(RowSet some, ValueWords words) {
    ColumnPart part = words.part();
    RowSet rows = scratch.emptySet(part.segmentRows());
    for (int value = some.next(0); value != CandidateSource.END; value = some.next(value + 1)) {
      words.withOrdinal(value, ordinal -> rows.addAll(part.rowsOf(ordinal), scratch.block));
    }
    return rows;
  }

  private void scoredAlike(Supplier<TextMatcher> matches, Consumer<PostingList> found) {
    if (values == null) {
      found.accept(
          streamed(matches.get().cost(), () -> CandidateSource.scoredAlike(matches.get())));
      return;
    }
    scratch.context.checkDeadline();
    TextMatcher matching = matches.get();
    if (matching.cost() > 1) {
      var rows = new KeywordPostings(matching, values);
      scratch.context.heap.take(rows.heapBytes());
      found.accept(rows);
      return;
    }
    matching.forEach(
        value -> values.withOrdinal(value, it -> found.accept(rowsOf(values.part(), it))));
  }

  private PostingList rowsOf(ColumnPart part, int ordinal) {
    int size = part.column().start(ordinal + 1) - part.column().start(ordinal);
    return streamed(size, () -> CandidateSource.scoredAlike(part.rowsOf(ordinal)));
  }

  private PostingList streamed(long size, Supplier<CandidateSource> rows) {
    return new StreamedPostings((int) Math.min(size, Integer.MAX_VALUE), scratch.block, rows);
  }
}
