package dev.tidemark.engine.flat;

import dev.tidemark.engine.Matches;
import dev.tidemark.engine.analysis.UnspacedWords;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.en.EnglishAnalyzer;

/**
 * The level of a row that lacks some of a query's words, by the query alone.
 *
 * <p>One row with every word would hide all that lack one, and good rows often lack a colour, a
 * brand or most of a long description. So two kinds are in the first tier too: rows with the model
 * number that was typed, and rows with several words of a long query. journal/tiers.md has what
 * each gains.
 */
final class MissingWords {
  private static final Pattern MODEL_NUMBER = Pattern.compile("[a-z](\\D*\\d){3}.*");

  /** A row needs no more words than this, of a query that has more. */
  private static final int ENOUGH_WORDS = 4;

  private static final int HALF = Matches.NEARLY_ALL + 2;
  private static final int ANY = HALF + 2;

  private final UnspacedWords unspaced;

  /** These have a bit for each of the query's words. */
  private long modelNumbers;

  private long stopWords;

  MissingWords(List<String> terms, UnspacedWords unspaced) {
    this.unspaced = unspaced;
    for (int at = 0; at < terms.size(); at++) {
      modelNumbers |= MODEL_NUMBER.matcher(terms.get(at)).matches() ? 1L << at : 0;
      stopWords |= EnglishAnalyzer.ENGLISH_STOP_WORDS_SET.contains(terms.get(at)) ? 1L << at : 0;
    }
  }

  /** Whether a row may lack some of these words, and still be in the first tier. */
  boolean forgivesAny(long needed) {
    return (needed & modelNumbers) != 0 || unspaced.count(needed) > ENOUGH_WORDS;
  }

  /** That without typos, where {@code had} is not all. More words never give a later level. */
  int levelOf(long had, long needed) {
    long models = needed & modelNumbers;
    if ((models != 0 && (had & models) == models) || isEnough(had)) {
      return Matches.NEARLY_ALL;
    }
    return 2 * Long.bitCount(had) >= Long.bitCount(needed) ? HALF : ANY;
  }

  /** At most one of them may be a stop word, or "for", "with" and "a" would be nearly enough. */
  private boolean isEnough(long had) {
    return unspaced.count(had & ~stopWords) + ((had & stopWords) == 0 ? 0 : 1) >= ENOUGH_WORDS;
  }
}
