package dev.tidemark.engine;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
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
import org.jspecify.annotations.Nullable;

/**
 * Some shards' part of an answer, for {@link Query#merge}. It refers to no open object. Jackson
 * writes it as the bytes of {@link #toBytes}.
 *
 * @param explain what each shard read, if the search asked
 */
public record Partial(
    ShardSet shards, Census census, List<Matches> levels, List<ShardView> explain) {
  private static final byte FORMAT = 5;

  /**
   * A hit with its position in the {@link Ordering}.
   *
   * @param group its value of the search's {@code group_by} or {@linkplain Groups#keyOf its key},
   *     if there is one
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Ranked(byte[] position, Hit hit, byte @Nullable [] group) {
    public static final Comparator<Ranked> ORDER =
        (a, b) -> Arrays.compareUnsigned(a.position, b.position);

    public Ranked(byte[] position, Hit hit) {
      this(position, hit, null);
    }

    /** What it counts for against the limit on a page. */
    public int bytes() {
      return bytesOf(hit);
    }

    public static int bytesOf(Hit hit) {
      return hit.row().bytes().length
          + (hit.highlight() == null ? 0 : hit.highlight().bytes().length);
    }

    /** What it takes to rank and group it. */
    public int sortBytes() {
      return position.length + (group == null ? 0 : group.length);
    }
  }

  /** The part of a search that has one level and no stats. */
  public Partial(
      ShardSet shards,
      long total,
      List<Ranked> hits,
      List<FacetCounts> facets,
      List<ShardView> explain) {
    this(
        shards,
        Census.NONE,
        List.of(new Matches(Matches.ALL_WORDS, total, total, hits, facets, List.of(), null)),
        explain);
  }

  /** The same part, with {@code explain} naming the node that served it. */
  public Partial servedBy(String node) {
    List<ShardView> named =
        explain.stream().map(view -> new ShardView(view.shard(), node, view.segments())).toList();
    return new Partial(shards, census, levels, named);
  }

  /** Roughly what it takes of the heap. */
  public long heapBytes() {
    long bytes = 0;
    for (Matches level : levels) {
      bytes += level.heapBytes();
    }
    return bytes;
  }

  @JsonValue
  public byte[] toBytes() {
    var out = new ByteBuffersDataOutput();
    try {
      out.writeByte(FORMAT);
      census.write(out);
      for (long word : new long[] {shards.w0(), shards.w1(), shards.w2(), shards.w3()}) {
        out.writeZLong(word);
      }
      out.writeVInt(levels.size());
      for (Matches level : levels) {
        level.write(out);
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
    DataInput in = open(bytes);
    try {
      Census census = Census.read(in);
      var shards = new ShardSet(in.readZLong(), in.readZLong(), in.readZLong(), in.readZLong());
      var levels = new ArrayList<Matches>();
      for (int left = in.readVInt(); left > 0; left--) {
        levels.add(Matches.read(in));
      }
      var explain = new ArrayList<ShardView>();
      for (int left = in.readVInt(); left > 0; left--) {
        explain.add(Json.REPLIES.readValue(readBytes(in), ShardView.class));
      }
      return new Partial(shards, census, levels, explain);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads only the first few bytes, so an event loop may call it. */
  public static Census censusOf(byte[] bytes) {
    try {
      return Census.read(open(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static DataInput open(byte[] bytes) {
    var in = new ByteArrayDataInput(bytes);
    if (in.readByte() != FORMAT) {
      throw new IllegalArgumentException("a part of an answer has unknown format " + bytes[0]);
    }
    return in;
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

  static void writeOptional(DataOutput out, byte @Nullable [] bytes) throws IOException {
    out.writeByte((byte) (bytes == null ? 0 : 1));
    if (bytes != null) {
      writeBytes(out, bytes);
    }
  }

  static byte @Nullable [] readOptional(DataInput in) throws IOException {
    return in.readByte() == 0 ? null : readBytes(in);
  }
}
