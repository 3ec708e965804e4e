package dev.tidemark.engine.flat;

import dev.tidemark.engine.CountedLoosening;
import dev.tidemark.engine.Matches;
import dev.tidemark.engine.analysis.Analysis.Role;
import dev.tidemark.engine.flat.SearchedFields.Searched;
import dev.tidemark.engine.flat.Wanted.Sought;
import dev.tidemark.model.FieldType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a query asks of the segments that have one combination of analyzers, and how it grades a row
 * by the words that it has.
 */
final class QueryPlan {
  /** {@link CountedLoosening} gives words up in steps, each this share of the query's rarity. */
  private static final int STEPS = 8;

  static final int LEVELS = Matches.WITH_TYPOS + 1 + STEPS;

  /**
   * The scored rows of one term in one field, and what the term counts for there.
   *
   * @param rarity is asked only when rows are scored, since that of a typo takes a scan
   * @param keeps whether the field's analyzer keeps the query's stop words
   */
  record Postings(
      PostingList rows, Closeness closeness, float share, DoubleSupplier rarity, boolean keeps) {
    float factor() {
      return share * closeness.share * (float) rarity.getAsDouble();
    }
  }

  /**
   * Postings that stand for one thing in the query.
   *
   * @param guess whether they are all {@link Closeness#isGuess guesses}. If not, none is.
   */
  record Clause(long words, boolean guess, List<Postings> postings) {}

  /** {@code field} is a place in {@link #fields}. */
  private record InField(int field, String analyzer, Wanted wanted) {}

  private final TermCounts table;
  private final List<Searched> fields;
  private final Map<Sought, List<InField>> clauses = new LinkedHashMap<>();

  /** A bit for each word that some analyzer keeps. */
  private long needed;

  /** By analyzer, the words that it keeps. */
  private final Map<String, Long> kept = new HashMap<>();

  /** The needed words that another analyzer drops. */
  private final long stopWords;

  /** By word, as the summary has it. These make scores. */
  private final float[] rarities;

  private final float allRarity;

  /** Null for {@link CountedLoosening}. */
  private final @Nullable MissingWords missing;

  /** By word, as the census has it. These make the levels of {@link CountedLoosening}. */
  private final float[] needs;

  private final float allNeed;

  QueryPlan(QueryWords words, List<Searched> fields, OpenSegment segment) {
    table = words.table();
    rarities = new float[words.size()];
    Arrays.fill(rarities, Float.MAX_VALUE);
    this.fields = fields;
    for (int field = 0; field < fields.size(); field++) {
      String analyzer = segment.analyzerOf(fields.get(field).field());
      kept.putIfAbsent(analyzer, 0L);
      for (Wanted wanted : words.wanted(analyzer)) {
        Sought sought = wanted.sought();
        clauses
            .computeIfAbsent(sought, _ -> new ArrayList<>())
            .add(new InField(field, analyzer, wanted));
        if (sought.role() == Role.WORD && wanted.closeness() == Closeness.EXACT) {
          needed |= sought.words();
          kept.merge(analyzer, sought.words(), (a, b) -> a | b);
          float rarity = wanted.terms().getFirst().rarity(Closeness.COMPLETION);
          for (long left = sought.words(); left != 0; left &= left - 1) {
            int word = Long.numberOfTrailingZeros(left);
            rarities[word] = Math.min(rarities[word], rarity);
          }
        }
      }
    }
    stopWords = needed & ~kept.values().stream().reduce(-1L, (a, b) -> a & b);
    allRarity = needed == 0 ? 1 : sum(rarities, needed);
    missing = words.loosening().byTiers() ? words.missing() : null;
    needs = new float[words.size()];
    for (int word = 0; word < needs.length; word++) {
      needs[word] = CountedLoosening.rarityOf(words.loosening(), word);
    }
    allNeed = sum(needs, needed);
  }

  boolean isAll(long words) {
    return (words & needed) == needed;
  }

  /** A bit for each word that a row can lack. */
  long needed() {
    return needed;
  }

  /** The first level that a row can have with these words, and any stop words passed over. */
  int bestLevel(long words) {
    long had = words | passedOver(words, 0);
    return isAll(had) ? Matches.ALL_WORDS : relaxedLevel(had, false);
  }

  /** Whether a row that lacks a word may be in the first tier. */
  boolean forgivesAny() {
    return missing != null && missing.forgivesAny(needed);
  }

  /** Halves count as a typo too, or the cheapest carpet would be a car seat for a pet. */
  boolean isTypo(Closeness closeness) {
    return missing == null ? closeness.isTypo() : closeness.isGuess();
  }

  boolean hasStopWords() {
    return stopWords != 0;
  }

