package dev.tidemark.bench.big;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The benchmark's own record. Each change adds to a few sums, and each search asks for one, so a
 * segment that is missing or doubled shows. Thread-safe.
 */
final class Sums {
  static final int COUNT = 16;

  /** What a search found sum number {@code which} to be, with the changes up to {@code through}. */
  record Answer(int which, long through, long sum) {
    /** For one that is wrong in another way. No sum is negative. */
    Answer spoiled() {
      return new Answer(which, through, -1);
    }
  }

  private final NavigableMap<Long, long[]> added = new TreeMap<>();
  private final List<Answer> answers = new ArrayList<>();

  /** Several writes may share a change. */
  synchronized void saved(long change, long[] amounts) {
    added.merge(change, amounts, Sums::plus);
  }

  synchronized void answered(Answer answer) {
    answers.add(answer);
  }

  /** To be asked once every write has returned, since a search can see one before its writer. */
  synchronized List<Answer> wrongAnswers() {
    var sums = new long[COUNT];
    var through = new TreeMap<Long, long[]>();
    through.put(Long.MIN_VALUE, sums);
    for (var change : added.entrySet()) {
      sums = plus(sums, change.getValue());
      through.put(change.getKey(), sums);
    }
    return answers.stream()
        .filter(it -> through.floorEntry(it.through()).getValue()[it.which()] != it.sum())
        .toList();
  }

  private static long[] plus(long[] some, long[] others) {
    var sums = new long[COUNT];
    Arrays.setAll(sums, i -> some[i] + others[i]);
    return sums;
  }
}
