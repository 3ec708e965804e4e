package dev.tidemark.engine.replay;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Edit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowJson;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.RowValues;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.engine.build.PatchSegments;
import dev.tidemark.engine.history.RowConditions;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.engine.merge.RowMerge;
import dev.tidemark.engine.values.DerivedRow;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Takes rows of one definition and passes them on in another, with their seal numbers and
 * revisions. A field that is gone is left out. A value of a field whose type has changed is read as
 * if it had been written to the new one, and if it cannot be, the job fails.
 *
 * <p>Rows are sorted for their new shards in runs, each of which makes segments of its own. All the
 * ids of a large shard would not fit the heap ({@code SmallHeapTest}).
 */
public final class RowConverter implements RowMerge.Sink {
  private static final long RUN_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** What a row that waits takes, beside its id and steps. */
  private static final int ROW_BYTES = 160;

  private record Taken(SealedRow row, long bytes) {}

  private final CollectionSpec to;
  private final boolean sameFields;
  private final RowParser oldParser;
  private final RowParser parser;

  /** The places, among the old fields, of those that stay. */
  private final BitSet kept = new BitSet();

  /** Those of them whose type changes. */
  private final BitSet retyped = new BitSet();

  /** The new places, by name. */
  private final Map<String, Integer> places = new HashMap<>();

  private final List<Taken> taken = new ArrayList<>();
  private final PatchSegments.Cutter cutter;
  private long takenBytes;

  public RowConverter(CollectionSpec from, CollectionSpec to, PatchSegments.Cutter cutter) {
    this.cutter = cutter;
    this.to = to;
    this.sameFields = from.fields().equals(to.fields());
    this.oldParser = new RowParser(from);
    this.parser = new RowParser(to);
    to.fields().forEach(field -> places.put(field.name(), places.size()));
    for (int place = 0; place < from.fields().size(); place++) {
      Field field = from.fields().get(place);
      kept.set(place, places.containsKey(field.name()));
      retyped.set(place, kept.get(place) && !to.fields().contains(field));
    }
  }

  /** A row's values stay in their object until its turn comes. */
  @Override
  public void accept(SealedRow row, long bytes) throws IOException {
    int shard = ShardHash.shard(row.id(), to.shards());
    taken.add(
        new Taken(
            new SealedRow(shard, row.id(), row.seal(), row.fields(), row.mark(), row.steps()),
            bytes));
    takenBytes += ROW_BYTES + row.id().length + row.steps().length;
    if (takenBytes >= RUN_BYTES) {
      finish();
    }
  }

  /** Builds the rows that wait. */
  public void finish() throws IOException {
    taken.sort(Comparator.comparing(Taken::row, SealedRow.ORDER));
    for (Taken each : taken) {
      cutter.accept(sameFields ? each.row() : converted(each.row()), each.bytes());
    }
    cutter.finish();
    taken.clear();
    takenBytes = 0;
  }

  private SealedRow converted(SealedRow row) throws MisfitException {
    try {
      if (row.mark().kind() == RowMark.Kind.STEPS) {
        return WriteStep.pack(
            row.shard(),
            row.id(),
            WriteStep.unpack(row.steps(), row.seal()).stream().map(this::converted).toList());
      }
      RowFields fields = row.fields() == null ? null : converted(row.fields());
      return new SealedRow(row.shard(), row.id(), row.seal(), fields, row.mark(), row.steps());
    } catch (TidemarkException e) {
      throw new MisfitException("row " + Checks.quote(row.idText()), e);
    }
  }

  private DerivedRow converted(RowFields old) {
    RowValues changed = parser.stored(RowJson.of(old, retyped));
    byte[] oldShape = old.shape();
    var shape = new byte[oldShape.length];
    var values = new Object[oldShape.length];
    int size = 0;
    for (byte each : oldShape) {
      int from = RowFields.placeOf(each);
      Field field = old.fields().get(from);
      Integer place = places.get(field.name());
      if (place == null) {
        continue;
      }
      Object value = changed.at(place);
      boolean same = value == null || (isString(field) && isString(to.fields().get(place)));
      boolean array = same ? (each & RowFields.ARRAY) != 0 : value instanceof List<?>;
      shape[size] = (byte) (array ? place | RowFields.ARRAY : place);
      values[size++] = same ? new DerivedRow.Unchanged(from) : Objects.requireNonNull(value);
    }
    return new DerivedRow(
        to.fields(), Arrays.copyOf(shape, size), Arrays.copyOf(values, size), old);
  }

  private static boolean isString(Field field) {
    return field.type() == FieldType.TEXT || field.type() == FieldType.KEYWORD;
  }

  /** A condition that would not mean the same is refused. */
  WriteStep converted(WriteStep step) {
    Row old = oldParser.storedLine(step.line());
    RowConditions.carried(step, old, oldParser.spec(), to);
    Edit edit = old.edit();
    var line =
        new Row(
            old.id(),
            old.delete(),
            old.delete() ? old.values() : parser.stored(RowJson.of(old.values(), kept)),
            new Edit(
                edit.patch(),
                edit.upsert(),
                edit.removed().stream().filter(places::containsKey).toList(),
                edit.revision(),
                edit.condition()));
    return step.as(step.seal(), line.line());
  }
}
