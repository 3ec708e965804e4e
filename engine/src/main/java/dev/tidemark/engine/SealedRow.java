package dev.tidemark.engine;

import dev.tidemark.api.Row;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.Segment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row or a delete as a segment holds it.
 *
 * @param id in UTF-8
 * @param seal the number of the seal that brought it, or {@link #UNNUMBERED}
 * @param json as {@link Row#json}, and empty for a delete
 * @param values as {@link Row#values}, in the order of the collection's fields, with null for none
 */
@SuppressWarnings("ArrayRecordComponent")
public record SealedRow(int shard, byte[] id, long seal, byte[] json, @Nullable Object[] values) {
  /** A seal's own rows are built before it has a number, and take {@link Segment#change}. */
  public static final long UNNUMBERED = 0;

  /** By shard, and then by the id's bytes. */
  public static final Comparator<SealedRow> ORDER =
      (a, b) -> a.shard != b.shard ? a.shard - b.shard : Arrays.compareUnsigned(a.id, b.id);

  private static final byte[] DELETE = {};

  public static SealedRow of(CollectionSpec spec, Row row, long seal) {
    byte[] id = row.id().getBytes(StandardCharsets.UTF_8);
    @Nullable Object[] values = new Object[spec.fields().size()];
    for (int place = 0; place < values.length; place++) {
      values[place] = row.values().get(spec.fields().get(place).name());
    }
    byte[] json = row.delete() ? DELETE : row.json().bytes();
    return new SealedRow(ShardHash.shard(id, spec.shards()), id, seal, json, values);
  }

  /** One field of each row, with null where it is missing. */
  static List<@Nullable Object> valuesOf(CollectionSpec spec, Field field, List<SealedRow> rows) {
    int place = spec.fields().indexOf(field);
    var values = new ArrayList<@Nullable Object>(rows.size());
    rows.forEach(row -> values.add(row.values[place]));
    return values;
  }

  public boolean isDelete() {
    return json.length == 0;
  }

  public String idText() {
    return new String(id, StandardCharsets.UTF_8);
  }
}
