package dev.tidemark.engine.flat;

import dev.tidemark.engine.flat.KeywordWords.Run;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The rows of a segment that have one wanted thing in one keyword, gathered run by run. */
final class KeywordMatches {
  private record Value(ColumnPart part, int ordinal) {}

  private final Wanted wanted;
  private final FieldPostings.Scratch scratch;

  /** Where only one value matches, its rows need no set. */
  private final Map<Closeness, Value> first = new EnumMap<>(Closeness.class);

  private final Map<Closeness, KeywordPostings> joined = new EnumMap<>(Closeness.class);
  private @Nullable RowSet completed;
  private long chargedBytes;

  KeywordMatches(Wanted wanted, FieldPostings.Scratch scratch) {
    this.wanted = wanted;
    this.scratch = scratch;
  }

  void add(Run run) {
    scratch.context.checkDeadline();
    TextIndex index = run.index();
    if (wanted.sought().synonym()) {
      FieldPostings.withAll(wanted.terms(), index)
          .ifPresent(values -> add(wanted.closeness(), run, values.get()));
    } else {
      Variants word = wanted.terms().getFirst();
      word.find(index, (closeness, place) -> add(closeness, run, index.rowsAt(place)));
      if (word.completions != null) {
        addCompletions(word.completions, run);
      }
    }
    long bytes = 0;
    for (KeywordPostings rows : joined.values()) {
      bytes += rows.heapBytes();
    }
    scratch.context.heap.take(bytes - chargedBytes);
    chargedBytes = bytes;
  }

  private void add(Closeness closeness, Run run, TextMatcher values) {
    values.forEach(value -> add(closeness, new Value(run.part(), run.first() + value)));
  }

  private void add(Closeness closeness, Value value) {
    Value earlier = first.putIfAbsent(closeness, value);
    if (earlier != null) {
      joined
          .computeIfAbsent(closeness, _ -> new KeywordPostings(earlier.part, earlier.ordinal))
          .addValue(value.part, value.ordinal);
    }
  }

  private void addCompletions(Completions completions, Run run) {
    RowSet values = scratch.values.reset(run.index().rows());
    run.index().findAll(completions, scratch.prefetch, at -> run.index().markRowsAt(at, values));
    for (int value = values.next(0); value != CandidateSource.END; value = values.next(value + 1)) {
      completed = completed != null ? completed : scratch.emptySet(run.part().segmentRows());
      completed.addAll(run.part().rowsOf(run.first() + value), scratch.block);
    }
  }

  /** Gives its lists, once it has had all the runs. */
  void forEach(LengthNorms norms, BiConsumer<Closeness, PostingList> found) {
    first.forEach(
        (closeness, value) -> {
          PostingList rows = joined.get(closeness);
          found.accept(closeness, rows != null ? rows : rowsOf(value));
        });
    if (completed != null) {
      found.accept(Closeness.COMPLETION, new MarkedPostings(completed, null, norms));
    }
  }

  private PostingList rowsOf(Value value) {
    Column column = value.part.column();
    return new StreamedPostings(
        column.start(value.ordinal + 1) - column.start(value.ordinal),
        scratch.block,
        () -> CandidateSource.scoredAlike(value.part.rowsOf(value.ordinal)));
  }
}
