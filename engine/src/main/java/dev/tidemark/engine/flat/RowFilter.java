package dev.tidemark.engine.flat;

import dev.tidemark.api.Filter;
import dev.tidemark.model.CollectionSpec;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.lucene.util.FixedBitSet;

/** A filter of any shape, ready to be bound to each segment. */
sealed interface RowFilter extends Restriction {
  static RowFilter of(Filter filter, CollectionSpec spec) {
    if (filter.field() != null) {
      return new OnField(RowsObject.placeOf(spec, filter.field()), new Condition(filter));
    }
    if (filter.not() != null) {
      return new Not(of(filter.not(), spec));
    }
    if (filter.all() != null) {
      return new All(filter.all().stream().map(part -> of(part, spec)).toList());
    }
    // A row passes any of them unless it fails them all.
    return new Not(
        new All(
            Objects.requireNonNull(filter.any()).stream()
                .<RowFilter>map(part -> new Not(of(part, spec)))
                .toList()));
  }

  static RowFilter allOf(List<Filter> filters, CollectionSpec spec) {
    return of(filters.size() == 1 ? filters.getFirst() : Filter.allOf(filters), spec);
  }

  @Override
  default void narrow(OpenSegment segment, FixedBitSet live) {
    live.and(mask(segment.rows));
  }

  /** A new mask of all the segment's rows that pass, live or not. */
  FixedBitSet mask(RowsObject rows);

  record OnField(int place, Condition condition) implements RowFilter {
    ColumnFilter filter(RowsObject rows) {
      return ColumnFilter.of(condition, rows.reader(place));
    }

    @Override
    public Consumer<Block> in(OpenSegment segment) {
      return filter(segment.rows)::apply;
    }

    @Override
    public FixedBitSet mask(RowsObject rows) {
      return filter(rows).mask();
    }
  }

  record All(List<RowFilter> parts) implements RowFilter {
    @Override
    public Consumer<Block> in(OpenSegment segment) {
      List<Consumer<Block>> tests = parts.stream().map(part -> part.in(segment)).toList();
      return block -> tests.forEach(test -> test.accept(block));
    }

    @Override
    public FixedBitSet mask(RowsObject rows) {
      var mask = new FixedBitSet(rows.size());
      mask.set(0, rows.size());
      parts.forEach(part -> mask.and(part.mask(rows)));
      return mask;
    }
  }

  /** {@code passed} is scratch space, so one search must not share this with another. */
  record Not(RowFilter part, Block passed) implements RowFilter {
    Not(RowFilter part) {
      this(part, new Block());
    }

    @Override
    public FixedBitSet mask(RowsObject rows) {
      FixedBitSet mask = part.mask(rows);
      mask.flip(0, rows.size());
      return mask;
    }

    @Override
    public Consumer<Block> in(OpenSegment segment) {
      Consumer<Block> test = part.in(segment);
      return block -> {
        System.arraycopy(block.rows, 0, passed.rows, 0, block.size);
        passed.size = block.size;
        test.accept(passed);
        int kept = 0;
        if (passed.size < block.size) {
          passed.rows[passed.size] = CandidateSource.END;
          // Whether a row passed is hard to predict, so nothing branches on it.
          for (int i = 0; i < block.size; i++) {
            int failed = (block.rows[i] - passed.rows[i - kept]) >>> 31;
            block.move(i, kept);
            kept += failed;
          }
        }
        block.size = kept;
      };
    }
  }
}
