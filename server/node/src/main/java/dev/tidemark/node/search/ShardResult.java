package dev.tidemark.node.search;

import dev.tidemark.engine.Census;
import dev.tidemark.engine.Partial;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a call's searches found in some shards, either as it is or packed for another node. A large
 * part takes many milliseconds to pack or unpack, so the event loops only ever copy its bytes.
 */
public final class ShardResult {
  private final @Nullable List<Partial> partials;
  private final @Nullable List<byte[]> packed;
  private final long heapBytes;

  private ShardResult(@Nullable List<Partial> partials, @Nullable List<byte[]> packed) {
    this.partials = partials;
    this.packed = packed;
    long bytes = 0;
    if (packed != null) {
      for (byte[] each : packed) {
        bytes += each.length;
      }
    } else {
      for (Partial each : Objects.requireNonNull(partials)) {
        bytes += each.heapBytes();
      }
    }
    heapBytes = bytes;
  }

  static ShardResult of(List<Partial> partials, boolean forPeer) {
    return forPeer ? packed(partials) : new ShardResult(partials, null);
  }

  private static ShardResult packed(List<Partial> partials) {
    return fromBytes(partials.stream().map(Partial::toBytes).toList());
  }

  static ShardResult fromBytes(List<byte[]> bytes) {
    return new ShardResult(null, bytes);
  }

  List<byte[]> toBytes() {
    return packed != null ? packed : packed(unpack()).toBytes();
  }

  /** One for each search. */
  List<Partial> unpack() {
    return partials != null
        ? partials
        : Objects.requireNonNull(packed).stream().map(Partial::fromBytes).toList();
  }

  /** One for each search, without unpacking the rest. */
  List<Census> censuses() {
    return partials != null
        ? partials.stream().map(Partial::census).toList()
        : Objects.requireNonNull(packed).stream().map(Partial::censusOf).toList();
  }

  long heapBytes() {
    return heapBytes;
  }
}
