package dev.tidemark.engine.flat;

import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.analysis.Analysis.Role;
import dev.tidemark.engine.analysis.Analysis.Token;
import dev.tidemark.engine.flat.SearchedFields.Searched;
import dev.tidemark.model.FieldType;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a search's {@code text} asks of a segment. That depends on the segment's analyzers, which
 * differ while a change rolls, so there is one plan for each combination that the search meets.
 *
 * <p>Every word must match. A word matches if, for some analyzer, each of the terms that it makes
 * of the word is in some field with that analyzer.
 *
 * <p>A word that only some analyzers drop is a <em>stop word</em>. It is passed over unless the
 * fields that would have kept it have all the other words. Otherwise {@code vitamin a} would find
 * the title Vitamin C as soon as any other field was English ({@code TextSearchTest}).
 */
final class TextPlans {
  private sealed interface Plan {}

  @SuppressWarnings(
      "ArrayRecordComponent") // A plan has one array for each term, so equal terms are equal.
  private record Term(int field, byte[] term, boolean startsSizes) implements Plan {}

  /** Finds the rows of a term in one of the searched fields of a segment. */
  private interface Fields {
    @Nullable TextMatcher rowsOf(Term term);
  }

  private record All(List<Plan> parts) implements Plan {}

  private record Any(List<Plan> parts) implements Plan {}

  private record Without(Plan wanted, Plan unwanted) implements Plan {}

  /** A no-break space is left to the analyzers, since {@code whitespace} keeps it in its terms. */
  private static final Pattern BREAKING_SPACES =
      Pattern.compile("[\\p{javaWhitespace}&&[^\\x1c-\\x1f]]+");

  private final String text;
  private final List<String> words;
  private final Map<String, Plan> plans = new HashMap<>();
  private final Map<String, byte[]> encoded = new HashMap<>();

  /** {@code words} are those of {@code typed}. */
  TextPlans(String typed, List<String> words) {
    this.text = BREAKING_SPACES.matcher(typed).replaceAll(" ");
    this.words = words;
  }

  /** The rows of a segment that match, or null if it is plain that none does. */
  @Nullable TextMatcher matcher(OpenSegment segment, SearchContext context) {
    return open(
        planFor(segment.analyzers),
        term -> rowsOf(term, segment.text(term.field), segment, context));
  }

  /**
   * The same for a search with weights, which names its fields. It goes by the same plans, so that
   * weights change no match. All its keywords count as one last field.
   */
  @Nullable TextMatcher matcher(OpenSegment segment, List<Searched> fields, SearchContext context) {
    Map<Boolean, List<Searched>> byKind =
        fields.stream()
            .collect(Collectors.partitioningBy(each -> each.field().type() == FieldType.TEXT));
    List<Searched> texts = byKind.getOrDefault(true, List.of());
    List<Searched> keywords = byKind.getOrDefault(false, List.of());
    String analyzers =
        Stream.concat(texts.stream(), keywords.stream().limit(1))
            .map(each -> segment.analyzerOf(each.field()))
            .collect(Collectors.joining(","));
    return open(
        planFor(analyzers),
        term -> {
          context.checkDeadline();
          return term.field < texts.size()
              ? rowsOf(term, segment.textOf(texts.get(term.field).field()), segment, context)
              : rowsInKeywords(term, segment, keywords, context);
        });
  }

  private static @Nullable TextMatcher rowsOf(
      Term term, List<TextPart> parts, OpenSegment segment, SearchContext context) {
    TextMatcher all = null;
    for (int at = 0; at < parts.size(); at++) {
      TextMatcher rows = rowsOf(term, parts.get(at).index(), segment, context);
      RowSet replaced = parts.get(at).replaced();
      if (rows != null) {
        rows = replaced == null ? rows : rows.except(replaced);
        all = all == null ? rows : TextMatcher.anyOf(List.of(all, rows));
      }
    }
    return all;
  }

  private static @Nullable TextMatcher rowsOf(
      Term term, TermIndex index, OpenSegment segment, SearchContext context) {
    return term.startsSizes
        ? index.rowsOfStart(term.term, context.recountOf(segment, index))
        : index.rowsOf(term.term);
  }

  /** A keyword's index lists its values, each of which has rows of its own. */
  private static @Nullable TextMatcher rowsInKeywords(
      Term term, OpenSegment segment, List<Searched> keywords, SearchContext context) {
    var rows = new BitSet();
    for (Searched keyword : keywords) {
      for (ValueWords words : context.wordsOf(segment, keyword.place())) {
        TextMatcher values = rowsOf(term, words.index(), segment, context);
        if (values != null) {
          words.forEachRow(values, rows::set);
        }
      }
    }
    return rows.isEmpty() ? null : TextMatcher.marked(rows, _ -> 0);
  }

  /** Has the segments wait for their terms together. */
  void prefetch(List<OpenSegment> segments) {
    var batch = new Prefetch();
    for (boolean buckets : new boolean[] {false, true}) {
      for (OpenSegment segment : segments) {
        prefetch(planFor(segment.analyzers), segment, buckets, batch);
      }
      batch.flush();
    }
  }

