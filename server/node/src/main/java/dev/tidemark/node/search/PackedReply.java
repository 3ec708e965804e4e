package dev.tidemark.node.search;

import dev.tidemark.core.entry.Part;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.wire.Codec;
import java.util.ArrayList;
import java.util.List;

/** A {@link ShardServer.Reply} as it travels between nodes. */
record PackedReply(List<Packed> parts, int backlog) {
  record Packed(String node, SliceId views, long digest, List<byte[]> found) {}

  private static final Codec<PackedReply> PACKED = Codec.of(PackedReply.class);

  static final Codec<ShardServer.Reply> CODEC =
      Codec.of((reply, out) -> PACKED.write(of(reply), out), in -> PACKED.read(in).unpack());

  private static PackedReply of(ShardServer.Reply reply) {
    var parts = new ArrayList<Packed>(reply.parts().size());
    for (Part<ShardResult> part : reply.parts()) {
      parts.add(new Packed(part.node(), part.views(), part.digest(), part.found().toBytes()));
    }
    return new PackedReply(parts, reply.backlog());
  }

  private ShardServer.Reply unpack() {
    var found = new ArrayList<Part<ShardResult>>(parts.size());
    for (Packed part : parts) {
      found.add(new Part<>(part.node, part.views, part.digest, ShardResult.fromBytes(part.found)));
    }
    return new ShardServer.Reply(found, backlog);
  }
}
