package dev.tidemark.engine.flat;

import dev.tidemark.engine.analysis.Dictionary;
import dev.tidemark.engine.analysis.EnglishForms;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of each term of one field, as searches read them. A term has a number, which is its
 * rank, and a <em>place</em>, from which its rows are read.
 */
abstract sealed class TermIndex implements Dictionary permits TextIndex, BufferedIndex {
  /** The place of a term that it lacks. */
  static final int ABSENT = -1;

  abstract int rows();

  /** Each row's count of words, in an index that {@link #hasLengths}. */
  abstract RowLengths lengths();

  /** False for format 2, whose lengths take a {@link Recount}. */
  abstract boolean hasLengths();

  /** A term's place, or {@link #ABSENT}. */
  abstract int find(byte[] term);

  abstract int placeOf(int number);

  abstract byte[] textAt(int place);

  abstract TextMatcher rowsAt(int place);

  /** A term's rows, scored for a {@code query}, in an index that {@link #hasLengths}. */
  abstract PostingList postingsAt(int place, LengthNorms norms);

  /** Whether a row may have the term at a place more than once. */
  abstract boolean isRepeated(int place);

  abstract void markRowsAt(int place, RowSet into);

  /** Gives the places of the terms that may be among a word's forms, once each. */
  void findCandidates(EnglishForms forms, IntConsumer found) {
    forms.scanCandidates(this, t -> found.accept(placeOf(t)));
  }

  /** Gives the places of a word's completions. */
  void findAll(Completions completions, Prefetch batch, IntConsumer found) {
    completions.scan(this, t -> found.accept(placeOf(t)));
  }

  /** Asks for a term's slot, or once that is there for where it leads. */
  void prefetch(byte[] term, boolean beyond, Prefetch batch) {}

  @Nullable PrefixLists prefixLists() {
    return null;
  }

  /** How many words a row has. {@code recount} is null if it {@link #hasLengths}. */
  final int length(int row, @Nullable Recount recount) {
    return recount == null ? lengths().get(row) : recount.length(row);
  }

  /** The rows that have a term, or null if it lacks that. */
  final @Nullable TextMatcher rowsOf(byte[] term) {
    int place = find(term);
    return place == ABSENT ? null : rowsAt(place);
  }

  final TextMatcher rowsOf(int number) {
    return rowsAt(placeOf(number));
  }

  /**
   * The rows of a term, and as having it once, the other rows that have it with a digit after it.
   */
  final @Nullable TextMatcher rowsOfStart(byte[] term, @Nullable Recount recount) {
    var longer = new BitSet();
    scanDigitsAfter(term, t -> rowsOf(t).forEach(longer::set));
    TextMatcher exact = rowsOf(term);
    if (longer.isEmpty()) {
      return exact;
    }
    var parts = new ArrayList<TextMatcher>(2);
    if (exact != null) {
      exact.forEach(longer::clear);
      parts.add(Objects.requireNonNull(rowsOf(term)));
    }
    if (!longer.isEmpty()) {
      parts.add(TextMatcher.marked(longer, row -> TextIndex.weight(1, length(row, recount))));
    }
    return TextMatcher.anyOf(parts);
  }
}
