package dev.tidemark.engine.analysis;

import dev.tidemark.engine.analysis.Analysis.Role;
import dev.tidemark.engine.analysis.Atom.Gap;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Makes terms of runs of atoms, so that a word matches however it is hyphenated or spaced from its
 * digits. A search asks for whole runs, so an index without positions can tell {@code A1 B2} from
 * {@code A2 B1}. Lucene's word delimiter filter cannot, and joins nothing across a space.
 */
final class Joiner {
  /** A longer chain, such as a hash, has terms only for its atoms, its words and the whole. */
  private static final int MOST_ATOMS = 5;

  /**
   * A code that is written with spaces, such as {@code 6 x 330 ml}, has at most this many chains.
   */
  private static final int MOST_CHAINS = 4;

  /** And no more letters together than this. */
  static final int SHORT = 3;

  private static final Pattern THOUSANDS =
      Pattern.compile("[1-9][0-9]{0,2}(,[0-9]{3})+(\\.[0-9]+)?");

  private final String text;
  private final List<Atom> atoms;
  private final Analysis.Sink sink;
  private final StringBuilder term = new StringBuilder();

  /** Where each of the last chains starts, the newest first, back to a break. */
  private final int[] chains = new int[MOST_CHAINS];

  private int chainCount;

  /** The atoms before this one have their terms. */
  private int done;

  Joiner(String text, List<Atom> atoms, Analysis.Sink sink) {
    this.text = text;
    this.atoms = atoms;
    this.sink = sink;
  }

  /** Makes the terms of all atoms that have none yet. The last must end its chain. */
  void addAll() {
    for (int to = done + 1; done < atoms.size(); to++) {
      if (to == atoms.size() || atoms.get(to).gap().startsChain()) {
        addRuns(done, to);
        System.arraycopy(chains, 0, chains, 1, MOST_CHAINS - 1);
        chains[0] = done;
        chainCount = atoms.get(done).gap() == Gap.BREAK ? 1 : Math.min(chainCount + 1, MOST_CHAINS);
        addCodes(to);
        done = to;
      }
    }
  }

  /** Removes the atoms that no later chain can join. */
  void dropOld() {
    int old = chains[chainCount - 1];
    atoms.subList(0, old).clear();
    done -= old;
    Arrays.setAll(chains, chain -> chains[chain] - old);
  }

  /** Joins the newest chain to those before it, where they could be one code. */
  private void addCodes(int end) {
    boolean allSmall = isSmall(chains[0], end);
    for (int back = 1; back < chainCount; back++) {
      int first = chains[back];
      int second = chains[back - 1];
      allSmall = allSmall && isSmall(first, second);
      boolean joins =
          switch (back) {
            // iPhone 15, or KX T450.
            case 1 ->
                atoms.get(second - 1).number()
                    || atoms.get(second).number()
                    || isShortWord(first, second)
                    || isShortWord(second, end);
            // iPhone 15 Pro, or 2 x 4.
            case 2 -> allSmall || (chains[0] == second + 1 && atoms.get(second).number());
            default -> allSmall;
          };
      if (joins && hasNumber(first, end)) {
        add(first, end, Role.JOINED);
      }
    }
  }

  private boolean isShortWord(int from, int to) {
    return to == from + 1 && isSmall(from, to);
  }

  /** A number, a few letters, or one of each. */
  private boolean isSmall(int from, int to) {
    return to - from <= 2 && mostLetters(from, to) <= SHORT;
  }

  private void addRuns(int chain, int chainEnd) {
    int size = chainEnd - chain;
    for (int from = chain; from < chainEnd; from++) {
      int words = 0;
      for (int to = from + 1; to <= chainEnd; to++) {
        boolean endsWord = to == chainEnd || atoms.get(to).gap().startsWord();
        words += endsWord ? 1 : 0;
        boolean whole = endsWord && atoms.get(from).gap().startsWord();
        if (whole && words == 1) {
          add(from, to, Role.WORD);
        } else if (size <= MOST_ATOMS || to == from + 1 || to - from == size) {
          if (whole || isPart(from, to, chain, chainEnd)) {
            add(from, to, whole ? Role.JOINED : Role.PART);
          }
        }
      }
    }
  }

  /**
   * A lone letter is no part, or a search for size S would find {@code Men's}. Nor is any piece of
   * a code like {@code T450B}: those would fill most of an index, and mean nothing.
   */
  private boolean isPart(int from, int to, int chain, int chainEnd) {
    if (to == from + 1 && atoms.get(from).isLoneLetter()) {
      return false;
    }
    return chainEnd - chain == 2 || mostLetters(chain, chainEnd) > 1;
  }

  private int mostLetters(int from, int to) {
    int most = 0;
    for (int a = from; a < to; a++) {
      Atom atom = atoms.get(a);
      most = Math.max(most, atom.number() ? 0 : atom.end() - atom.start());
    }
    return most;
  }

  private boolean hasNumber(int from, int to) {
    for (int a = from; a < to; a++) {
      if (atoms.get(a).number()) {
        return true;
      }
    }
    return false;
  }

  /** 1,000 is 1000, and 1,5 is 1.5. */
  static String plainNumber(String number) {
    return number.indexOf(',') < 0
        ? number
        : number.replace(",", THOUSANDS.matcher(number).matches() ? "" : ".");
  }

  private void add(int from, int to, Role role) {
    term.setLength(0);
    for (int a = from; a < to; a++) {
      Atom atom = atoms.get(a);
      if (atom.size() != null) {
        term.append(atom.size());
      } else if (atom.number() && text.indexOf(',', atom.start(), atom.end()) >= 0) {
        term.append(plainNumber(text.substring(atom.start(), atom.end())));
      } else {
        term.append(text, atom.start(), atom.end());
      }
    }
    sink.add(term, role, atoms.get(from).start(), atoms.get(to - 1).end());
  }
}
