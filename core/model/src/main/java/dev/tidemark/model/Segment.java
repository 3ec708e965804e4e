package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * Immutable rows that the catalog has taken in.
 *
 * @param id given by the catalog, and never given again within the collection
 * @param change the number of the change that added it. For a {@link Origin#SEAL} this is also the
 *     seal number of every row; the rows of any other segment carry their own. In an opaque
 *     collection it is the segment's place in its shard's order, which a compaction's outputs take
 *     from its inputs.
 */
public record Segment(long id, long change, Origin origin, Content content) {
  /** A gather takes any segment of up to this many rows. */
  public static final int TINY_ROWS = 512;

  /** The kind of change that made a segment. */
  public enum Origin {
    @JsonProperty("seal")
    SEAL,
    /** Waiting seals, folded into one. */
    @JsonProperty("fold")
    FOLD,
    /** Small segments of any shards, compacted into one that spans them. */
    @JsonProperty("gather")
    GATHER,
    @JsonProperty("compact")
    COMPACT,
    /** No change yet: it is a {@link TailCut}, which a worker has still to build. */
    @JsonProperty("lines")
    LINES
  }

  public Segment with(Index index) {
    return new Segment(id, change, origin, content.with(index));
  }
}
