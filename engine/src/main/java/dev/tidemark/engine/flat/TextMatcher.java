package dev.tidemark.engine.flat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.RoaringDocIdSet;
import org.jspecify.annotations.Nullable;

/** Walks forward through the rows of one segment that match some terms. */
abstract sealed class TextMatcher implements CandidateSource {
  /** The match that it is on. */
  private int row = -1;

  static TextMatcher of(int count, Numbers rows, Numbers repeats, RowLengths lengths) {
    return new Term(count, rows, repeats, lengths, null);
  }

  /** A term of format 2, which has no lengths. */
  static TextMatcher weighed(int count, Numbers rows, Numbers weights, Supplier<byte[]> text) {
    return new Term(count, rows, weights, null, text);
  }

  static TextMatcher allOf(List<TextMatcher> parts) {
    parts.sort((a, b) -> Long.compare(a.cost(), b.cost()));
    return new All(parts.toArray(new TextMatcher[0]));
  }

  static TextMatcher anyOf(List<TextMatcher> parts) {
    return parts.size() == 1 ? parts.getFirst() : new Any(parts.toArray(new TextMatcher[0]));
  }

  /**
   * These rows, each with the weight that a function gives it. It keeps them compressed, since a
   * search may hold one for each of its words in each of its fields.
   */
  static TextMatcher marked(BitSet rows, IntUnaryOperator weights) {
    var packed = new RoaringDocIdSet.Builder(Math.max(1, rows.length()));
    rows.stream().forEach(packed::add);
    try {
      return new Marked(packed.build().iterator(), weights);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static TextMatcher without(TextMatcher wanted, TextMatcher unwanted) {
    return new Without(wanted, unwanted);
  }

  /** The same matches, but for some rows. */
  final TextMatcher except(RowSet rows) {
    return new Except(this, rows);
  }

  @Override
  public int fill(Block block, int from, int to) {
    int next = from;
    while (!block.isFull()) {
      int match = seek(next);
      if (match >= to) {
        return to;
      }
      block.add(match, TextIndex.score(weight()));
      next = match + 1;
    }
    return next;
  }

  /** The rows of a term of format 2 for empty blocks, scored for a {@code query}. */
  CandidateSource recounted(LengthNorms norms, Recount recount) {
    throw new IllegalStateException("it is not one term");
  }

  /** The first match at or after {@code target}. */
  final int seek(int target) {
    if (row < target) {
      row = advance(target);
    }
    return row;
  }

  /** Gives all the matches, which uses it up. */
  final void forEach(IntConsumer match) {
    for (int at = seek(0); at != END; at = seek(at + 1)) {
      match.accept(at);
    }
  }

  abstract int advance(int target);

  /** The sum of the weights of the terms that match this row. */
  abstract int weight();

  /** About how many rows match. */
  abstract long cost();

  private static final class Term extends TextMatcher {
    private final int count;
    private final RowList rows;

    /** Without {@link #lengths}, they are the weights themselves. */
    private final Numbers repeats;

    private final @Nullable RowLengths lengths;
    private final @Nullable Supplier<byte[]> text;

    Term(
        int count,
        Numbers rows,
        Numbers repeats,
        @Nullable RowLengths lengths,
        @Nullable Supplier<byte[]> text) {
      this.text = text;
      this.count = count;
      this.rows = new RowList(rows, 0, count);
      this.repeats = repeats;
      this.lengths = lengths;
    }

    /** A term that is searched for alone needs no seeking, and is copied in runs. */
    @Override
    public int fill(Block block, int from, int to) {
      int first = block.size;
      int next = rows.fill(block, from, to);
      int place = rows.place() - block.size;
      if (lengths != null) {
        lengths.gather(block.rows, first, block.size, block.scratch);
      }
      for (int i = first; i < block.size; i++) {
        int stored = repeats.get(place + i);
        block.scores[i] =
            lengths == null ? TextIndex.score(stored) : TextIndex.score(stored, block.scratch[i]);
      }
      return next;
    }

    @Override
    CandidateSource recounted(LengthNorms norms, Recount recount) {
      Supplier<byte[]> term = Objects.requireNonNull(text);
      return (block, from, to) -> {
        int next = rows.fill(block, from, to);
        int place = rows.place() - block.size;
        for (int i = 0; i < block.size; i++) {
          int length = recount.length(block.rows[i]);
          int repeated = recount.repeats(block.rows[i], length, repeats.get(place + i), term);
          block.scores[i] = norms.score(repeated, length);
        }
        return next;
      };
    }

    @Override
    int advance(int target) {
      return rows.seek(target);
    }

    @Override
    int weight() {
      return weightAt(rows.place(), super.row);
    }

    private int weightAt(int place, int row) {
      int stored = repeats.get(place);
      return lengths == null ? stored : TextIndex.weight(1 + stored, lengths.get(row));
    }

    @Override
    long cost() {
      return count;
    }
  }

  private static final class All extends TextMatcher {
    /** The rarest first. */
    private final TextMatcher[] parts;

    All(TextMatcher[] parts) {
      this.parts = parts;
    }

    /** Copies a run of the rarest term's rows, and has each other part strike out what it lacks. */
    @Override
    public int fill(Block block, int from, int to) {
      if (!(parts[0] instanceof Term rarest)) {
        return super.fill(block, from, to);
      }
      int first = block.size;
      int next = rarest.rows.fill(block, from, to);
      int[] places = block.scratch;
      float[] weights = block.scores; // Whole numbers, which a float adds exactly.
      for (int i = first; i < block.size; i++) {
        places[i] = rarest.rows.place() - block.size + i;
        weights[i] = 0;
      }
      for (int part = 1; part < parts.length; part++) {
        int kept = first;
        for (int i = first; i < block.size; i++) {
          int row = block.rows[i];
          if (parts[part].seek(row) == row) {
            block.rows[kept] = row;
            places[kept] = places[i];
            weights[kept++] = weights[i] + parts[part].weight();
          }
        }
        block.size = kept;
      }
      for (int i = first; i < block.size; i++) {
        block.scores[i] =
            TextIndex.score((int) weights[i] + rarest.weightAt(places[i], block.rows[i]));
      }
      return next;
    }

    @Override
    int advance(int target) {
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
    int weight() {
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

  private static final class Marked extends TextMatcher {
    private final DocIdSetIterator rows;
    private final IntUnaryOperator weights;

    Marked(DocIdSetIterator rows, IntUnaryOperator weights) {
      this.rows = rows;
      this.weights = weights;
    }

    @Override
    int advance(int target) {
      try {
        return rows.advance(target);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    int weight() {
      return weights.applyAsInt(super.row);
    }

    @Override
    long cost() {
      return rows.cost();
    }
  }

  private static final class Without extends TextMatcher {
    private final TextMatcher wanted;
    private final TextMatcher unwanted;

    Without(TextMatcher wanted, TextMatcher unwanted) {
      this.wanted = wanted;
      this.unwanted = unwanted;
    }

    @Override
    int advance(int target) {
      int row = wanted.seek(target);
      while (row != END && unwanted.seek(row) == row) {
        row = wanted.seek(row + 1);
      }
      return row;
    }

    @Override
    int weight() {
      return wanted.weight();
    }

    @Override
    long cost() {
      return wanted.cost();
    }
  }

  private static final class Except extends TextMatcher {
    private final TextMatcher all;
    private final long[] unwanted;

    Except(TextMatcher all, RowSet unwanted) {
      this.all = all;
      this.unwanted = unwanted.words;
    }

    @Override
    int advance(int target) {
      int row = all.seek(target);
      while (row != END && (unwanted[row >>> 6] >>> row & 1) == 1) {
        row = all.seek(row + 1);
      }
      return row;
    }

    @Override
    int weight() {
      return all.weight();
    }

    @Override
    long cost() {
      return all.cost();
    }
  }

  private static final class Any extends TextMatcher {
    private final TextMatcher[] parts;

    Any(TextMatcher[] parts) {
      this.parts = parts;
    }

    @Override
    int advance(int target) {
      int first = END;
      for (TextMatcher part : parts) {
        first = Math.min(first, part.seek(target));
      }
      return first;
    }

    @Override
    int weight() {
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
