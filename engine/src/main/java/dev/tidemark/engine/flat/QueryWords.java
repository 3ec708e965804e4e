package dev.tidemark.engine.flat;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.engine.CountedLoosening;
import dev.tidemark.engine.Loosening;
import dev.tidemark.engine.Matches;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.analysis.Analysis.Role;
import dev.tidemark.engine.analysis.Analysis.Token;
import dev.tidemark.engine.analysis.EnglishForms;
import dev.tidemark.engine.analysis.Hangul;
import dev.tidemark.engine.analysis.Plurals;
import dev.tidemark.engine.analysis.Synonyms;
import dev.tidemark.engine.analysis.UnspacedWords;
import dev.tidemark.engine.flat.Variants.Reach;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What a search's words ask of each analyzer, worked out once for all segments. */
final class QueryWords {
  /** Neither half of a compound is shorter. */
  private static final int SHORTEST_HALF = 3;

  private final String text;
  private final boolean strict;
  private final Loosening loosening;
  private final Vocabulary vocabulary;
  private final Synonyms synonyms;

  /** The words that a row can have or lack, whatever its analyzers. */
  private final List<Token> words;

  private final List<String> terms;
  private final UnspacedWords unspaced;

  private final Map<String, List<Wanted>> byAnalyzer = new HashMap<>();

  QueryWords(Query query, Vocabulary vocabulary) {
    SearchRequest request = query.request();
    this.loosening = query.loosening();
    this.strict = request.query() == null;
    this.text = Objects.requireNonNullElse(strict ? request.text() : request.query(), "");
    this.vocabulary = loosening.byTiers() ? vocabulary.in(SearchedFields.of(query)) : vocabulary;
    this.synonyms = vocabulary.synonyms();
    words = Analysis.FOLDED.words(text);
    terms = words.stream().map(Token::term).toList();
    checkLimit(words.size(), Limits.MAX_QUERY_WORDS, "words");
    unspaced = strict || !loosening.byTiers() ? UnspacedWords.NONE : UnspacedWords.of(text, words);
  }

  /** Whether it is {@code text}, all of whose words must be there as they were typed. */
  boolean isStrict() {
    return strict;
  }

  int size() {
    return words.size();
  }

  MissingWords missing() {
    return new MissingWords(terms, unspaced);
  }

  Loosening loosening() {
    return loosening;
  }

  TermCounts table() {
    return vocabulary.table;
  }

  List<Wanted> wanted(String analyzer) {
    return byAnalyzer.computeIfAbsent(analyzer, name -> read(Analysis.named(name)));
  }

  private List<Wanted> read(Analysis analysis) {
    List<Token> tokens = tokensOf(analysis);
    checkExpansions(tokens.size());
    var wanted = new ArrayList<Wanted>();
    long inPieces = strict ? 0 : addPieces(tokens, analysis, wanted);
    for (Token token : tokens) {
      if (token.role() == Role.PART) {
        if (!strict && token.end() - token.start() > 1) {
          wanted.add(one(token, 0, variants(token, tokens, analysis, Reach.STRICT, false)));
        }
        addAlone(token, analysis, wanted);
      } else if (token.role() != Role.STEM) {
        Reach reach =
            strict ? Reach.STRICT : token.role() == Role.WORD ? reachOf(token) : Reach.FORMS;
        boolean unfinished = !strict && token.end() == text.length();
        long bits = unspaced.with(wordsOf(token) & ~inPieces);
        Variants variants = variants(token, tokens, analysis, reach, unfinished);
        wanted.add(one(token, bits, variants));
        if (unfinished && loosening.byTiers() && token.folded() != null) {
          variants.orFinishedAs(Hangul.finished(token.term()));
          addCarriedOver(token, bits, analysis, wanted);
        }
      }
    }
    if (!strict) {
      List<Wanted> asTyped = List.copyOf(wanted);
      addSynonyms(analysis, wanted);
      addJoined(analysis, wanted);
      if (synonyms.longest() > 0) {
        addGuessedSynonyms(asTyped, analysis, wanted);
      }
      unspaced.apart().forEach(apart -> addApart(apart, analysis, wanted));
      addHalves(analysis, wanted);
    }
    return wanted;
  }

  /** Adds the 红 (red) of 红裙子. It is a guess, as the 机 (machine) of 洗衣机 is cut off too. */
  private void addAlone(Token part, Analysis analysis, List<Wanted> wanted) {
    long bits = unspaced.withOnly(part);
    if (bits != 0) {
      var sought = new Wanted.Sought(part.start(), part.end(), bits, Role.JOINED, true);
      Variants alone = variants(part, List.of(), analysis, Reach.STRICT, false);
      offer(new Wanted(sought, List.of(alone), Closeness.HALVES), wanted);
    }
  }