  /**
   * The stop words that a row need not have, as for {@link TextPlans text}: all of them, if it has
   * another word only in fields that drop them.
   */
  long passedOver(long words, long inKeepingFields) {
    return (words & ~stopWords & ~inKeepingFields) == 0 ? 0 : stopWords;
  }

  /** The level of a row that lacks some words, and may have others only with typos. */
  int relaxedLevel(long words, boolean hasTypos) {
    if (missing != null) {
      return missing.levelOf(words & needed, needed) + (hasTypos ? 1 : 0);
    }
    int steps = (int) (STEPS * sum(needs, needed & ~words) / allNeed);
    return Matches.WITH_TYPOS + 1 + Math.min(steps, STEPS - 1);
  }

  /** About the relevance of a usual row with all the words. */
  float allRarity() {
    return allRarity;
  }

  private static float sum(float[] byWord, long words) {
    float sum = 0;
    for (long left = words; left != 0; left &= left - 1) {
      sum += byWord[Long.numberOfTrailingZeros(left)];
    }
    return sum;
  }

  /**
   * Those clauses that have any rows in a segment. Those of the last one must not be used again.
   */
  List<Clause> open(OpenSegment segment, SearchContext context, FieldPostings.Scratch scratch) {
    scratch.release();
    var indexes = new FieldPostings[fields.size()][];
    for (int field = 0; field < indexes.length; field++) {
      indexes[field] = open(fields.get(field), segment, context, scratch);
    }
    prefetch(indexes, false, scratch.prefetch);
    prefetch(indexes, true, scratch.prefetch);
    var opened = new ArrayList<Clause>();
    clauses.forEach(
        (sought, ways) -> {
          var postings = new ArrayList<Postings>();
          var guesses = new ArrayList<Postings>();
          for (InField each : ways) {
            for (FieldPostings field : indexes[each.field]) {
              open(
                  each,
                  field,
                  found -> (found.closeness.isGuess() ? guesses : postings).add(found));
            }
          }
          opened.add(new Clause(sought.words() & needed, false, postings));
          opened.add(new Clause(sought.words() & needed, true, guesses));
          context.checkDeadline();
        });
    opened.removeIf(clause -> clause.postings.isEmpty() || needed == 0);
    return opened;
  }

  /** One for each part of a text, or for each index of a keyword's values. */
  private FieldPostings[] open(
      Searched searched,
      OpenSegment segment,
      SearchContext context,
      FieldPostings.Scratch scratch) {
    LengthNorms norms = table.norms(searched.field().name());
    if (searched.field().type() == FieldType.TEXT) {
      List<TextPart> parts = segment.textOf(searched.field());
      var opened = new FieldPostings[parts.size()];
      for (int at = 0; at < opened.length; at++) {
        TermIndex index = parts.get(at).index();
        Recount recount = context.recountOf(segment, index);
        opened[at] =
            new FieldPostings(index, parts.get(at).replaced(), null, norms, recount, scratch);
      }
      return opened;
    }
    return context.wordsOf(segment, searched.place()).stream()
        .map(words -> new FieldPostings(words.index(), null, words, norms, null, scratch))
        .toArray(FieldPostings[]::new);
  }

  private void open(InField each, FieldPostings field, Consumer<Postings> found) {
    Sought sought = each.wanted.sought();
    boolean keeps = isAll(kept.getOrDefault(each.analyzer, 0L));
    float share = fields.get(each.field).weight() * sought.share();
    if (sought.synonym()) {
      Closeness closeness = each.wanted.closeness();
      field.ofPhrase(
          each.wanted.terms(),
          rows -> {
            float rarity = synonymRarity(each.wanted);
            found.accept(new Postings(rows, closeness, share, () -> rarity, keeps));
          });
      return;
    }
    Variants variants = each.wanted.terms().getFirst();
    field.ofWord(
        variants,
        (closeness, rows) ->
            found.accept(
                new Postings(rows, closeness, share, () -> variants.rarity(closeness), keeps)));
  }

  /** Has the words wait for their terms together. An index without guides is too small to gain. */
  private void prefetch(FieldPostings[][] indexes, boolean beyond, Prefetch batch) {
    for (List<InField> ways : clauses.values()) {
      for (InField each : ways) {
        for (FieldPostings field : indexes[each.field]) {
          if (field.index().prefixLists() != null) {
            each.wanted.terms().getFirst().prefetch(field.index(), beyond, batch);
          }
        }
      }
    }
    batch.flush();
  }

  /** A synonym counts for no more than the words that were typed. */
  private float synonymRarity(Wanted wanted) {
    float own = 0;
    for (Variants term : wanted.terms()) {
      own += term.rarity(Closeness.FORM);
    }
    return Math.min(own, sum(rarities, wanted.sought().words() & needed));
  }
}
