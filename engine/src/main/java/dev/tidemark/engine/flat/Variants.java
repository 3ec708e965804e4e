package dev.tidemark.engine.flat;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongArrayList;
import dev.tidemark.engine.Matches;
import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.analysis.Dictionary;
import dev.tidemark.engine.analysis.EnglishForms;
import dev.tidemark.engine.analysis.Plurals;
import dev.tidemark.engine.analysis.TypoAutomaton;
import dev.tidemark.engine.analysis.Typos;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The terms that can stand for one word of a query, under one analyzer. Whether a term is among
 * them depends on that term alone. There is no cap on how many there are, since any cap would
 * depend on which terms share a segment.
 *
 * <p>The {@link TermCounts} say what a variant counts for.
 */
final class Variants {
  private static final int ONE_TYPO_LETTERS = 4;
  private static final int UNFINISHED_TYPO_LETTERS = 5;
  private static final int TWO_TYPOS_LETTERS = 8;
  private static final Pattern SIZE = Pattern.compile("[\\d.]+x\\d");

  /** How far from the word as typed a match may be. */
  enum Reach {
    STRICT,
    FORMS,
    /** One after the first letter of the whole word, or of its forms. */
    LIKELY_TYPOS,
    /** As {@link #TYPOS_OF_FORMS}, but for those in the first letter. */
    LATER_TYPOS,
    /** All those of the word itself. */
    TYPOS,
    /** No row need have the form that was meant: bateries is three typos from battery. */
    TYPOS_OF_FORMS
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Listed(byte[] term, Closeness closeness) {}

  private record Misspelt(Typos typos, Closeness closeness) {}

  private final TermCounts table;
  private SharedTerms shared = SharedTerms.NONE;
  private final Analysis analysis;
  private final byte[] word;

  /** Null unless it is unfinished. */
  final @Nullable Completions completions;

  private final boolean startsSizes;
  private final boolean skipsCodes;
  private final List<Listed> listed = new ArrayList<>(2);
  private final @Nullable EnglishForms forms;

  private final List<Misspelt> misspelt = new ArrayList<>(0);
  private @Nullable TypoAutomaton typos;

  /** What it may be a misspelling of, among the {@link #shared} terms. */
  private final List<Listed> corrections = new ArrayList<>(0);

  /** About how many rows have the word in any form, or else finished, or else with typos too. */
  private long inForms;

  private long finished;

  /** Negative until a row is scored by a typo, which most pages do not need. */
  private long corrected = -1;

  /** By closeness, once it has been asked for. None is 0. */
  private final float[] rarities = new float[Closeness.values().length];

  /** Until then those have only the listed terms. Few halves of words ever need the rest. */
  private boolean counted;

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
      Vocabulary vocabulary) {
    this.table = vocabulary.table;
    this.analysis = analysis;
    this.word = term.getBytes(UTF_8);
    Analysis.Finished ends = unfinished == null ? null : analysis.finish(term, unfinished);
    completions = ends == null ? null : new Completions(ends.start().getBytes(UTF_8), analysis);
    startsSizes = analysis.startsSizes(term);
    skipsCodes = Completions.skipsCodes(word, analysis);
    listed.add(new Listed(word, Closeness.EXACT));
    String stem = analysis.stem(term);
    inForms = list(stem, Closeness.FORM);
    if (accentedStem != null) {
      inForms = Math.max(inForms, list(accentedStem, Closeness.FORM));
    }
    forms = reach == Reach.STRICT || analysis.stems() ? null : EnglishForms.of(term);
    inForms += reach == Reach.STRICT ? 0 : listIrregular(term, Closeness.FORM);
    for (String other : ends == null ? List.<String>of() : ends.others()) {
      finished = Math.max(finished, list(other, Closeness.COMPLETION));
    }
    if (reach.compareTo(Reach.FORMS) > 0 && mayHaveTypos(term)) {
      shared = EnglishForms.isLetters(term) ? vocabulary.shared.get() : SharedTerms.NONE;
      allowTypos(term, reach);
    }
  }

  /** Adds terms that finish the word without starting with it. They must not be listed yet. */
  Variants orFinishedAs(List<String> terms) {
    count();
    for (String term : terms) {
      listed.add(new Listed(term.getBytes(UTF_8), Closeness.COMPLETION));
      finished = Math.max(finished, table.count(listed.getLast().term));
    }
    return this;
  }

  /** A number or size that is one digit off is another one, and no misspelling. */
  private static boolean mayHaveTypos(String term) {
    return term.codePoints().filter(c -> c < '.' || c > '9').count() >= ONE_TYPO_LETTERS - 1
        && term.codePointCount(0, term.length()) >= ONE_TYPO_LETTERS
        && term.length() <= Typos.MAX_LETTERS
        && !SIZE.matcher(term).lookingAt();
  }

