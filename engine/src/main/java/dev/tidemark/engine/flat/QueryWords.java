package dev.tidemark.engine.flat;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.analysis.Analysis.Role;
import dev.tidemark.engine.analysis.Analysis.Token;
import dev.tidemark.engine.analysis.EnglishForms;
import dev.tidemark.engine.analysis.Synonyms;
import dev.tidemark.engine.flat.Variants.Reach;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a search's words ask of each analyzer, worked out once against the version's summary. */
final class QueryWords {
  /** Neither half of a compound is shorter. */
  private static final int SHORTEST_HALF = 3;

  private final String text;
  private final boolean strict;
  private final TermCounts table;
  private final Synonyms synonyms;

  /** The words that a row can have or lack, whatever its analyzers. */
  private final List<Token> words;

  private final List<String> terms;

  private final Map<String, List<Wanted>> byAnalyzer = new HashMap<>();

  QueryWords(SearchRequest request, TermCounts table, Synonyms synonyms) {
    this.strict = request.query() == null;
    this.text = Objects.requireNonNullElse(strict ? request.text() : request.query(), "");
    this.table = table;
    this.synonyms = synonyms;
    words = Analysis.FOLDED.words(text);
    terms = words.stream().map(Token::term).toList();
    checkLimit(words.size(), Limits.MAX_QUERY_WORDS, "words");
  }

  /** Whether it is {@code text}, all of whose words must be there as they were typed. */
  boolean isStrict() {
    return strict;
  }

  int size() {
    return words.size();
  }

  TermCounts table() {
    return table;
  }

  List<Wanted> wanted(String analyzer) {
    return byAnalyzer.computeIfAbsent(analyzer, name -> read(Analysis.named(name)));
  }

  private List<Wanted> read(Analysis analysis) {
    List<Token> tokens = analysis.tokens(text);
    checkExpansions(tokens.size());
    var wanted = new ArrayList<Wanted>();
    for (Token token : tokens) {
      if (token.role() == Role.PART) {
        if (!strict && token.end() - token.start() > 1) {
          wanted.add(one(token, 0, variants(token, tokens, analysis, Reach.STRICT, false)));
        }
      } else if (token.role() != Role.STEM) {
        Reach reach = strict ? Reach.STRICT : token.role() == Role.WORD ? Reach.TYPOS : Reach.FORMS;
        boolean unfinished = !strict && token.end() == text.length();
        wanted.add(
            one(token, wordsOf(token), variants(token, tokens, analysis, reach, unfinished)));
      }
    }
    if (!strict) {
      List<Wanted> asTyped = List.copyOf(wanted);
      addSynonyms(analysis, wanted);
      if (synonyms.longest() > 0) {
        addGuessedSynonyms(asTyped, analysis, wanted);
      }
    }
    return wanted;
  }

  private Variants variants(
      Token token, List<Token> tokens, Analysis analysis, Reach reach, boolean unfinished) {
    return new Variants(token.term(), token.stemIn(tokens), analysis, reach, unfinished, table);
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
    int longest = Math.max(2, synonyms.longest());
    for (int from = 0; from < words.size(); from++) {
      for (int to = from + 1; to <= Math.min(words.size(), from + longest); to++) {
        for (String phrase : synonyms.of(terms.subList(from, to))) {
          add(phrase(from, to, Role.WORD, phrase, Closeness.FORM, analysis), wanted);
        }
        String compound = compoundOf(words.subList(from, to));
        if (compound != null) {
          add(phrase(from, to, Role.JOINED, compound, Closeness.FORM, analysis), wanted);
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

  /**
   * Adds the synonyms of what each word may have been meant to be. The shopper did not ask for so
   * many terms, so those past the limit are left out, and the search is not refused.
   */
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
      if (!phrase.terms().isEmpty()
          && termsOf(wanted) + phrase.terms().size() <= Limits.MAX_EXPANSIONS) {
        wanted.add(phrase);
      }
    }
  }

  /** A phrase that stands for the query's words {@code from} up to {@code to}. */
  private Wanted phrase(
      int from, int to, Role role, String phrase, Closeness closeness, Analysis analysis) {
    long bits = (-1L >>> (Long.SIZE - (to - from))) << from;
    var sought =
        new Wanted.Sought(words.get(from).start(), words.get(to - 1).end(), bits, role, true);
    List<Token> tokens = analysis.tokens(phrase);
    List<Variants> all =
        tokens.stream()
            .filter(token -> token.role() == Role.WORD)
            .map(word -> variants(word, tokens, analysis, Reach.FORMS, false))
            .toList();
    return new Wanted(sought, all, closeness);
  }

  private static int termsOf(List<Wanted> wanted) {
    return wanted.stream().mapToInt(each -> each.terms().size()).sum();
  }

  /** A compound as the rows write it, if that is otherwise: toothpaste, but ice cream. */
  private @Nullable String compoundOf(List<Token> typed) {
    String first = typed.getFirst().term();
    String whole = typed.size() == 1 ? first : first + typed.getLast().term();
    if (typed.size() > 2 || !EnglishForms.isLetters(whole)) {
      return null;
    }
    if (typed.size() == 2) {
      int shorter = Math.min(first.length(), whole.length() - first.length());
      return shorter >= SHORTEST_HALF && count(whole) > 0 ? whole : null;
    }
    int last = count(whole) > 0 ? 0 : whole.length() - SHORTEST_HALF;
    for (int cut = SHORTEST_HALF; cut <= last; cut++) {
      if (count(whole.substring(0, cut)) > 0 && count(whole.substring(cut)) > 0) {
        return whole.substring(0, cut) + " " + whole.substring(cut);
      }
    }
    return null;
  }

  private long count(String term) {
    return table.count(term.getBytes(StandardCharsets.UTF_8));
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
