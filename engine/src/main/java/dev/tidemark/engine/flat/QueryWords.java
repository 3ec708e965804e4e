package dev.tidemark.engine.flat;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.analysis.Analysis.Role;
import dev.tidemark.engine.analysis.Analysis.Token;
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

  private final Map<String, List<Wanted>> byAnalyzer = new HashMap<>();

  QueryWords(SearchRequest request, TermCounts table, Synonyms synonyms) {
    this.strict = request.query() == null;
    this.text = Objects.requireNonNullElse(strict ? request.text() : request.query(), "");
    this.table = table;
    this.synonyms = synonyms;
    words = Analysis.FOLDED.words(text);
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
          wanted.add(
              one(token, 0, new Variants(token.term(), analysis, Reach.STRICT, false, table)));
        }
      } else {
        Reach reach = strict ? Reach.STRICT : token.role() == Role.WORD ? Reach.TYPOS : Reach.FORMS;
        boolean unfinished = !strict && token.end() == text.length();
        var variants = new Variants(token.term(), analysis, reach, unfinished, table);
        wanted.add(one(token, wordsOf(token), variants));
      }
    }
    if (!strict) {
      addSynonyms(analysis, wanted);
    }
    return wanted;
  }

  private static Wanted one(Token token, long words, Variants variants) {
    var sought = new Wanted.Sought(token.start(), token.end(), words, token.role(), false);
    return new Wanted(sought, List.of(variants));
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
      long bits = 0;
      for (int to = from; to < Math.min(words.size(), from + longest); to++) {
        bits |= 1L << to;
        List<Token> typed = words.subList(from, to + 1);
        int start = typed.getFirst().start();
        int end = typed.getLast().end();
        for (String phrase : synonyms.of(typed)) {
          add(new Wanted.Sought(start, end, bits, Role.WORD, true), phrase, analysis, wanted);
        }
        String compound = compoundOf(typed);
        if (compound != null) {
          add(new Wanted.Sought(start, end, bits, Role.JOINED, true), compound, analysis, wanted);
        }
      }
    }
  }

  private void add(Wanted.Sought sought, String phrase, Analysis analysis, List<Wanted> wanted) {
    List<Token> tokens = analysis.words(phrase);
    checkExpansions(wanted.stream().mapToInt(each -> each.terms().size()).sum() + tokens.size());
    List<Variants> terms =
        tokens.stream()
            .map(word -> new Variants(word.term(), analysis, Reach.FORMS, false, table))
            .toList();
    if (!terms.isEmpty()) {
      wanted.add(new Wanted(sought, terms));
    }
  }

  /** A compound as the rows write it, if that is otherwise: toothpaste, but ice cream. */
  private @Nullable String compoundOf(List<Token> typed) {
    String first = typed.getFirst().term();
    String whole = typed.size() == 1 ? first : first + typed.getLast().term();
    if (typed.size() > 2 || !isLetters(whole)) {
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

  private static boolean isLetters(String term) {
    return term.chars().allMatch(c -> c >= 'a' && c <= 'z');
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
