package dev.tidemark.engine.analysis;

import dev.tidemark.engine.analysis.Analysis.Role;
import dev.tidemark.engine.analysis.Analysis.Span;
import dev.tidemark.engine.analysis.Analysis.Token;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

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

  /** Where a step from the last word leads. */
  private static final int END = Integer.MAX_VALUE;

  private record Step(String term, int end, boolean joins) {}

  private final Analysis analysis;
  private final Map<String, String> stems = new HashMap<>();
  private final NavigableMap<Integer, List<Step>> stepsByStart = new TreeMap<>();
  private final Set<String> terms = new HashSet<>();
  private final boolean indexed;

  public WordSequence(String words, Analysis analysis) {
    this.analysis = analysis.withStopWords();
    indexed = !analysis.words(words).isEmpty();
    Role role = Role.PART;
    for (Token token : this.analysis.tokens(words)) {
      boolean isStem = token.role() == Role.STEM;
      role = isStem ? role : token.role(); // A stem follows its term.
      if (role != Role.PART) {
        String term = isStem ? token.term() : stemOf(token.term());
        Span span =
            Objects.requireNonNullElse(token.folded(), new Span(token.start(), token.end()));
        terms.add(term);
        stepsByStart
            .computeIfAbsent(span.start(), _ -> new ArrayList<>())
            .add(new Step(term, span.end(), role == Role.JOINED));
      }
    }
  }

  /** Whether it has words, but none that an index would. */
  public boolean isAllStopWords() {
    return !indexed && !terms.isEmpty();
  }

  /** Whether an index alone says which rows have it. */
  public boolean isOneTerm() {
    return indexed && stepsByStart.size() == 1;
  }

  /** It runs {@code checkDeadline} at least once for each pass over the text. */
  public boolean isIn(String text, Runnable checkDeadline) {
    var found = new TermPlaces(text, terms, analysis, this::stemOf, checkDeadline);
    // By the start of one of its own words: where in the text the words before it lead.
    var reached = new HashMap<Integer, BitSet>();
    stepsByStart.forEach(
        (start, steps) -> {
          BitSet from = reached.remove(start);
          if (!start.equals(stepsByStart.firstKey()) && (from == null || from.isEmpty())) {
            return;
          }
          for (Step step : steps) {
            Integer later = stepsByStart.ceilingKey(step.joins ? step.end : start + 1);
            int next = Objects.requireNonNullElse(later, END);
            // The pairs of characters of an unspaced script overlap, and must do so in the text.
            int overlap = step.end - next;
            found.follow(
                step.term,
                from,
                end -> overlap > 0 ? end - overlap : found.after(end),
                reached.computeIfAbsent(next, _ -> new BitSet()));
          }
        });
    return reached.containsKey(END) && !reached.get(END).isEmpty();
  }

  private String stemOf(String term) {
    if (stems.size() == MOST_KNOWN_STEMS) {
      stems.clear();
    }
    return analysis.stems() ? stems.computeIfAbsent(term, analysis::stem) : term;
  }
}
