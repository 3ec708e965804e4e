package dev.tidemark.node.load;

import dev.tidemark.core.keeper.Directory;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.Interruptible;
import dev.tidemark.store.Source;
import dev.tidemark.store.cache.Peers;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Finds another node that has one object, and reads it from that node's {@link ObjectServer}. */
public final class PeerNodes implements Peers {
  /** How many of a collection's nodes are asked at a time. The first to say yes is read from. */
  private static final int ASKED = 8;

  private static final long ASK_MS = 500;
  private static final long READ_MS = 5_000;

  /** Each has one chunk on its way, so a load takes 1 MiB of either node's buffers. */
  private static final int STREAMS = 4;

  private final Wire wire;
  private final Directory directory;
  private final String collection;
  private final StoredObject object;
  private final Set<String> given = ConcurrentHashMap.newKeySet();

  public PeerNodes(Wire wire, Directory directory, String collection, StoredObject object) {
    this.wire = wire;
    this.directory = directory;
    this.collection = collection;
    this.object = object;
  }

  @Override
  public CompletableFuture<Optional<Source>> next() {
    var others = new ArrayList<>(directory.holders(collection));
    others.removeIf(id -> id.equals(wire.id()) || given.contains(id));
    Collections.shuffle(others);
    var first = new CompletableFuture<Optional<NodeInfo>>();
    var answers = new ArrayList<CompletableFuture<?>>();
    for (String id : others.subList(0, Math.min(ASKED, others.size()))) {
      NodeInfo node = directory.node(id);
      if (node != null) {
        answers.add(call(node, 0, 1, ASK_MS).thenRun(() -> first.complete(Optional.of(node))));
      }
    }
    var _ =
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> first.complete(Optional.empty()));
    return first.thenApply(
        found -> {
          found.ifPresent(node -> given.add(node.id()));
          return found.map(Peer::new);
        });
  }

  private CompletableFuture<byte[]> call(NodeInfo node, long offset, int length, long timeoutMs) {
    return wire.bulkConnection(node.address())
        .call(ObjectServer.READ, new ObjectServer.Chunk(object, offset, length), timeoutMs);
  }

  private final class Peer implements Source {
    private final NodeInfo node;

    Peer(NodeInfo node) {
      this.node = node;
    }

    @Override
    public InputStream open(long offset, long length) {
      return Channels.newInputStream(new Chunks(node, offset, offset + length));
    }

    @Override
    public int streams() {
      return STREAMS;
    }

    @Override
    public String toString() {
      return "node " + node.id();
    }
  }

  /** A range, asked for a chunk at a time. */
  private final class Chunks implements ReadableByteChannel {
    private final NodeInfo node;
    private final long end;
    private long next;
    private ByteBuffer chunk = ByteBuffer.allocate(0);

    Chunks(NodeInfo node, long start, long end) {
      this.node = node;
      this.next = start;
      this.end = end;
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
      if (!chunk.hasRemaining() && next < end) {
        int length = (int) Math.min(ObjectServer.MAX_CHUNK_BYTES, end - next);
        try {
          chunk = ByteBuffer.wrap(Interruptible.await(call(node, next, length, READ_MS)));
        } catch (TidemarkException e) {
          throw new IOException(e.getMessage(), e);
        }
        next += chunk.remaining();
      }
      int length = Math.min(chunk.remaining(), target.remaining());
      target.put(chunk.slice(chunk.position(), length));
      chunk.position(chunk.position() + length);
      return length == 0 ? -1 : length;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}
