package dev.tidemark.engine;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.history.WriteStep;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A row or a delete as a segment holds it.
 *
 * @param id in UTF-8
 * @param seal the number of the seal that brought it, or {@link #UNNUMBERED}
 * @param fields null unless it is a row. Those of a stored row are read when they are asked for.
 * @param mark {@link RowMark#PLAIN} unless the engine {@link Engine#takesEdits takes edits}
 * @param steps empty unless the mark's kind is {@link RowMark.Kind#STEPS}
 */
@SuppressWarnings("ArrayRecordComponent")
public record SealedRow(
    int shard, byte[] id, long seal, @Nullable RowFields fields, RowMark mark, byte[] steps) {
  /** A seal's own rows are built before it has a number, and take {@link Segment#change}. */
  public static final long UNNUMBERED = 0;

  /** By shard, and then by the id's bytes. */
  public static final Comparator<SealedRow> ORDER =
      (a, b) -> a.shard != b.shard ? a.shard - b.shard : Arrays.compareUnsigned(a.id, b.id);

  public static final byte[] NOTHING = {};

  /** Whether it has nothing to search. */
  public boolean isDelete() {
    return fields == null;
  }

  /** Whether 0.4.0 would take it for something else. */
  public boolean isNewInFormat5() {
    return mark.kind() == RowMark.Kind.REWRITTEN
        || mark.isExpiring()
        || (steps.length > 0
            && WriteStep.unpack(steps, seal).stream()
                .anyMatch(
                    step ->
                        step.asWritten()
                            || step.mark().isExpiring()
                            || step.bound().compareTo(WriteStep.Bound.SHORTEST) >= 0));
  }

  /** Whether 0.6.0 would take it for something else. */
  public boolean isNewInFormat8() {
    return steps.length > 0
        && WriteStep.unpack(steps, seal).stream().anyMatch(WriteStep::leavesRevision);
  }

  /** As {@link RowFields#json}, and empty for a delete. */
  public byte[] json() {
    return fields == null ? NOTHING : fields.json();
  }

  public @Nullable Object value(int place) {
    return fields == null ? null : fields.at(place);
  }

  /** In the order of the collection's fields, with null for none. A delete has no places. */
  public @Nullable Object[] values() {
    @Nullable Object[] values = new Object[fields == null ? 0 : fields.fields().size()];
    for (int place = 0; place < values.length; place++) {
      values[place] = value(place);
    }
    return values;
  }

  public String idText() {
    return new String(id, StandardCharsets.UTF_8);
  }
}
