package dev.tidemark.engine.flat;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.engine.analysis.Synonyms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The synonyms that a query reaches once one of its words is finished or corrected. The word that
 * was meant need be in no row: {@code slakcs} finds trousers in a shop that never says slacks.
 */
final class SynonymGuesses {
  /** Fewer letters start too many words to say which is meant. */
  private static final int SHORTEST_START = 3;

  /** They do not depend on the rows of a segment, so a cap gives every segment the same. */
  private static final int MOST = 32;

  /** A phrase that may stand for the words {@code from} up to {@code to}. */
  record Guess(int from, int to, String phrase, Closeness closeness) {}

  private final Synonyms synonyms;
  private final List<String> words;
  private final List<Guess> guesses = new ArrayList<>();

  SynonymGuesses(Synonyms synonyms, List<String> words) {
    this.synonyms = synonyms;
    this.words = words;
  }

  /** Tries what the word at {@code place} may have been meant to be. */
  void add(int place, Variants word) {
    // A word that has synonyms of its own is spelt right.
    boolean known = !synonyms.of(List.of(words.get(place))).isEmpty();
    if (words.get(place).length() >= SHORTEST_START) {
      word.scanGuesses(
          synonyms.words(),
          (closeness, t) -> {
            if (!known || !closeness.isTypo()) {
              add(place, new String(synonyms.words().term(t), UTF_8), closeness);
            }
          });
    }
  }

  private void add(int place, String meant, Closeness closeness) {
    var changed = new ArrayList<>(words);
    changed.set(place, meant);
    for (int from = Math.max(0, place + 1 - synonyms.longest()); from <= place; from++) {
      for (int to = place + 1; to <= Math.min(words.size(), from + synonyms.longest()); to++) {
        for (String phrase : synonyms.of(changed.subList(from, to))) {
          guesses.add(new Guess(from, to, phrase, closeness));
        }
      }
    }
  }

  List<Guess> best() {
    return guesses.stream()
        .distinct()
        .sorted(Comparator.comparing(Guess::closeness))
        .limit(MOST)
        .toList();
  }
}
