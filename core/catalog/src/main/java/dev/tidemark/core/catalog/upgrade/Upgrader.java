package dev.tidemark.core.catalog.upgrade;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.calls.NameGuards;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Counters;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.model.FeatureLevels;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Opens what an earlier release stored. Its log is replayed with the meaning that it had then
 * ({@link OldReplay}), and a leader then logs the records that bring the outcome under today's
 * rules ({@link OldCollections}). So the planner and the rest of the catalog know only those.
 */
public final class Upgrader {
  private Upgrader() {}

  /** As {@link Catalog#apply(RecordBatch)}, for a batch that was logged in {@code format}. */
  public static boolean apply(Catalog catalog, RecordBatch batch, int format) {
    return format == Catalog.FORMAT
        ? catalog.apply(batch)
        : catalog.apply(batch, new OldReplay(catalog, format)::replay);
  }

  /** As {@link Breaks#forced}. Up to format 3 a break left no fork, and kept no revisions. */
  public static Catalog forced(CatalogImage live, long base, int format) {
    if (format > 3) {
      return Breaks.forced(live, base);
    }
    var catalog = new Catalog(Restore.again(live, base));
    for (CollectionState state : live.collections()) {
      catalog.replay(new CatalogRecord.Placed(state.spec().name(), state.placement()));
    }
    return catalog;
  }

  /**
   * What a leader logs before it plans, or nothing if the catalog has nothing old. It needs only
   * feature level 2, so 0.6.0 replays it alike. Log it in a format below today's.
   */
  public static Optional<RecordBatch> conversion(Catalog catalog) {
    var records = new ArrayList<CatalogRecord>();
    if (catalog.hasHadCollections()
        || catalog.receipts().size() > 0
        || catalog.directory().names() > 0) {
      records.addAll(leavingFirstLevel(catalog));
    }
    for (CollectionState state : catalog.collections()) {
      records.addAll(new OldCollections(catalog).convert(state));
    }
    return records.isEmpty()
        ? Optional.empty()
        : Optional.of(new RecordBatch(catalog.position(), records));
  }

  /** Whether it has small writes of an earlier release, which no planner may see at this level. */
  public static boolean hasOldTails(Catalog catalog) {
    return catalog.level() < FeatureLevels.THIRD && catalog.tails() > 0;
  }

  /**
   * What a leader logs after the {@link #conversion}, once no process of an earlier release runs.
   * Old tails stay as they are, but only level 3 has the messages and records that serve them. So
   * this ends the way back.
   */
  public static Optional<RecordBatch> takingTails(Catalog catalog) {
    List<CatalogRecord> records = List.of(new CatalogRecord.LevelRaised(FeatureLevels.THIRD));
    return hasOldTails(catalog)
        ? Optional.of(new RecordBatch(catalog.position(), records))
        : Optional.empty();
  }

  /**
   * The same catalog at feature level 2 or above, for a break that must come before the {@link
   * #conversion}. At level 1 a break leaves an own engine's segments their ids, and a pipeline
   * could then repeat a delete that the break has undone ({@code UpgraderTest}).
   */
  public static CatalogImage aboveFirstLevel(CatalogImage image) {
    var catalog = new Catalog(image);
    leavingFirstLevel(catalog).forEach(catalog::replay);
    return catalog.image();
  }

  /** Receipts of that level do not say which name they guard, so no name moves while they last. */
  private static List<CatalogRecord> leavingFirstLevel(Catalog catalog) {
    return catalog.level() > FeatureLevels.FIRST
        ? List.of()
        : List.of(NameGuards.UNTRACED, new CatalogRecord.LevelRaised(FeatureLevels.SECOND));
  }

  /** What members compared at feature level 1, in place of a digest of the whole catalog. */
  public static long summaryAtFirstLevel(Catalog catalog) {
    long summary = checksum(catalog.position(), catalog.term());
    for (CollectionState state : catalog.collections()) {
      Counters counters = state.counters();
      summary += checksum(state.spec().id(), counters.version(), counters.change());
    }
    return summary;
  }

  private static long checksum(long... numbers) {
    var bytes = ByteBuffer.allocate(numbers.length * Long.BYTES);
    bytes.asLongBuffer().put(numbers);
    var checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }
}
