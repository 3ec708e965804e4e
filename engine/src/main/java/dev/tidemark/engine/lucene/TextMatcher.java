package dev.tidemark.engine.lucene;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.DocIdSetIterator;

/** Walks forward through the rows of one segment that match some terms. */
abstract sealed class TextMatcher {
  private static final int END = DocIdSetIterator.NO_MORE_DOCS;

  /** The match that it is on. */
  private int row = -1;

  static TextMatcher of(PostingsEnum postings) {
    return new Term(postings);
  }

  static TextMatcher allOf(List<TextMatcher> parts) {
    parts.sort(Comparator.comparingLong(TextMatcher::cost));
    return new All(parts.toArray(new TextMatcher[0]));
  }

  static TextMatcher anyOf(List<TextMatcher> parts) {
    return parts.size() == 1 ? parts.getFirst() : new Any(parts.toArray(new TextMatcher[0]));
  }

  /** Adds the live matches in a range until the block is full, and returns where to go on from. */
  final int fill(Block block, int from, int to, BitSet dead) throws IOException {
    int next = from;
    while (!block.isFull()) {
      int match = seek(next);
      if (match >= to) {
        return to;
      }
      if (!dead.get(match)) {
        block.add(match, WeightedTerms.score(weight()));
      }
      next = match + 1;
    }
    return next;
  }

  /** The first match at or after {@code target}. */
  final int seek(int target) throws IOException {
    if (row < target) {
      row = advance(row, target);
    }
    return row;
  }

  abstract int advance(int from, int target) throws IOException;

  /** The sum of the weights of the terms that match this row. */
  abstract int weight() throws IOException;

  /** About how many rows match. */
  abstract long cost();

  private static final class Term extends TextMatcher {
    private final PostingsEnum postings;

    Term(PostingsEnum postings) {
      this.postings = postings;
    }

    @Override
    int advance(int from, int target) throws IOException {
      return target == from + 1 ? postings.nextDoc() : postings.advance(target);
    }

    @Override
    int weight() throws IOException {
      return postings.freq();
    }

    @Override
    long cost() {
      return postings.cost();
    }
  }

  private static final class All extends TextMatcher {
    /** The rarest first. */
    private final TextMatcher[] parts;

    All(TextMatcher[] parts) {
      this.parts = parts;
    }

    @Override
    int advance(int from, int target) throws IOException {
      int candidate = parts[0].seek(target);
      for (int part = 1; part < parts.length && candidate != END; ) {
        int found = parts[part].seek(candidate);
        if (found == candidate) {
          part++;
        } else {
          candidate = found == END ? END : parts[0].seek(found);
          part = 1;
        }
      }
      return candidate;
    }

    @Override
    int weight() throws IOException {
      int sum = 0;
      for (TextMatcher part : parts) {
        sum += part.weight();
      }
      return sum;
    }

    @Override
    long cost() {
      return parts[0].cost();
    }
  }

  private static final class Any extends TextMatcher {
    private final TextMatcher[] parts;

    Any(TextMatcher[] parts) {
      this.parts = parts;
    }

    @Override
    int advance(int from, int target) throws IOException {
      int first = END;
      for (TextMatcher part : parts) {
        first = Math.min(first, part.seek(target));
      }
      return first;
    }

    @Override
    int weight() throws IOException {
      int sum = 0;
      for (TextMatcher part : parts) {
        sum += part.row == super.row ? part.weight() : 0;
      }
      return sum;
    }

    @Override
    long cost() {
      return Arrays.stream(parts).mapToLong(TextMatcher::cost).sum();
    }
  }
}