  private void addApart(UnspacedWords.Apart apart, Analysis analysis, List<Wanted> wanted) {
    List<Variants> all =
        apart.terms().stream()
            .map(term -> new Variants(term, null, analysis, Reach.STRICT, null, vocabulary))
            .toList();
    if (apart.unfinished()) {
      all.getLast().orFinishedAs(Hangul.finished(apart.terms().getLast()));
    }
    Role role = apart.guess() ? Role.JOINED : Role.WORD;
    var sought = new Wanted.Sought(apart.start(), apart.end(), apart.words(), role, true);
    offer(new Wanted(sought, all, apart.guess() ? Closeness.HALVES : Closeness.COMPLETION), wanted);
  }

  /** Adds 가방 for 갑. */
  private void addCarriedOver(Token last, long bits, Analysis analysis, List<Wanted> wanted) {
    String longer = Hangul.carriedOver(last.term());
    if (longer != null) {
      List<Token> pairs = analysis.words(longer);
      List<Variants> all =
          pairs.stream().map(pair -> variants(pair, pairs, analysis, Reach.STRICT, false)).toList();
      all.getLast().orFinishedAs(Hangul.finished(pairs.getLast().term()));
      var sought = new Wanted.Sought(last.start(), last.end(), bits, Role.WORD, true);
      offer(new Wanted(sought, all, Closeness.COMPLETION), wanted);
    }
  }

  /**
   * Adds the words that an analyzer cuts up, and returns their bits. A row needs all the pieces, or
   * under {@code standard} the first character of a Chinese word would pass for the word.
   */
  private long addPieces(List<Token> tokens, Analysis analysis, List<Wanted> wanted) {
    long bits = 0;
    for (int at = 0; at < words.size(); at++) {
      Token word = words.get(at);
      if (tokens.stream()
              .filter(each -> each.role() == Role.WORD && word.spans(each) && !each.spans(word))
              .count()
          > 1) {
        String typed = text.substring(word.start(), word.end());
        add(phrase(at, at + 1, Role.WORD, typed, Closeness.EXACT, analysis), wanted);
        bits |= 1L << at;
      }
    }
    return bits;
  }

  /** A stop word that is all there is so far is the start of another: for, on the way to fork. */
  private List<Token> tokensOf(Analysis analysis) {
    List<Token> tokens = analysis.tokens(text);
    return tokens.isEmpty() && !strict && !words.isEmpty() && words.getLast().end() == text.length()
        ? List.of(words.getLast())
        : tokens;
  }

  private Reach reachOf(Token word) {
    if (loosening.byTiers()) {
      return switch (loosening.round()) {
        case ALL_GUESSED -> Reach.TYPOS_OF_FORMS;
        // Or a query for cables with one unknown word would find every table.
        case SOME_GUESSED -> Reach.LATER_TYPOS;
        // A code that is one character off is likely another product's.
        default ->
            word.term().chars().anyMatch(Character::isDigit) ? Reach.FORMS : Reach.LIKELY_TYPOS;
      };
    }
    long rows = CountedLoosening.fewestWith(loosening, wordsOf(word));
    return rows == 0
        ? Reach.TYPOS_OF_FORMS
        : rows < Matches.ENOUGH_ROWS ? Reach.TYPOS : Reach.FORMS;
  }

  private Variants variants(
      Token token, List<Token> tokens, Analysis analysis, Reach reach, boolean unfinished) {
    String typed = unfinished ? text.substring(token.start()) : null;
    return new Variants(token.term(), token.stemIn(tokens), analysis, reach, typed, vocabulary);
  }

  private static Wanted one(Token token, long words, Variants variants) {
    var sought = new Wanted.Sought(token.start(), token.end(), words, token.role(), false);
    return new Wanted(sought, List.of(variants), Closeness.EXACT);
  }

  private long wordsOf(Token token) {
    long bits = 0;
    for (int w = 0; w < words.size(); w++) {
      bits |= token.spans(words.get(w)) || words.get(w).spans(token) ? 1L << w : 0;
    }
    return bits;
  }

  private void addSynonyms(Analysis analysis, List<Wanted> wanted) {
    for (int from = 0; from < words.size(); from++) {
      for (int to = from + 1; to <= Math.min(words.size(), from + synonyms.longest()); to++) {
        for (String phrase : synonyms.of(terms.subList(from, to))) {
          add(phrase(from, to, Role.WORD, phrase, Closeness.FORM, analysis), wanted);
        }
      }
    }
  }

