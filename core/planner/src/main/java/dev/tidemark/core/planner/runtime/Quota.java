package dev.tidemark.core.planner.runtime;

import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.compaction.Compaction;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.core.planner.memory.RememberedDeletes;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one copy of a collection, with every saved seal, within its quota. Replaced and deleted
 * rows count until they are compacted away, so a refusal starts every compaction that frees any.
 */
public final class Quota {

  private static final int MAX_REFUSED = 16;

  /** A small write may be refused this part of the quota early. */
  private static final int SLIGHT_PARTS = 1_000;

  private final ReplicaSet collection;
  private final Footprint footprint;
  private final Compaction compaction;

  /** The charge of each write that was lately refused, by its key. */
  private final SequencedMap<String, Long> refused = new LinkedHashMap<>(0);

  Quota(ReplicaSet collection, Footprint footprint, Compaction compaction) {
    this.collection = collection;
    this.footprint = footprint;
    this.compaction = compaction;
  }

  /** Refuses a seal that would pass the quota. Deletes that free room are not to be asked about. */
  void admit(List<String> keys, List<Content> contents) {
    long bytes = charge(contents);
    if (keys.size() == 1 && excess(bytes) != null) {
      refused.putLast(keys.getFirst(), bytes);
      if (refused.size() > MAX_REFUSED) {
        refused.pollFirstEntry();
      }
    }
    require(bytes);
  }

  /** Whether so many more bytes stay within the quota. */
  boolean allows(LongSupplier more) {
    return collection.state().spec().quotaBytes() == null || excess(more.getAsLong()) == null;
  }

  /**
   * Whether a write may fit as a segment although it does not in a buffer, and the difference is
   * too much to refuse it by.
   *
   * @param lines its charge
   * @param added that, with the buffer if it is the first
   */
  boolean needsExactSize(LongSupplier lines, LongSupplier added) {
    Long quota = collection.state().spec().quotaBytes();
    return quota != null
        && !allows(added)
        && (lines.getAsLong() > quota / SLIGHT_PARTS || allows(lines));
  }

  /** Spares a write that was refused from being built again, until it fits. */
  void admitAgain(String key) {
    Long bytes = refused.get(key);
    if (bytes != null) {
      require(bytes);
      refused.remove(key);
    }
  }

  /** Refuses a publish or rollback that would pass the quota, unless it makes a copy no larger. */
  public void admitEdition(Waiting.Seal edition) {
    long growth = edition.chargeFor(collection.allShards()) - saved();
    String excess = growth > 0 ? excess(growth) : null;
    if (excess != null) {
      throw new TidemarkException(ErrorCode.OVER_QUOTA, excess + "; raise the quota");
    }
  }

  /** By how much these rows would pass the quota now, in words, or null if they would not. */
  @Nullable String excess(List<Content> contents) {
    return excess(charge(contents));
  }

  private @Nullable String excess(long more) {
    Long quota = collection.state().spec().quotaBytes();
    long total = quota == null ? 0 : saved() + more;
    return quota == null || total <= quota
        ? null
        : "these rows would bring %s to %d bytes, and its quota is %d"
                .formatted(collection.name(), total, quota)
            + remembered().map(it -> "; " + it.describe()).orElse("");
  }

  /** What cures a refusal. */
  String remedy() {
    return remembered().isPresent()
        ? "raise the quota, " + RememberedDeletes.ADVICE
        : "delete rows that exist, in batches of their own, or raise the quota";
  }

  private Optional<RememberedDeletes> remembered() {
    return Optional.ofNullable(collection.state().spec().quotaBytes())
        .flatMap(quota -> RememberedDeletes.inQuota(collection.replicas(), quota));
  }

  private void require(long more) {
    String excess = excess(more);
    if (excess != null) {
      compaction.overQuota();
      collection.wake();
      throw new TidemarkException(
          ErrorCode.OVER_QUOTA,
          excess
              + "; replaced and deleted rows are being compacted away. If this lasts, "
              + remedy());
    }
  }

  private long saved() {
    return footprint.saved(collection.allShards());
  }

  private static long charge(List<Content> contents) {
    return contents.stream().mapToLong(Content::charge).sum();
  }
}
