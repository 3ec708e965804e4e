package dev.tidemark.node.relay;

import dev.tidemark.wire.Codec;
import io.netty.buffer.ByteBufUtil;

/**
 * The JSON that a search's client gets, and whose usage it is. Two entries may answer one search,
 * so it is counted by the node that has the client.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Found(long collectionId, byte[] json) {

  static final Codec<Found> CODEC =
      Codec.of(
          (found, out) -> out.writeLong(found.collectionId).writeBytes(found.json),
          in -> new Found(in.readLong(), ByteBufUtil.getBytes(in)));
}
