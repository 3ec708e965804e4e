package dev.tidemark.engine.flat;

import dev.tidemark.engine.analysis.Dictionary;
import java.util.ArrayList;
import java.util.List;

/** All the terms of a dictionary that have the same first {@code depth} bytes. */
record TermRun(int from, int to, int depth) {
  static TermRun all(Dictionary terms) {
    return new TermRun(0, terms.size(), 0);
  }

  int size() {
    return to - from;
  }

  /** Its terms that have a start, which is no shorter than its own. */
  TermRun narrowedTo(byte[] start, Dictionary terms) {
    if (depth == start.length) {
      return this;
    }
    int first = terms.ceiling(start, from, to);
    return new TermRun(first, terms.pastPrefix(start, start.length, first), start.length);
  }

  /** Its runs that share one more byte, in order. A term that has no more is in none. */
  List<TermRun> children(Dictionary terms) {
    var runs = new ArrayList<TermRun>();
    for (int first = from, end; first < to; first = end) {
      int next = terms.byteAt(first, depth);
      end = terms.firstWith(first + 1, to, depth, next + 1);
      if (next != Dictionary.ENDED) {
        runs.add(new TermRun(first, end, depth + 1));
      }
    }
    return runs;
  }
}
