package dev.tidemark.engine.flat;

import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.analysis.Dictionary;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The terms that finish an unfinished word. Stored {@link PrefixLists} follow from this, so it may
 * change only with the format.
 *
 * @param skipsCodes whether it leaves out the terms that have {@link #lettersOfCode}
 */
@SuppressWarnings("ArrayRecordComponent")
record Completions(byte[] start, boolean skipsCodes) {
  Completions(byte[] start, Analysis analysis) {
    this(start, skipsCodes(start, analysis));
  }

  static boolean skipsCodes(byte[] word, Analysis analysis) {
    for (byte each : word) {
      if (each < 'a') {
        return false;
      }
    }
    return analysis.splitsCodes();
  }

  /** Gives their numbers, with that of the start itself. */
  void scan(Dictionary terms, IntConsumer found) {
    scan(terms, TermRun.all(terms), found);
  }

  /** The highest count among them, or {@code least}. Only a term that would raise it is read. */
  long mostRows(TermCounts table, long least) {
    TermRun run = TermRun.all(table).narrowedTo(start, table);
    long most = least;
    for (int t = run.from(); t < run.to(); t++) {
      if (table.exceeds(t, most) && !(skipsCodes && lettersOfCode(table, t, start.length) > 0)) {
        most = table.count(t);
      }
    }
    return most;
  }

  /** As {@link #scan(Dictionary, IntConsumer)}, given a run that has them all. */
  void scan(Dictionary terms, TermRun among, IntConsumer found) {
    TermRun run = among.narrowedTo(start, terms);
    for (int t = run.from(); t < run.to(); ) {
      int letters = skipsCodes ? lettersOfCode(terms, t, start.length) : 0;
      if (letters > 0) {
        byte[] pastDigits = Arrays.copyOf(terms.term(t), letters + 1);
        pastDigits[letters] = '9' + 1;
        t = terms.ceiling(pastDigits, t + 1);
      } else {
        found.accept(t++);
      }
    }
  }

  /**
   * How many letters come before the digits of a term such as {@code milk12oz}, if those letters
   * stand for its rows already, and otherwise 0. One letter starts thousands of such terms.
   *
   * @param known how many of its bytes are known to be letters
   */
  static int lettersOfCode(Dictionary terms, int number, int known) {
    int letters = terms.endOfLetters(number, known);
    int next = terms.byteAt(number, letters);
    return letters > 1 && next >= '0' && next <= '9' ? letters : 0;
  }
}
