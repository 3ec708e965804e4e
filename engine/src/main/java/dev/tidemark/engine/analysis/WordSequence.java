package dev.tidemark.engine.analysis;

import dev.tidemark.engine.analysis.Analysis.Role;
import dev.tidemark.engine.analysis.Analysis.Span;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Words that a text must have together and in order, as one analyzer reads both. It is for one
 * thread.
 *
 * <p>Each term is a step from the start of a word to the start of a later one: the next, unless it
 * joins several. A text has the sequence if the same terms lead through both, so {@code 18V drill}
 * is in {@code 18 V drill}.
 */
public final class WordSequence {
  private static final int MOST_KNOWN_STEMS = 4_096;

  private final Analysis analysis;
  private final Map<String, String> stems = new HashMap<>();
  private final Steps own;
  private final Set<String> terms;
  private final boolean indexed;

  public WordSequence(String words, Analysis analysis) {
    this.analysis = analysis.withStopWords();
    own = new Steps(words, _ -> true);
    own.all.sort(Comparator.comparingInt(Step::start));
    terms = own.all.stream().map(Step::term).collect(Collectors.toSet());
    indexed = !analysis.words(words).isEmpty();
  }

  /** Whether it has words, but none that an index would. */
  public boolean isAllStopWords() {
    return !indexed && !terms.isEmpty();
  }

  /** Whether an index alone says which rows have it. */
  public boolean isOneTerm() {
    return indexed && own.wordStarts.cardinality() == 1;
  }

  public boolean isIn(String text) {
    var found = new Steps(text, terms::contains);
    // By the start of one of its own words: where in the text the words before it lead.
    var reached = new HashMap<Integer, BitSet>();
    for (Step step : own.all) {
      boolean first = step.start == own.wordStarts.nextSetBit(0);
      BitSet from = first ? found.wordStarts : reached.get(step.start);
      int next = own.after(step);
      for (int at = 0; from != null && at < found.all.size(); at++) {
        Step same = found.all.get(at);
        if (from.get(same.start) && same.term.equals(step.term)) {
          if (next < 0) {
            return true;
          }
          // The pairs of characters of an unspaced script overlap, and must do so in the text too.
          int to = found.after(same);
          if (to >= 0 && (next >= step.end || to < same.end)) {
            reached.computeIfAbsent(next, _ -> new BitSet()).set(to);
          }
        }
      }
    }
    return false;
  }

  private String stemOf(String term) {
    if (stems.size() == MOST_KNOWN_STEMS) {
      stems.clear();
    }
    return analysis.stems() ? stems.computeIfAbsent(term, analysis::stem) : term;
  }

  private record Step(String term, int start, int end, boolean joins) {}

  /** Where a text's words start, and the steps of those terms that are wanted. */
  private final class Steps implements Analysis.Sink {
    final List<Step> all = new ArrayList<>();
    final BitSet wordStarts = new BitSet();
    private final Predicate<String> wanted;

    /** That of the last term that was no {@link Role#STEM}. A stem follows its term. */
    private Role role = Role.PART;

    Steps(String text, Predicate<String> wanted) {
      this.wanted = wanted;
      analysis.split(text, this);
    }

    /** Where a step leads, or -1 from the last word. */
    int after(Step step) {
      return wordStarts.nextSetBit(step.joins ? step.end : step.start + 1);
    }

    /** One character may fold to several words, which differ only in their folded places. */
    @Override
    public void add(CharSequence term, Role given, int start, int end, Span folded) {
      add(term, given, folded.start(), folded.end());
    }

    @Override
    public void add(CharSequence term, Role given, int start, int end) {
      role = given == Role.STEM ? role : given;
      if (role == Role.PART) {
        return;
      }
      wordStarts.set(start);
      String stem = given == Role.STEM ? term.toString() : stemOf(term.toString());
      if (wanted.test(stem)) {
        all.add(new Step(stem, start, end, role == Role.JOINED));
      }
    }
  }
}