  private void allowTypos(String term, Reach reach) {
    boolean ofForms = reach != Reach.TYPOS;
    boolean likely = reach == Reach.LIKELY_TYPOS;
    BiFunction<String, Boolean, Typos> one =
        likely || reach == Reach.LATER_TYPOS ? Typos::later : Typos::one;
    int length = term.codePointCount(0, term.length());
    boolean byStart = !likely && completions != null && length >= UNFINISHED_TYPO_LETTERS;
    List<String> others =
        ofForms ? otherForms(term).stream().filter(Variants::mayHaveTypos).toList() : List.of();
    misspelt.add(new Misspelt(one.apply(term, byStart), Closeness.ONE_TYPO));
    for (String form : others) {
      if (!(byStart && form.startsWith(term))) {
        misspelt.add(new Misspelt(one.apply(form, false), Closeness.ONE_TYPO));
      }
    }
    if (!likely && length >= TWO_TYPOS_LETTERS) {
      misspelt.add(new Misspelt(Typos.two(term), Closeness.TWO_TYPOS));
      others.forEach(form -> misspelt.add(new Misspelt(Typos.two(form), Closeness.TWO_TYPOS)));
    }
    typos = new TypoAutomaton(misspelt.stream().map(Misspelt::typos).toList());
    if (ofForms) {
      typos.scan(
          Plurals.IRREGULAR,
          (kind, t) -> {
            String meant = new String(Plurals.IRREGULAR.term(t), UTF_8);
            if (kind == 0 && meant.codePointAt(0) == term.codePointAt(0)) {
              listIrregular(meant, Closeness.ONE_TYPO);
            }
          });
    }
    Dictionary near = shared.terms.acceptedBy(typos);
    scanTypos(near, (closeness, t) -> corrections.add(new Listed(near.term(t), closeness)));
  }

  private void count() {
    if (counted) {
      return;
    }
    counted = true;
    scanForms(table, t -> inForms += table.count(t));
    finished = Math.max(finished, inForms);
    if (completions != null) {
      finished = completions.mostRows(table, finished);
    } else {
      scanCompletions(table, t -> finished = Math.max(finished, table.count(t)));
    }
  }

  private long corrected() {
    if (corrected >= 0) {
      return corrected;
    }
    corrected = finished;
    scanTypos(
        table,
        (closeness, t) -> {
          if (closeness == Closeness.ONE_TYPO || corrected < Matches.ENOUGH_ROWS) {
            corrected = Math.max(corrected, table.count(t));
          }
        });
    return corrected;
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
  @SuppressWarnings("EnumOrdinal") // The array is not stored.
  float rarity(Closeness closeness) {
    int kind = closeness.ordinal();
    if (rarities[kind] == 0) {
      count();
      rarities[kind] =
          table.rarity(closeness.addsUp() ? inForms : closeness.isTypo() ? corrected() : finished);
    }
    return rarities[kind];
  }

  /** As {@link TermIndex#prefetch}, for what {@link #find} looks up. */
  void prefetch(TermIndex index, boolean beyond, Prefetch batch) {
    index.prefetch(word, beyond, batch);
    for (Listed each : corrections) {
      index.prefetch(each.term, beyond, batch);
    }
    if (forms != null && !Arrays.equals(forms.stem(), word)) {
      index.prefetch(forms.stem(), beyond, batch);
    }
  }

  /** Gives the place of each variant that an index has, other than its {@link #completions}. */
  void find(TermIndex index, ObjIntConsumer<Closeness> found) {
    findEach(listed, index, found);
    if (completions == null && startsSizes) {
      index.scanDigitsAfter(word, t -> found.accept(Closeness.COMPLETION, index.placeOf(t)));
    }
    if (forms != null) {
      index.findCandidates(
          forms,
          place -> {
            if (isOtherForm(index.textAt(place))) {
              found.accept(Closeness.FORM, place);
            }
          });
    }
    if (shared.covers(index)) {
      findEach(corrections, index, found);
    } else {
      scanTypos(index, (closeness, t) -> found.accept(closeness, index.placeOf(t)));
    }
  }

  private static void findEach(
      List<Listed> terms, TermIndex index, ObjIntConsumer<Closeness> found) {
    for (Listed each : terms) {
      int place = index.find(each.term);
      if (place != TermIndex.ABSENT) {
        found.accept(each.closeness, place);
      }
    }
  }

  boolean includesAny(Dictionary terms) {
    for (Listed each : listed) {
      int at = terms.ceiling(each.term);
      if (at < terms.size() && terms.compare(at, each.term) == 0) {
        return true;
      }
    }
    var found = new ArrayList<Integer>(0);
    scanCompletions(terms, found::add);
    scanForms(terms, found::add);
    scanTypos(terms, (_, t) -> found.add(t));
    return !found.isEmpty();
  }

  /** Gives the numbers of the terms that the word is the start of, or a misspelling of. */
  void scanGuesses(Dictionary terms, ObjIntConsumer<Closeness> found) {
    scanCompletions(
        terms,
        t -> {
          if (terms.compare(t, word) != 0) {
            found.accept(Closeness.COMPLETION, t);
          }
        });
    scanTypos(terms, found);
  }

  private void scanCompletions(Dictionary terms, IntConsumer found) {
    if (completions != null) {
      completions.scan(terms, found);
    } else if (startsSizes) {
      terms.scanDigitsAfter(word, found);
    }
  }

  /** Gives those but the word itself. */
  private void scanForms(Dictionary terms, IntConsumer found) {
    if (forms != null) {
      forms.scanCandidates(
          terms,
          t -> {
            if (terms.compare(t, word) != 0 && forms.includes(terms.term(t))) {
              found.accept(t);
            }
          });
    }
  }

  private boolean isOtherForm(byte[] term) {
    return forms != null && !isListed(term) && forms.includes(term);
  }

  /** In the order of {@link #misspelt}, on which the count of the commonest correction depends. */
  private void scanTypos(Dictionary terms, ObjIntConsumer<Closeness> found) {
    if (typos == null) {
      return;
    }
    var accepted = new LongArrayList();
    terms.scanTypos(typos, (kind, t) -> accepted.add((long) kind << Integer.SIZE | t));
    for (long each : accepted.sort().toArray()) {
      int t = (int) each;
      if (terms.compare(t, word) != 0
          && !(skipsCodes && Completions.lettersOfCode(terms, t, 0) > 0)) {
        found.accept(misspelt.get((int) (each >>> Integer.SIZE)).closeness, t);
      }
    }
  }
}
