package dev.tidemark.core.entry;

import dev.tidemark.model.Index;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.VersionDiff;
import java.util.List;

/**
 * A fingerprint of what each shard reads. An entry takes it from the version and a node from the
 * pieces that it opened, so a missing, extra or different object shows as a mismatch.
 */
public final class Digests {
  private final long[] byShard;

  public Digests(int shards, List<Piece> pieces) {
    this(new long[shards]);
    count(pieces, 1);
  }

  private Digests(long[] byShard) {
    this.byShard = byShard;
  }

  /** The digests of the version that {@code diff} leads to. */
  public Digests after(VersionDiff diff) {
    var later = new Digests(byShard.clone());
    later.count(diff.removed(), -1);
    later.count(diff.added(), 1);
    return later;
  }

  private void count(List<Piece> pieces, int sign) {
    for (Piece piece : pieces) {
      long hash = mix(piece.id(), piece.content().rows());
      for (Index index : piece.content().indexes()) {
        hash = mix(hash, index.object());
      }
      ShardSet readers = piece.shards();
      for (int shard = readers.first(); shard >= 0; shard = readers.next(shard + 1)) {
        byShard[shard] += sign * mix(hash, shard);
      }
    }
  }

  public long of(ShardSet shards) {
    long digest = 0;
    for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
      digest += byShard[shard];
    }
    return digest;
  }

  private static long mix(long hash, StoredObject object) {
    return mix(mix(mix(hash, object.file().hashCode()), object.offset()), object.crc32c());
  }

  private static long mix(long hash, long value) {
    long mixed = (hash * 31 + value + 1) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 29);
  }
}
