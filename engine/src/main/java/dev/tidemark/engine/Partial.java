package dev.tidemark.engine;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.RawJson;
import dev.tidemark.api.ShardView;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * Some shards' part of an answer, for {@link Query#merge}. It refers to no open object. Jackson
 * writes it as the bytes of {@link #toBytes}.
 *
 * @param hits the best of these shards, in order
 * @param explain what each shard read, if the search asked
 */
public record Partial(
    ShardSet shards,
    long total,
    List<Ranked> hits,
    List<FacetCounts> facets,
    List<ShardView> explain) {
  private static final byte FORMAT = 1;
  private static final int HIT_BYTES = 128;

  /** A hit with its position in the {@link Ordering}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Ranked(byte[] position, Hit hit) {
    public static final Comparator<Ranked> ORDER =
        (a, b) -> Arrays.compareUnsigned(a.position, b.position);
  }

  /** The same part, with {@code explain} naming the node that served it. */
  public Partial servedBy(String node) {
    List<ShardView> named =
        explain.stream().map(view -> new ShardView(view.shard(), node, view.segments())).toList();
    return new Partial(shards, total, hits, facets, named);
  }

  /** Roughly what it takes of the heap. */
  public long heapBytes() {
    long bytes = 0;
    for (Ranked ranked : hits) {
      bytes += HIT_BYTES + ranked.position.length + ranked.hit.row().bytes().length;
    }
    for (FacetCounts facet : facets) {
      bytes += facet.heapBytes();
    }
    return bytes;
  }

  @JsonValue
  public byte[] toBytes() {
    var out = new ByteBuffersDataOutput();
    try {
      out.writeByte(FORMAT);
      for (long word : new long[] {shards.w0(), shards.w1(), shards.w2(), shards.w3()}) {
        out.writeZLong(word);
      }
      out.writeVLong(total);
      out.writeVInt(hits.size());
      for (Ranked ranked : hits) {
        writeBytes(out, ranked.position);
        out.writeString(ranked.hit.id());
        out.writeInt(Float.floatToRawIntBits(ranked.hit.score()));
        writeBytes(out, ranked.hit.row().bytes());
      }
      out.writeVInt(facets.size());
      for (FacetCounts facet : facets) {
        facet.write(out);
      }
      out.writeVInt(explain.size());
      for (ShardView view : explain) {
        writeBytes(out, Json.write(view));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toArrayCopy();
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Partial fromBytes(byte[] bytes) {
    var in = new ByteArrayDataInput(bytes);
    if (in.readByte() != FORMAT) {
      throw new IllegalArgumentException("a part of an answer has unknown format " + bytes[0]);
    }
    try {
      var shards = new ShardSet(in.readZLong(), in.readZLong(), in.readZLong(), in.readZLong());
      long total = in.readVLong();
      var hits = new ArrayList<Ranked>();
      for (int left = in.readVInt(); left > 0; left--) {
        byte[] position = readBytes(in);
        var hit =
            new Hit(
                in.readString(), Float.intBitsToFloat(in.readInt()), new RawJson(readBytes(in)));
        hits.add(new Ranked(position, hit));
      }
      List<FacetCounts> facets = FacetCounts.forSearch(in.readVInt());
      for (FacetCounts facet : facets) {
        facet.read(in);
      }
      var explain = new ArrayList<ShardView>();
      for (int left = in.readVInt(); left > 0; left--) {
        explain.add(Json.REPLIES.readValue(readBytes(in), ShardView.class));
      }
      return new Partial(shards, total, hits, facets, explain);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void writeBytes(DataOutput out, byte[] bytes) throws IOException {
    out.writeVInt(bytes.length);
    out.writeBytes(bytes, bytes.length);
  }

  static byte[] readBytes(DataInput in) throws IOException {
    var bytes = new byte[in.readVInt()];
    in.readBytes(bytes, 0, bytes.length);
    return bytes;
  }
}
