package dev.tidemark.engine.flat;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.engine.Matches;
import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.analysis.Dictionary;
import dev.tidemark.engine.analysis.EnglishForms;
import dev.tidemark.engine.analysis.Plurals;
import dev.tidemark.engine.analysis.Typos;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The terms that can stand for one word of a query, under one analyzer. Whether a term is among
 * them depends on that term alone. There is no cap on how many there are, since any cap would
 * depend on which terms share a segment.
 *
 * <p>The {@link TermCounts} say what a variant counts for. They also save work: the terms that they
 * list are tried once, and not in every segment. Both are tried by the very same tests.
 */
final class Variants {
  private static final int ONE_TYPO_LETTERS = 4;
  private static final int UNFINISHED_TYPO_LETTERS = 5;
  private static final int TWO_TYPOS_LETTERS = 8;
  private static final Pattern SIZE = Pattern.compile("[\\d.]+x\\d");

  /** How far from the word as typed a match may be. Each includes the last. */
  enum Reach {
    STRICT,
    FORMS,
    TYPOS,
    /** No row need have the form that was meant: bateries is three typos from battery. */
    TYPOS_OF_FORMS
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Listed(byte[] term, Closeness closeness) {}

  private record Misspelt(Typos typos, Closeness closeness) {}

  private final TermCounts table;
  private final Analysis analysis;
  private final byte[] word;

  /** What its completions start with, if it is unfinished. */
  private final byte @Nullable [] start;

  private final boolean startsSizes;
  private final boolean skipsCodes;
  private final List<Listed> listed = new ArrayList<>(2);
  private final @Nullable EnglishForms forms;

  private final List<Misspelt> misspelt = new ArrayList<>(0);

  /** About how many rows have the word in any form, or else finished, or else with typos too. */
  private long inForms;

  private long finished;
  private long corrected;

  /**
   * The variants of a term.
   *
   * @param accentedStem its {@link Analysis.Role#STEM}, if it has one
   * @param unfinished the text that it came from, if more may be typed
   */
  Variants(
      String term,
      @Nullable String accentedStem,
      Analysis analysis,
      Reach reach,
      @Nullable String unfinished,
      TermCounts table) {
    this.table = table;
    this.analysis = analysis;
    this.word = term.getBytes(UTF_8);
    Analysis.Finished ends = unfinished == null ? null : analysis.finish(term, unfinished);
    start = ends == null ? null : ends.start().getBytes(UTF_8);
    startsSizes = analysis.startsSizes(term);
    skipsCodes = analysis.splitsCodes() && lettersOf(word) == word.length;
    listed.add(new Listed(word, Closeness.EXACT));
    String stem = analysis.stem(term);
    inForms = list(stem, Closeness.FORM);
    if (accentedStem != null) {
      inForms = Math.max(inForms, list(accentedStem, Closeness.FORM));
    }
    forms = reach == Reach.STRICT || analysis.stems() ? null : EnglishForms.of(term);
    scanForms(
        table,
        t -> {
          inForms += table.count(t);
          listed.add(new Listed(table.term(t), Closeness.FORM));
        });
    inForms += reach == Reach.STRICT ? 0 : listIrregular(term, Closeness.FORM);
    finished = inForms;
    for (String other : ends == null ? List.<String>of() : ends.others()) {
      finished = Math.max(finished, list(other, Closeness.COMPLETION));
    }
    scanCompletions(table, t -> finished = Math.max(finished, table.count(t)));
    corrected = finished;
    if (reach.compareTo(Reach.TYPOS) >= 0 && mayHaveTypos(term)) {
      allowTypos(term, reach == Reach.TYPOS_OF_FORMS);
    }
  }

  /** A number or size that is one digit off is another one, and no misspelling. */
  private static boolean mayHaveTypos(String term) {
    return term.codePoints().filter(c -> c < '.' || c > '9').count() >= ONE_TYPO_LETTERS - 1
        && term.codePointCount(0, term.length()) >= ONE_TYPO_LETTERS
        && term.length() <= Typos.MAX_LETTERS
        && !SIZE.matcher(term).lookingAt();
  }

  private void allowTypos(String term, boolean ofForms) {
    int length = term.codePointCount(0, term.length());
    boolean byStart = start != null && length >= UNFINISHED_TYPO_LETTERS;
    List<String> others =
        ofForms ? otherForms(term).stream().filter(Variants::mayHaveTypos).toList() : List.of();
    misspelt.add(new Misspelt(Typos.one(term, byStart), Closeness.ONE_TYPO));
    for (String form : others) {
      if (!(byStart && form.startsWith(term))) {
        misspelt.add(new Misspelt(Typos.one(form, false), Closeness.ONE_TYPO));
      }
    }
    if (length >= TWO_TYPOS_LETTERS) {
      misspelt.add(new Misspelt(Typos.two(term), Closeness.TWO_TYPOS));
      others.forEach(form -> misspelt.add(new Misspelt(Typos.two(form), Closeness.TWO_TYPOS)));
    }
    if (ofForms) {
      Dictionary irregular = Plurals.IRREGULAR;
      misspelt
          .getFirst()
          .typos
          .scan(
              irregular,
              true,
              t -> listIrregular(new String(irregular.term(t), UTF_8), Closeness.ONE_TYPO));
    }
    scanTypos(
        table,
        (closeness, t) -> {
          long count = list(new String(table.term(t), UTF_8), closeness);
          if (closeness == Closeness.ONE_TYPO || corrected < Matches.ENOUGH_ROWS) {
            corrected = Math.max(corrected, count);
          }
        });
  }

