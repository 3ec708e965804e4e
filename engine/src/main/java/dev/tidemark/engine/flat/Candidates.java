package dev.tidemark.engine.flat;

import dev.tidemark.engine.flat.QueryPlan.Clause;
import dev.tidemark.engine.flat.QueryPlan.Postings;
import dev.tidemark.model.ShardSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the live rows of a segment that can match a query, without scoring any. It starts from the
 * rarest word, so that the long lists of common ones are only probed.
 */
final class Candidates {
  private final RowSet live = new RowSet();
  private final RowSet left = new RowSet();
  private final RowSet withWords = new RowSet();
  private final RowSet taken = new RowSet();
  private int rows;

  /** Starts on a segment. */
  void enter(OpenSegment segment, ShardSet shards, BitSet dead) {
    rows = segment.rows.size();
    live.reset(rows);
    for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
      live.addRange(segment.rows.start(shard), segment.rows.start(shard + 1));
    }
    live.removeAll(dead);
  }

  /** The matches of a {@code text}, or only those among {@code named}. */
  RowSet matching(TextMatcher text, int @Nullable [] named) {
    left.reset(rows);
    if (named == null) {
      text.forEach(left::add);
    } else {
      Arrays.stream(named).filter(row -> text.seek(row) == row).forEach(left::add);
    }
    left.retainAll(live);
    return left;
  }

  /**
   * The rows of the levels up to {@code lastLevel}. They are just those if no word is given up or a
   * stop word, and otherwise there may be more.
   *
   * @param census if given, it gains the number of rows that have each word
   */
  RowSet upTo(int lastLevel, QueryPlan plan, List<Clause> clauses, long @Nullable [] census) {
    int[] rarestFirst = byRarity(plan.needed(), clauses);
    left.reset(rows).addAll(live);
    int count = rows;
    long required = 0;
    for (int word : rarestFirst) {
      if (census != null) {
        census[word] += find(1L << word, clauses, live, rows).size();
      }
      if (count > 0 && plan.bestLevel(plan.needed() & ~(1L << word)) > lastLevel) {
        required |= 1L << word;
        left.retainAll(census != null ? withWords : find(1L << word, clauses, left, count));
        count = left.size();
      }
    }
    // If the commonest words are not enough together, a row needs one of the others.
    long tooFew = required;
    for (int at = rarestFirst.length - 1; at >= 0; at--) {
      long more = tooFew | 1L << rarestFirst[at];
      tooFew = plan.bestLevel(more) > lastLevel ? more : tooFew;
    }
    if (count > 0 && (tooFew == 0 || plan.bestLevel(tooFew) > lastLevel)) {
      left.retainAll(find(plan.needed() & ~tooFew, clauses, left, count));
    }
    return left;
  }

  /** Takes the rows that have every word by these clauses out of the last set that it gave. */
  RowSet takeWithAll(QueryPlan plan, List<Clause> clauses) {
    taken.reset(rows).addAll(left);
    for (long words = plan.needed(); words != 0; words &= words - 1) {
      int count = taken.size();
      if (count > 0) {
        taken.retainAll(find(Long.lowestOneBit(words), clauses, taken, count));
      }
    }
    left.removeAll(taken);
    return taken;
  }

  /** Those of some rows, which are at most {@code count}, that have any of these words. */
  private RowSet find(long words, List<Clause> clauses, RowSet among, int count) {
    withWords.reset(rows);
    for (Clause clause : clauses) {
      if ((clause.words() & words) != 0) {
        for (Postings postings : clause.postings()) {
          postings.rows().mark(among, count, withWords);
        }
      }
    }
    withWords.retainAll(among);
    return withWords;
  }

  private static int[] byRarity(long words, List<Clause> clauses) {
    var keys = new long[Long.bitCount(words)];
    long unseen = words;
    for (int at = 0; at < keys.length; at++, unseen &= unseen - 1) {
      keys[at] = Long.numberOfTrailingZeros(unseen);
      for (Clause clause : clauses) {
        if ((clause.words() & Long.lowestOneBit(unseen)) != 0) {
          for (Postings postings : clause.postings()) {
            keys[at] += (long) Long.SIZE * postings.rows().size();
          }
        }
      }
    }
    Arrays.sort(keys);
    var sorted = new int[keys.length];
    Arrays.setAll(sorted, at -> (int) (keys[at] % Long.SIZE));
    return sorted;
  }
}
