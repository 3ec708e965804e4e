package dev.tidemark.engine;

import dev.tidemark.api.Row;
import dev.tidemark.model.Segment;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;

/**
 * A row or a delete as a segment holds it.
 *
 * @param id in UTF-8
 * @param seal the number of the seal that brought it, or {@link #UNNUMBERED}
 */
@SuppressWarnings("ArrayRecordComponent")
public record SealedRow(int shard, byte[] id, long seal, Row row) {
  /** A seal's own rows are built before it has a number, and take {@link Segment#change}. */
  public static final long UNNUMBERED = 0;

  /** By shard, and then by the id's bytes. */
  public static final Comparator<SealedRow> ORDER =
      (a, b) -> a.shard != b.shard ? a.shard - b.shard : Arrays.compareUnsigned(a.id, b.id);

  public static SealedRow of(Row row, long seal, int shards) {
    byte[] id = row.id().getBytes(StandardCharsets.UTF_8);
    return new SealedRow(ShardHash.shard(id, shards), id, seal, row);
  }
}
