package dev.tidemark.engine.analysis;

import dev.tidemark.engine.analysis.Analysis.Role;
import dev.tidemark.engine.analysis.Analysis.Span;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Where one text has some terms. It has a term wherever an index would find it by that term, so
 * also in a part of a word ({@code PhraseSearchTest}). Places are those of the folded text, if the
 * analyzer folds, since one character may fold to several words.
 */
final class TermPlaces implements Analysis.Sink {
  private static final int TERMS_BETWEEN_CHECKS = 4_096;

  private final String text;
  private final UnaryOperator<String> stemmer;
  private final Runnable checkDeadline;
  private final List<String> sizeStarts;

  /** For each wanted term, the start and the end of each place that has it. */
  private final Map<String, IntsRefBuilder> places = new HashMap<>();

  /** Only for an analyzer that does not fold. */
  private final BitSet wordStarts = new BitSet();

  private @Nullable String folded;
  private int lastEnd;
  private int terms;

  TermPlaces(
      String text,
      Set<String> wanted,
      Analysis analysis,
      UnaryOperator<String> stemmer,
      Runnable checkDeadline) {
    this.text = text;
    this.stemmer = stemmer;
    this.checkDeadline = checkDeadline;
    sizeStarts = wanted.stream().filter(analysis::startsSizes).toList();
    wanted.forEach(term -> places.put(term, new IntsRefBuilder()));
    analysis.split(text, this);
  }

  /**
   * Takes a step by {@code term} from each of some places, or from anywhere if they are null.
   *
   * @param leadsTo gives the place to add to {@code into} for a term that ends at another
   */
  void follow(String term, @Nullable BitSet from, IntUnaryOperator leadsTo, BitSet into) {
    checkDeadline.run();
    IntsRefBuilder found = places.get(term);
    for (int at = 0; found != null && at < found.length(); at += 2) {
      if (from == null || from.get(found.intAt(at))) {
        into.set(leadsTo.applyAsInt(found.intAt(at + 1)));
      }
    }
  }

  /** Where the text goes on after a term's end, past any spaces and punctuation. */
  int after(int end) {
    if (!wordStarts.isEmpty()) {
      int next = wordStarts.nextSetBit(end);
      return next < 0 ? text.length() : next;
    }
    String all = folded();
    int at = end;
    while (at < all.length() && Letters.of(all.codePointAt(at)) == Letters.OTHER) {
      at = all.offsetByCodePoints(at, 1);
    }
    return at;
  }

  @Override
  public void add(CharSequence term, Role role, int start, int end) {
    wordStarts.set(start);
    note(stemmer.apply(term.toString()), start, end);
  }

  @Override
  public void add(CharSequence given, Role role, int start, int end, Span span) {
    String term = given.toString();
    if (role == Role.STEM) {
      note(term, span.start(), lastEnd); // A stem follows its term.
      return;
    }
    lastEnd = role == Role.PART ? endWithUnit(term, span.end()) : span.end();
    note(stemmer.apply(term), span.start(), lastEnd);
    for (String size : sizeStarts) {
      if (term.length() > size.length()
          && term.startsWith(size)
          && Character.isDigit(term.charAt(size.length()))) {
        note(size, span.start(), endOfSizeStart(size, span.start()));
      }
    }
  }

  private void note(String term, int start, int end) {
    if (++terms % TERMS_BETWEEN_CHECKS == 0) {
      checkDeadline.run();
    }
    IntsRefBuilder found = places.get(term);
    if (found != null) {
      found.append(start);
      found.append(end);
    }
  }

  /** The part {@code 330ml} of {@code 6 x 330 ml} spans only its number, but uses up the unit. */
  private int endWithUnit(String term, int end) {
    int unit = term.length();
    while (unit > 0 && Letters.of(term.charAt(unit - 1)) == Letters.LETTER) {
      unit--;
    }
    if (unit == term.length() || Letters.of(folded().charAt(end - 1)) != Letters.DIGIT) {
      return end;
    }
    return after(end) + term.length() - unit;
  }

  /** Where the {@code 4x} of {@code 4 x 32} ends. */
  private int endOfSizeStart(String term, int start) {
    int end = start;
    for (long left = term.chars().filter(c -> c == 'x').count(); left > 0; end++) {
      left -= "x*".indexOf(folded().charAt(end)) >= 0 ? 1 : 0;
    }
    return end;
  }

  private String folded() {
    if (folded == null) {
      folded = FoldedText.of(text).text();
    }
    return folded;
  }
}
