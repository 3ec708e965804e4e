package dev.tidemark.engine.flat;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.RawJson;
import dev.tidemark.api.RowFields;
import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.analysis.Dictionary;
import dev.tidemark.engine.analysis.Highlights;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a hit's row, with the fields that were selected and the highlights that were asked for. */
final class HitWriter {
  /** A page of part numbers has a million different terms, and few of them come twice. */
  private static final int MOST_REMEMBERED = 8_192;

  private static final int TERM_BYTES = 96;

  private final SearchContext context;
  private final CollectionSpec spec;
  private final RowPrinter printer;
  private final @Nullable BitSet highlighted;

  /**
   * What the search looks for under one analyzer.
   *
   * @param cuts each has the two halves of a word
   * @param known whether each of the first terms that were seen is among {@code words}
   */
  private record Marks(List<Variants> words, List<Wanted> cuts, Map<String, Boolean> known) {}

  private final Map<String, Marks> byAnalyzer = new HashMap<>();

  HitWriter(SearchContext context) {
    this.context = context;
    spec = context.query.spec();
    printer = new RowPrinter(spec.fields(), places(context.query.request().select()));
    highlighted = places(context.query.request().highlight());
    if (highlighted != null && highlighted.isEmpty()) {
      SearchedFields.of(context.query).forEach(field -> highlighted.set(field.place()));
    }
  }

  /** To be called for some rows before any of them is read. */
  void prefetch(OpenSegment segment, int row, PagePrefetch page) {
    printer.prefetch(segment.rows, row, page);
  }

  Hit hit(String id, float score, OpenSegment segment, int row) {
    RowsObject rows = segment.rows;
    byte[] json = printer.print(rows, row);
    RawJson marked = highlighted == null ? null : highlight(segment, rows.fields(row), highlighted);
    return new Hit(id, score, new RawJson(json), marked);
  }

  private RawJson highlight(OpenSegment segment, RowFields row, BitSet places) {
    var marked = new LinkedHashMap<String, Object>();
    for (int place = places.nextSetBit(0); place >= 0; place = places.nextSetBit(place + 1)) {
      Field field = spec.fields().get(place);
      String analyzer = segment.analyzerOf(field);
      Object value = row.at(place);
      if (value instanceof List<?> texts) {
        marked.put(field.name(), texts.stream().map(t -> mark((String) t, analyzer)).toList());
      } else if (value instanceof String text) {
        marked.put(field.name(), mark(text, analyzer));
      }
    }
    return new RawJson(Json.write(marked));
  }

  private String mark(String text, String analyzer) {
    context.checkDeadline();
    Analysis analysis = Analysis.named(analyzer);
    Marks marks = byAnalyzer.computeIfAbsent(analyzer, this::marksOf);
    List<Variants> halves = halvesIn(text, analysis, marks.cuts);
    return Highlights.asHtml(
        text,
        analysis,
        term ->
            isMatch(term, analysis, marks)
                || (!halves.isEmpty() && anyIncludes(halves, formsOf(term, analysis))));
  }

  private Marks marksOf(String analyzer) {
    var marks = new Marks(new ArrayList<>(), new ArrayList<>(), new HashMap<>());
    for (Wanted wanted : context.words().wanted(analyzer)) {
      if (wanted.closeness() == Closeness.HALVES) {
        marks.cuts.add(wanted);
      } else if (wanted.sought().words() != 0) {
        marks.words.addAll(wanted.terms());
      }
    }
    return marks;
  }

  private boolean isMatch(String term, Analysis analysis, Marks marks) {
    Map<String, Boolean> known = marks.known;
    Boolean isMatch = known.get(term);
    if (isMatch == null) {
      isMatch = anyIncludes(marks.words, formsOf(term, analysis));
      if (known.size() < MOST_REMEMBERED) {
        context.heap.take(TERM_BYTES + 2L * term.length());
        known.put(term, isMatch);
      }
    }
    return isMatch;
  }

  /** A word is cut at every place, so one half alone means nothing: light is not in lightning. */
  private List<Variants> halvesIn(String text, Analysis analysis, List<Wanted> cuts) {
    if (cuts.isEmpty()) {
      return List.of();
    }
    Dictionary terms = sorted(analysis.tokens(text).stream().map(Analysis.Token::term), analysis);
    var found = new ArrayList<Variants>();
    for (Wanted cut : cuts) {
      context.checkDeadline();
      if (cut.terms().stream().allMatch(half -> half.includesAny(terms))) {
        found.addAll(cut.terms());
      }
    }
    return found;
  }

  private static Dictionary formsOf(String term, Analysis analysis) {
    return sorted(Stream.of(term), analysis);
  }

  /** Some terms and their stems. */
  private static Dictionary sorted(Stream<String> terms, Analysis analysis) {
    return Dictionary.of(
        terms
            .flatMap(term -> Stream.of(term, analysis.stem(term)))
            .distinct()
            .map(term -> term.getBytes(UTF_8))
            .sorted(Arrays::compareUnsigned)
            .toList());
  }

  private static boolean anyIncludes(List<Variants> all, Dictionary terms) {
    return all.stream().anyMatch(variants -> variants.includesAny(terms));
  }

  private @Nullable BitSet places(@Nullable List<String> names) {
    if (names == null) {
      return null;
    }
    var places = new BitSet();
    names.stream()
        .filter(name -> !name.equals("id"))
        .forEach(name -> places.set(RowsObject.placeOf(spec, name)));
    return places;
  }
}
