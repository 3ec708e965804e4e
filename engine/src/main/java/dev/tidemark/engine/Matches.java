package dev.tidemark.engine;

import dev.tidemark.api.Hit;
import dev.tidemark.api.RawJson;
import dev.tidemark.engine.Partial.Ranked;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;

/**
 * The rows of some shards that match at one <em>level</em>. A {@code query} has many levels, each
 * looser than the last, and no row is in two. Any other search has only the first.
 *
 * @param passed how many of its rows pass the filters and ids
 * @param total how many this adds to the answer's total. The facets and ranges are of those rows.
 * @param hits the best, in order
 * @param ranges one for each of {@link Query#stats}
 * @param groups those of the rows in the total, if the search has {@code group_by}
 */
public record Matches(
    int level,
    long passed,
    long total,
    List<Ranked> hits,
    List<FacetCounts> facets,
    List<Range> ranges,
    @Nullable Groups groups) {
  /** The rows of {@code promote}, which always count, and in no other level's total. */
  public static final int PROMOTED = -2;

  /** A hybrid search's near rows, which always count, and in no later level's total. */
  public static final int NEAREST = -1;

  public static final int ALL_WORDS = 0;
  public static final int WITH_TYPOS = 1;

  /**
   * The rows that lack words and are in the first tiers all the same. From here on the levels come
   * in pairs, without typos and with them, and each pair ends a tier.
   */
  public static final int NEARLY_ALL = 2;

  /** {@link CountedLoosening} goes on to the next level if it finds fewer rows than this. */
  public static final int ENOUGH_ROWS = 10;

  /**
   * A near row that lacks a hybrid search's words, and is not among the {@link #NEAREST}, is of the
   * first level. Until it is fused, it scores this plus its cosine, and so follows all the others.
   */
  public static final float NEAR_ONLY_SCORE = -3;

  private static final int HIT_BYTES = 128;

  long heapBytes() {
    long bytes = groups == null ? 0 : groups.heapBytes();
    for (Ranked ranked : hits) {
      bytes += HIT_BYTES + ranked.sortBytes() + ranked.bytes();
    }
    for (FacetCounts facet : facets) {
      bytes += facet.heapBytes();
    }
    return bytes;
  }

  void write(DataOutput out) throws IOException {
    out.writeZInt(level);
    out.writeVLong(passed);
    out.writeVLong(total);
    out.writeVInt(hits.size());
    for (Ranked ranked : hits) {
      Hit hit = ranked.hit();
      Partial.writeBytes(out, ranked.position());
      out.writeString(hit.id());
      out.writeInt(Float.floatToRawIntBits(hit.score()));
      Partial.writeBytes(out, hit.row().bytes());
      Partial.writeOptional(out, hit.highlight() == null ? null : hit.highlight().bytes());
      Partial.writeOptional(out, ranked.group());
    }
    out.writeVInt(facets.size());
    for (FacetCounts facet : facets) {
      facet.write(out);
    }
    out.writeVInt(ranges.size());
    for (Range range : ranges) {
      Partial.writeOptional(out, range.min());
      Partial.writeOptional(out, range.max());
    }
    out.writeByte((byte) (groups == null ? 0 : 1));
    if (groups != null) {
      groups.write(out);
    }
  }

  static Matches read(DataInput in) throws IOException {
    int level = in.readZInt();
    long passed = in.readVLong();
    long total = in.readVLong();
    var hits = new ArrayList<Ranked>();
    for (int left = in.readVInt(); left > 0; left--) {
      byte[] position = Partial.readBytes(in);
      String id = in.readString();
      float score = Float.intBitsToFloat(in.readInt());
      var row = new RawJson(Partial.readBytes(in));
      byte[] marked = Partial.readOptional(in);
      var hit = new Hit(id, score, row, marked == null ? null : new RawJson(marked));
      hits.add(new Ranked(position, hit, Partial.readOptional(in)));
    }
    List<FacetCounts> facets = FacetCounts.forSearch(in.readVInt());
    for (FacetCounts facet : facets) {
      facet.read(in);
    }
    var ranges = new ArrayList<Range>();
    for (int left = in.readVInt(); left > 0; left--) {
      ranges.add(new Range(Partial.readOptional(in), Partial.readOptional(in)));
    }
    Groups groups = in.readByte() == 0 ? null : Groups.read(in);
    return new Matches(level, passed, total, hits, facets, ranges, groups);
  }
}