  private List<String> otherForms(String term) {
    String stem = analysis.stem(term);
    if (analysis.stems() && !stem.equals(term)) {
      return List.of(stem);
    }
    return analysis.takesEnglishPlurals() && EnglishForms.isLetters(term)
        ? Plurals.otherNumber(term)
        : List.of();
  }

  private long listIrregular(String term, Closeness closeness) {
    String other = analysis.takesEnglishPlurals() ? Plurals.irregular(term) : null;
    return other == null ? 0 : list(analysis.stem(other), closeness);
  }

  /** Lists a term unless it is listed, and returns about how many rows have it. */
  private long list(String term, Closeness closeness) {
    byte[] bytes = term.getBytes(UTF_8);
    if (!isListed(bytes)) {
      listed.add(new Listed(bytes, closeness));
    }
    return table.count(bytes);
  }

  private boolean isListed(byte[] term) {
    for (Listed each : listed) {
      if (Arrays.equals(each.term, term)) {
        return true;
      }
    }
    return false;
  }

  /**
   * All corrections and completions count as the commonest of them. Otherwise a row that misspells
   * a word in the rarest way would come first.
   */
  float rarity(Closeness closeness) {
    return table.rarity(closeness.addsUp() ? inForms : closeness.isTypo() ? corrected : finished);
  }

  /** Gives the rows of each variant that an index has. */
  void open(TextIndex index, BiConsumer<Closeness, TextMatcher> found) {
    for (Listed each : listed) {
      TextMatcher rows = index.rowsOf(each.term);
      if (rows != null) {
        found.accept(each.closeness, rows);
      }
    }
    scanCompletions(index, t -> found.accept(Closeness.COMPLETION, index.rowsOf(t)));
    Dictionary others = forms == null && misspelt.isEmpty() ? null : index.unlistedIn(table);
    if (others != null) {
      scanForms(others, t -> found.accept(Closeness.FORM, index.rowsOf(t)));
      scanTypos(others, (closeness, t) -> found.accept(closeness, index.rowsOf(t)));
    }
  }

  boolean includes(byte[] term) {
    var found = new ArrayList<Integer>(0);
    Dictionary alone = Dictionary.of(List.of(term));
    scanCompletions(alone, found::add);
    scanForms(alone, found::add);
    scanTypos(alone, (_, t) -> found.add(t));
    return !found.isEmpty() || isListed(term);
  }

  /** Gives the numbers of the terms that the word is the start of, or a misspelling of. */
  void scanGuesses(Dictionary terms, ObjIntConsumer<Closeness> found) {
    scanCompletions(terms, t -> found.accept(Closeness.COMPLETION, t));
    scanTypos(terms, found);
  }

  private void scanCompletions(Dictionary terms, IntConsumer found) {
    if (start == null) {
      if (startsSizes) {
        terms.scanDigitsAfter(word, found);
      }
      return;
    }
    int from = terms.ceiling(start);
    for (int t = from, end = terms.pastPrefix(start, start.length, from); t < end; ) {
      byte[] term = terms.term(t);
      int letters = lettersOfCode(term);
      if (letters > 0) {
        byte[] pastDigits = Arrays.copyOf(term, letters + 1);
        pastDigits[letters] = '9' + 1;
        t = terms.ceiling(pastDigits, t + 1);
      } else {
        if (!Arrays.equals(term, word)) {
          found.accept(t);
        }
        t++;
      }
    }
  }

  /**
   * How many letters come before the digits of a term such as {@code milk12oz}, if those letters
   * stand for its rows already, and otherwise 0. One letter starts thousands of such terms.
   */
  private int lettersOfCode(byte[] term) {
    int letters = skipsCodes ? lettersOf(term) : 0;
    return letters > 1 && letters < term.length && isDigit(term[letters]) ? letters : 0;
  }

  private static int lettersOf(byte[] term) {
    int letters = 0;
    while (letters < term.length && term[letters] >= 'a') {
      letters++;
    }
    return letters;
  }

  private static boolean isDigit(byte c) {
    return c >= '0' && c <= '9';
  }

  private void scanForms(Dictionary terms, IntConsumer found) {
    if (forms != null) {
      forms.scan(terms, others(terms, found));
    }
  }

  private void scanTypos(Dictionary terms, ObjIntConsumer<Closeness> found) {
    for (Misspelt each : misspelt) {
      boolean sameStart = each.closeness == Closeness.TWO_TYPOS;
      each.typos.scan(terms, sameStart, others(terms, t -> found.accept(each.closeness, t)));
    }
  }

  private IntConsumer others(Dictionary terms, IntConsumer found) {
    return t -> {
      if (terms.compare(t, word) != 0 && lettersOfCode(terms.term(t)) == 0) {
        found.accept(t);
      }
    };
  }
}