  private void add(Wanted phrase, List<Wanted> wanted) {
    checkExpansions(termsOf(wanted) + phrase.terms().size());
    if (!phrase.terms().isEmpty()) {
      wanted.add(phrase);
    }
  }

  /** The shopper did not ask for these, so those past the limit are left out, and not refused. */
  private static boolean offer(Wanted phrase, List<Wanted> wanted) {
    boolean fits = termsOf(wanted) + phrase.terms().size() <= Limits.MAX_EXPANSIONS;
    if (fits && !phrase.terms().isEmpty()) {
      wanted.add(phrase);
    }
    return fits;
  }

  /** Adds the synonyms of what each word may have been meant to be. */
  private void addGuessedSynonyms(List<Wanted> asTyped, Analysis analysis, List<Wanted> wanted) {
    var guesses = new SynonymGuesses(synonyms, terms);
    for (Wanted each : asTyped) {
      if (each.sought().role() == Role.WORD && Long.bitCount(each.sought().words()) == 1) {
        guesses.add(Long.numberOfTrailingZeros(each.sought().words()), each.terms().getFirst());
      }
    }
    for (SynonymGuesses.Guess guess : guesses.best()) {
      Wanted phrase =
          phrase(guess.from(), guess.to(), Role.WORD, guess.phrase(), guess.closeness(), analysis);
      offer(phrase, wanted);
    }
  }

  /** A phrase that stands for the query's words {@code from} up to {@code to}. */
  private Wanted phrase(
      int from, int to, Role role, String phrase, Closeness closeness, Analysis analysis) {
    long bits = (-1L >>> (Long.SIZE - (to - from))) << from;
    var sought =
        new Wanted.Sought(words.get(from).start(), words.get(to - 1).end(), bits, role, true);
    List<Token> tokens = analysis.tokens(phrase);
    Reach reach = role == Role.JOINED && to > from + 1 ? Reach.STRICT : Reach.FORMS;
    List<Variants> all =
        tokens.stream()
            .filter(token -> token.role() == Role.WORD)
            .map(word -> variants(word, tokens, analysis, reach, false))
            .toList();
    return new Wanted(sought, all, closeness);
  }

  private static int termsOf(List<Wanted> wanted) {
    return wanted.stream().mapToInt(each -> each.terms().size()).sum();
  }

  /**
   * Adds toothpaste and toothpastes for tooth paste. Other forms of what may be no word at all lead
   * astray: the stem of lampred is lamp ({@code QueryAgainstModelTest}).
   */
  private void addJoined(Analysis analysis, List<Wanted> wanted) {
    for (int at = 0; at + 1 < terms.size(); at++) {
      int first = terms.get(at).length();
      String whole = terms.get(at) + terms.get(at + 1);
      if (!EnglishForms.isLetters(whole)
          || Math.min(first, whole.length() - first) < SHORTEST_HALF
          || analysis.words(whole).stream()
              .anyMatch(word -> analysis.stem(word.term()).length() <= first + 1)) {
        continue;
      }
      var forms = new ArrayList<>(List.of(whole));
      forms.addAll(analysis.stems() ? List.of() : Plurals.otherNumber(whole));
      for (String form : forms) {
        offer(phrase(at, at + 2, Role.JOINED, form, Closeness.FORM, analysis), wanted);
      }
    }
  }

  /** Adds ice cream for icecream, and every other cut. */
  private void addHalves(Analysis analysis, List<Wanted> wanted) {
    for (int at = 0; at < terms.size(); at++) {
      String whole = terms.get(at);
      boolean common =
          !loosening.byTiers()
              && CountedLoosening.fewestWith(loosening, 1L << at) >= Matches.ENOUGH_ROWS;
      if (common || !EnglishForms.isLetters(whole)) {
        continue;
      }
      for (int cut = SHORTEST_HALF; cut <= whole.length() - SHORTEST_HALF; cut++) {
        String apart = whole.substring(0, cut) + " " + whole.substring(cut);
        Wanted halves = phrase(at, at + 1, Role.JOINED, apart, Closeness.HALVES, analysis);
        // A half that is a stop word leaves the other alone, and forest is no est.
        if (halves.terms().size() == 2 && !offer(halves, wanted)) {
          return;
        }
      }
    }
  }

  private void checkExpansions(int count) {
    checkLimit(count, Limits.MAX_EXPANSIONS, "terms, with parts of words and synonyms");
  }

  private void checkLimit(int count, int limit, String what) {
    if (count > limit) {
      throw Checks.bad(
          "%s has more than the limit of %d %s".formatted(strict ? "text" : "query", limit, what));
    }
  }
}
