package dev.tidemark.core.catalog.history;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.model.CollectionSpec;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * A break in a catalog's history: a restore, a forgotten cell, or a group of coordinators that was
 * forced to go on without a disk. Numbers may have been given out that the catalog knows nothing
 * of, so all its counters resume at a {@link Restore#base}. A number thus says which history it is
 * from.
 */
public final class Breaks {
  /** The base of a day in 2001. No counter gets this far by counting. */
  private static final long LOWEST_BASE = Restore.base(1_000_000_000_000L);

  /** More numbers than hours of a cell's peak take, and a quarter of an hour of the clock's. */
  private static final long LEAP = 100_000_000;

  private Breaks() {}

  /**
   * Where numbers resume, given the highest that is known and the clock's {@code base}. A clock
   * that is behind says nothing of the numbers that were lost, so they are leapt over.
   */
  public static long above(long known, long base) {
    return base > known ? base : known + LEAP;
  }

  /**
   * What is logged first whenever a majority of the coordinators has restarted. Their directories
   * may be older copies, and nothing need show it. They must not give out the numbers of the
   * changes that they lack ({@code OldCopyTest}, {@code ForcedGroupTest}). Nearly always nothing
   * was lost, so unlike {@link #forced} this leaves versions, tokens, upload epochs, the store's
   * stamp and the sweep as they are.
   */
  public static RecordBatch skip(CatalogImage live, long unixTimeMs) {
    return new RecordBatch(
        live.position(), List.of(new CatalogRecord.NumbersSkipped(baseOfSkip(live, unixTimeMs))));
  }

  public static long baseOfSkip(CatalogImage live, long unixTimeMs) {
    return above(Restore.highest(live), Restore.base(unixTimeMs));
  }

  /**
   * A collection that is about to be created. Its name may have had changes that a break lost, and
   * a search for one must not be met just because the new numbers are higher. Nor may it get the id
   * of a lost collection, for which a worker may still build. See {@code BreaksTest}.
   */
  public static CollectionSpec inherited(Catalog catalog, CollectionSpec spec) {
    return catalog.floor() < LOWEST_BASE
        ? spec.withId(lowestId(catalog))
        : spec.withId(catalog.floor()).withLost(new CollectionSpec.Gap(0, catalog.floor()));
  }

  /**
   * The base of the last restore or forced start that a collection or draft has been through, or 0.
   * Those are known to be able to lose changes, and unlike a {@link #skip} they move the upload
   * epoch to their base.
   */
  public static long lastLoss(Catalog catalog, CollectionSpec spec) {
    return basesSince(spec).filter(base -> base <= catalog.uploadEpoch()).max().orElse(0);
  }

  /**
   * The base of the first break or skip that a draft has been through, or 0. It also has the gaps
   * that its collection had when it began. Its id does not tell those apart, since the restore of
   * one collection raises no id ({@code BegunBeforeABreakTest}).
   */
  static long first(CollectionState draft) {
    long inherited = draft.sinceFork().map(it -> it.start().spec().history()).orElse(0L);
    return basesSince(draft.spec()).filter(base -> base > inherited).min().orElse(0);
  }

  private static LongStream basesSince(CollectionSpec spec) {
    return spec.lost().stream()
        .mapToLong(CollectionSpec.Gap::through)
        .filter(base -> spec.id() < base && base >= LOWEST_BASE);
  }

  /** The id that the next collection gets, as {@link #inherited} has it. */
  public static long nextId(Catalog catalog) {
    return Math.max(catalog.lastCollectionId() + 1, lowestId(catalog));
  }

  /**
   * A name's ids rise from cell to cell, as its versions do. With its predecessor's id, a
   * collection would take a delete by filter whose matches were sought in that one ({@code
   * MovedNameTest}).
   */
  private static long lowestId(Catalog catalog) {
    return catalog.floor() >= LOWEST_BASE || catalog.directory().cells().isPresent()
        ? catalog.floor()
        : 0;
  }

  /**
   * What each planner of a catalog with a break records first, so that all members count one age.
   * The snapshots of release 0.2.0 do not say how many epochs a restore jumped over. A member that
   * loaded one took every deleted row's revision for ancient, and let a late write bring the row
   * back ({@code AgeTest}). If the planner's own age is of that kind it starts again from 0, which
   * only keeps revisions for longer.
   */
  public static Optional<CatalogRecord> age(Catalog catalog) {
    long epoch = catalog.uploadEpoch();
    long skipped = epoch - catalog.skippedEpochs() < LOWEST_BASE ? catalog.skippedEpochs() : epoch;
    return epoch < LOWEST_BASE
        ? Optional.empty()
        : Optional.of(new CatalogRecord.EpochsSkipped(skipped));
  }

  /**
   * The catalog of a group that was forced at {@code base}. It is restored from itself, with every
   * copy left where it is. Running nodes would otherwise ignore its terms as old, or take a version
   * that they hold for the new one of that number.
   */
  public static Catalog forced(CatalogImage live, long base) {
    long above = above(Restore.highest(live), base);
    var fork = new Provenance.Fork(live.position(), above, base, Restore.isNew(live));
    var catalog = new Catalog(Restore.again(live, above).with(live.provenance().forked(fork)));
    catalog.revisions().resume(live, above);
    catalog.directory().awaitOthers();
    catalog.directory().remain(CellDirectory.idOf(live));
    for (CollectionState state : live.collections()) {
      catalog.replay(new CatalogRecord.Placed(state.spec().name(), state.placement()));
    }
    return catalog;
  }
}
