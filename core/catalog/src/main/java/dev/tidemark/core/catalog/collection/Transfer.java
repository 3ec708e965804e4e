package dev.tidemark.core.catalog.collection;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.Objects;

/**
 * Marks a waiting seal whose segments come from another line of versions.
 *
 * @param spec the definition that they were built for
 * @param shards for each segment, the shards for which its rows count
 * @param placedShards how many shards the placement had when it was saved
 * @param after of the seals that were carried over to a draft: the collection's last seal before
 *     the writes that they carry
 * @param withdrawable of an edition, as in {@link Withdrawal#keptByCutOf}
 */
public record Transfer(
    Kind kind,
    CollectionSpec spec,
    List<ShardSet> shards,
    int placedShards,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long after,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> withdrawable) {
  public Transfer {
    withdrawable = Objects.requireNonNullElse(withdrawable, List.of()); // Formats 1 to 4 have none.
  }

  Transfer keeping(List<Long> seals) {
    List<Long> others = withdrawable.stream().filter(it -> !seals.contains(it)).toList();
    return new Transfer(kind, spec, shards, placedShards, after, others);
  }

  /** What is to become of the segments. */
  public enum Kind {
    /** They replace all earlier rows, and their definition becomes the collection's. */
    EDITION,
    /** They are all the rows of one shard, to be rewritten for a draft's definition. */
    COPY,
    /**
     * They are writes to be rewritten line for line for a draft's definition. Its own small writes
     * wait as such.
     */
    FOLLOWED,
    /** They are writes of which a draft is to get the lines that took effect in its collection. */
    CARRIED,
    /** They are one delete by filter, which is to run again on a draft's rows. */
    REFILTERED,
    /** They are all a collection's rows, of which a draft is to get the revisions. */
    TOMBSTONES,
    /**
     * They are deletes by filter and the writes between them, to be played in order on a draft's
     * rows: each write by its outcome, and each filter anew.
     */
    REPLAYED
  }
}
