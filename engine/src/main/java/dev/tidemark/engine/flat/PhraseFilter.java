package dev.tidemark.engine.flat;

import dev.tidemark.engine.Query;
import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.analysis.WordSequence;
import dev.tidemark.engine.flat.SearchedFields.Searched;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Passes the rows that have a phrase in one value of a searched field, or else those that do not.
 * An index has no positions. So it gives the rows whose field has all the words, and the text is
 * read of just those that have passed everything else.
 */
final class PhraseFilter implements Restriction {
  private final String phrase;
  private final boolean wanted;
  private final SearchContext context;
  private final List<Searched> fields;
  private final TextPlans allWords;
  private final Map<String, WordSequence> byAnalyzer = new HashMap<>();

  private PhraseFilter(String phrase, List<String> words, boolean wanted, SearchContext context) {
    this.phrase = phrase;
    this.wanted = wanted;
    this.context = context;
    fields = SearchedFields.of(context.query);
    allWords = new TextPlans(phrase, words);
  }

  /** Adds one for each phrase. A blank one asks for nothing. */
  static void addAll(
      List<String> phrases, boolean wanted, SearchContext context, List<Restriction> into) {
    for (String phrase : phrases) {
      List<String> words = Query.words(phrase);
      if (!words.isEmpty()) {
        into.add(new PhraseFilter(phrase, words, wanted, context));
      }
    }
  }

  @Override
  public Consumer<Block> in(OpenSegment segment) {
    List<InField> open = open(segment);
    return block -> {
      int kept = 0;
      for (int i = 0, candidate = -1; i < block.size; i++) {
        int row = block.rows[i];
        candidate = candidate < row ? nextCandidate(open, row) : candidate;
        if ((candidate == row && has(open, segment, row)) == wanted) {
          block.move(i, kept++);
        }
      }
      block.size = kept;
    };
  }

  @Override
  public void narrow(OpenSegment segment, FixedBitSet live) {
    List<InField> open = open(segment);
    var having = new FixedBitSet(live.length());
    for (int row = nextCandidate(open, 0);
        row < live.length();
        row = nextCandidate(open, row + 1)) {
      if (live.get(row) && has(open, segment, row)) {
        having.set(row);
      }
    }
    if (wanted) {
      live.and(having);
    } else {
      live.andNot(having);
    }
  }

  /** {@code seek} gives the first row from one on that may have the phrase in this field. */
  private record InField(int place, WordSequence sequence, IntUnaryOperator seek) {}

  private List<InField> open(OpenSegment segment) {
    var open = new ArrayList<InField>();
    for (Searched field : fields) {
      WordSequence sequence =
          byAnalyzer.computeIfAbsent(
              segment.analyzerOf(field.field()),
              name -> new WordSequence(phrase, Analysis.named(name)));
      TextMatcher rows = allWords.matcher(segment, List.of(field), context);
      if (sequence.isAllStopWords()) {
        open.add(new InField(field.place(), sequence, row -> row));
      } else if (rows != null) {
        open.add(new InField(field.place(), sequence, rows::seek));
      }
    }
    return open;
  }

  private static int nextCandidate(List<InField> open, int from) {
    int next = CandidateSource.END;
    for (InField field : open) {
      next = Math.min(next, field.seek.applyAsInt(from));
    }
    return next;
  }

  private boolean has(List<InField> open, OpenSegment segment, int row) {
    for (InField field : open) {
      if (field.seek.applyAsInt(row) == row
          && (field.sequence.isOneTerm()
              || isIn(segment.rows.fields(row).at(field.place), field.sequence))) {
        return true;
      }
    }
    return false;
  }

  private boolean isIn(@Nullable Object value, WordSequence sequence) {
    context.checkDeadline();
    return value instanceof List<?> items
        ? items.stream().anyMatch(item -> isIn(item, sequence))
        : value instanceof String text && sequence.isIn(text, context::checkDeadline);
  }
}