  private static void prefetch(Plan plan, OpenSegment segment, boolean buckets, Prefetch batch) {
    switch (plan) {
      case Term(int field, byte[] term, _) -> {
        TextIndex index = segment.texts[field];
        if (index != null) {
          index.prefetch(term, buckets, batch);
        }
      }
      case All(List<Plan> parts) -> parts.forEach(part -> prefetch(part, segment, buckets, batch));
      case Any(List<Plan> parts) -> parts.forEach(part -> prefetch(part, segment, buckets, batch));
      case Without(Plan wanted, _) -> prefetch(wanted, segment, buckets, batch);
    }
  }

  private Plan planFor(String analyzers) {
    Plan known = plans.get(analyzers);
    return known != null ? known : plans.computeIfAbsent(analyzers, this::plan);
  }

  private Plan plan(String names) {
    List<String> analyzers = names.isEmpty() ? List.of() : List.of(names.split(",", -1));
    Set<String> distinct = new LinkedHashSet<>(analyzers);
    // For each word, how each analyzer that keeps it reads it.
    var readings = new ArrayList<Map<String, Plan>>();
    words.forEach(_ -> readings.add(new LinkedHashMap<>()));
    distinct.forEach(analyzer -> read(analyzer, analyzers, readings));

    var required = new ArrayList<Map<String, Plan>>();
    var stopWords = new ArrayList<Map<String, Plan>>();
    for (Map<String, Plan> word : readings) {
      if (!word.isEmpty()) {
        (word.size() == distinct.size() ? required : stopWords).add(word);
      }
    }
    if (required.isEmpty()) {
      return stopWords.isEmpty() ? any(List.of()) : allWords(stopWords, distinct);
    }
    Plan plan = allWords(required, distinct);
    for (Map<String, Plan> stop : stopWords) {
      plan = new Without(plan, new Without(allWords(required, stop.keySet()), any(stop.values())));
    }
    return plan;
  }

  /** Reads the words together, since an analyzer may join one to the next. */
  private void read(String analyzer, List<String> analyzers, List<Map<String, Plan>> readings) {
    Analysis analysis = Analysis.named(analyzer);
    List<Token> tokens = analysis.tokens(text);
    for (int w = 0, end = 0; w < words.size(); w++) {
      int start = text.indexOf(words.get(w), end);
      end = start + words.get(w).length();
      var terms = new LinkedHashSet<Plan>();
      for (Token token : tokens) {
        // A size such as 12 x 16 is one term, and each of its three words needs that.
        boolean touches = token.start() <= end && (token.start() >= start || token.end() > start);
        if (token.role() == Role.WORD && touches) {
          var ways = new ArrayList<Plan>();
          addFields(analysis.stem(token.term()), analyzer, analyzers, ways);
          String accented = token.stemIn(tokens);
          if (accented != null) {
            addFields(accented, analyzer, analyzers, ways);
          }
          for (Token joined : tokens) {
            if (joined.role() == Role.JOINED && joined.spans(token)) {
              addFields(analysis.stem(joined.term()), analyzer, analyzers, ways);
            }
          }
          terms.add(any(ways));
        }
      }
      if (!terms.isEmpty()) {
        readings.get(w).put(analyzer, all(terms));
      }
    }
  }

  private void addFields(String term, String analyzer, List<String> analyzers, List<Plan> ways) {
    byte[] bytes = encoded.computeIfAbsent(term, t -> t.getBytes(StandardCharsets.UTF_8));
    for (int field = 0; field < analyzers.size(); field++) {
      if (analyzers.get(field).equals(analyzer)) {
        ways.add(new Term(field, bytes, Analysis.named(analyzer).startsSizes(term)));
      }
    }
  }

  /** Every one of these words, in the fields of these analyzers. */
  private static Plan allWords(List<Map<String, Plan>> words, Set<String> analyzers) {
    var parts = new LinkedHashSet<Plan>();
    for (Map<String, Plan> word : words) {
      var ways = new LinkedHashMap<>(word);
      ways.keySet().retainAll(analyzers);
      Plan plan = any(ways.values());
      parts.addAll(plan instanceof All all ? all.parts : List.of(plan));
    }
    return all(parts);
  }

  private static Plan all(Collection<Plan> parts) {
    return parts.size() == 1 ? parts.iterator().next() : new All(List.copyOf(parts));
  }

  private static Plan any(Collection<Plan> parts) {
    return parts.size() == 1 ? parts.iterator().next() : new Any(List.copyOf(parts));
  }

  private static @Nullable TextMatcher open(Plan plan, Fields fields) {
    return switch (plan) {
      case Term term -> fields.rowsOf(term);
      case All(List<Plan> parts) -> {
        var matchers = new ArrayList<TextMatcher>(parts.size());
        for (Plan part : parts) {
          TextMatcher matcher = open(part, fields);
          if (matcher == null) {
            yield null;
          }
          matchers.add(matcher);
        }
        yield TextMatcher.allOf(matchers);
      }
      case Any(List<Plan> parts) -> {
        var matchers = new ArrayList<TextMatcher>(parts.size());
        for (Plan part : parts) {
          TextMatcher matcher = open(part, fields);
          if (matcher != null) {
            matchers.add(matcher);
          }
        }
        yield matchers.isEmpty() ? null : TextMatcher.anyOf(matchers);
      }
      case Without(Plan wanted, Plan unwanted) -> {
        TextMatcher kept = open(wanted, fields);
        TextMatcher dropped = kept == null ? null : open(unwanted, fields);
        yield kept == null || dropped == null ? kept : TextMatcher.without(kept, dropped);
      }
    };
  }
}
