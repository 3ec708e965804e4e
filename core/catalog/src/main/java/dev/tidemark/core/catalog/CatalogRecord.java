package dev.tidemark.core.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.core.catalog.collection.BackupMark;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.OpaqueCompaction;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.protocol.AgedReceipt;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.SearchUsage;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import dev.tidemark.model.NumberedKey;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TailEntry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One decision of the planner, which has already checked that it is valid. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface CatalogRecord {
  /** A planner has started, and its term is one above the last. */
  record TermStarted() implements CatalogRecord {}

  /**
   * Each collection leaves out one version number, which a node may have heard from an earlier
   * term.
   */
  record VersionsSkipped() implements CatalogRecord {}

  /** All numbers that are given out from now on are above {@code base}. See {@code Breaks.skip}. */
  record NumbersSkipped(long base) implements CatalogRecord {}

  /** Begins an upload epoch, and so ends the oldest one that could still be committed. */
  record EpochStarted() implements CatalogRecord {}

  /** The present upload epoch began at this time of day. See {@link EpochDates}. */
  record EpochDated(long timeMs) implements CatalogRecord {}

  /** Says how many of the upload epochs so far were jumped over. See {@code Breaks.age}. */
  record EpochsSkipped(long total) implements CatalogRecord {}

  record NodeSet(Registration registration) implements CatalogRecord {}

  record NodeForgotten(String node) implements CatalogRecord {}

  /** A node's report for the {@link UsageTotals}. */
  record Searched(String node, long number, List<SearchUsage> used) implements CatalogRecord {}

  /** The catalog gives the collection its id. */
  record Created(CollectionSpec spec) implements CatalogRecord {}

  /** Takes or renews the {@link RestoreLease} on a collection id. */
  record RestoreLeased(long id) implements CatalogRecord {}

  /** Adds a collection with all its rows, under an id whose lease is held. */
  record CollectionRestored(CollectionState state) implements CatalogRecord {}

  /** Has the numbers of collections that are created from now on start above this one. */
  record FloorRaised(long floor) implements CatalogRecord {}

  /** An upgrade is finalized. No release that lacks this feature level may read on. */
  record LevelRaised(int level) implements CatalogRecord {}

  /** From now on, only a store with this mark is the cluster's. */
  record StoreMarked(long store) implements CatalogRecord {}

  /** Copies of the store that were taken before now no longer pass for it. */
  record StoreStamped(long stamp) implements CatalogRecord {}

  /**
   * A call has been carried out. It gets a receipt, and its subjects a new revision.
   *
   * @param family the {@link Receipts#family} of the collection that it is about, or 0
   */
  record Called(
      long key,
      List<String> subjects,
      long change,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long family)
      implements CatalogRecord {
    /** Of no call. It only makes a token that is later than all that came before. */
    public static final Called NEXT_REVISION = new Called(0, List.of(), 0, 0);

    /** The receipt of a call that saved a change. */
    public Called saving(long number) {
      return new Called(key, subjects, number, family);
    }
  }

  /** Gives a collection that is being restored some of its {@link InheritedKeys}. */
  record KeysInherited(long id, long formerId, List<AgedReceipt> receipts)
      implements CatalogRecord {}

  /** Takes over {@code NameGuards} from another cell. */
  record ReceiptsAdopted(List<AgedReceipt> receipts) implements CatalogRecord {}

  /** Makes a draft of the collection that its name says. The catalog gives it its id. */
  record Drafted(CollectionSpec spec, boolean fromCurrent, boolean follows)
      implements CatalogRecord {}

  /**
   * Makes the draft that loads a checkpoint for a rollback.
   *
   * @param whole false to leave out the segments that the collection's current has
   * @param withStranded for the upgrader alone
   */
  record Staged(
      String name,
      String checkpoint,
      boolean whole,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean withStranded)
      implements CatalogRecord {}

  /** A change of the {@link CellDirectory}. */
  sealed interface OfCells extends CatalogRecord {}

  record CellsSet(Cells cells) implements OfCells {}

  /** Makes a cell the home of these names. */
  record Bound(String cell, List<String> names) implements OfCells {}

  /** Frees the names of a cell that is gone for good. */
  record Unbound(String cell) implements OfCells {}

  /** A record about a collection that exists. */
  sealed interface OfCollection extends CatalogRecord {
    String collection();
  }

  /**
   * Ends a collection or a draft.
   *
   * @param keptUntil of the {@link DroppedCollection} that it leaves, or 0 for none, as always
   *     below feature level 3
   */
  record Dropped(String collection, long keptUntil) implements OfCollection {
    public Dropped(String collection) {
      this(collection, 0);
    }
  }

  /** Ends a {@link DroppedCollection}. */
  record DroppedDiscarded(String name, long id) implements CatalogRecord {}

  record Redefined(String collection, CollectionSpec spec) implements OfCollection {}

  record Placed(String collection, Placement placement) implements OfCollection {}

  /**
   * Saves a change under the next number.
   *
   * @param keys each gets a receipt with {@code digest}
   * @param writes each gets a receipt with its own
   * @param sources the positions that its writes reach
   * @param external whether it is a compaction by a user's pipeline
   * @param written what it adds to the collection's usage. It is null below feature level 2.
   */
  record Saved(
      String collection,
      Change change,
      List<Long> keys,
      long digest,
      List<Write> writes,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> sources,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean external,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Written written)
      implements OfCollection {
    public Saved(
        String collection,
        Change change,
        List<Long> keys,
        long digest,
        List<Write> writes,
        Map<String, Long> sources,
        @Nullable Boolean external) {
      this(collection, change, keys, digest, writes, sources, external, null);
    }

    public Saved(
        String collection, Change change, List<Long> keys, long digest, List<Write> writes) {
      this(collection, change, keys, digest, writes, Map.of(), null);
    }

    public Saved {
      sources = Objects.requireNonNullElse(sources, Map.of());
      writes = Objects.requireNonNullElse(writes, List.of()); // Format 1 has none.
    }

    public Saved with(Change other) {
      return new Saved(collection, other, keys, digest, writes, sources, external, written);
    }

    public Saved countingAs(Written usage) {
      return new Saved(collection, change, keys, digest, writes, sources, external, usage);
    }
  }

  /** A record about a collection's {@link Tail} alone. */
  sealed interface OfTail extends OfCollection {}

  /**
   * Saves a small write under the next number: as a {@link TailEntry}. Releases up to 0.6.0 also
   * logged it for a draft, as a waiting seal of lines.
   *
   * @param patchCharge as in {@link TailEntry}
   */
  record Appended(
      String collection,
      List<ShardLines> lines,
      long patchCharge,
      Write write,
      Map<String, Long> sources)
      implements OfTail {}

  /**
   * Takes a {@link Tail} back to the length and version that are in service, and keeps it there.
   */
  record CeilingSet(String collection, long length, long version) implements OfCollection {}

  /** Has a {@link Tail}'s entries released again. */
  record CeilingLifted(String collection) implements OfCollection {}

  /** Releases up to 0.6.0 logged each length. Only the upgrader reads it. */
  record TailPromoted(
      String collection,
      long length,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Copy> leaders)
      implements OfTail {}

  /** What a node of 0.6.0 took for a tail. Only the upgrader reads it. */
  record TailMeasured(String collection, Tail.Measure measure) implements OfTail {}

  /** One of the writes that a change saves. */
  record Write(
      long key,
      long digest,
      @Nullable NumberedKey numbered,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean scoped) {
    public Write(long key, long digest, @Nullable NumberedKey numbered) {
      this(key, digest, numbered, null);
    }

    /**
     * A tenant could raise the floor of any writer whose name it knew, and so have that writer's
     * new writes refused. So a scoped caller's numbers count only within the collection that it
     * writes to ({@code NumberedWritesTest}).
     */
    Write asKept(String collection) {
      return numbered == null || scoped == null
          ? this
          : new Write(key, digest, numbered.within(collection));
    }
  }

  /**
   * Puts the outputs of the opaque compaction that has just been saved in the place of its inputs:
   * see {@link OpaqueCompaction}. A seal that has those is not in next.
   */
  record Positioned(String collection) implements OfCollection {}

  /** Gives up a waiting compaction or swap that is not in next. A seal is never discarded. */
  record Discarded(String collection, long change) implements OfCollection {}

  /** Only 0.6.0 logs it. */
  record BackedUp(String collection, BackupMark latest) implements OfCollection {}

  record RewriteOrdered(String collection) implements OfCollection {}

  /** A record about a draft's {@link ChangesSinceFork}. */
  sealed interface OfChangesSinceFork extends OfCollection {}

  /** Gives a draft the seal that its collection has just saved. */
  record Followed(
      String collection,
      Map<String, Long> sources,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean byFilter)
      implements OfChangesSinceFork {}

  /**
   * Gives a draft all the entries of its collection's tail that come {@code after} a change.
   *
   * @param byFilter whether that is just one, and a delete by filter
   */
  record FollowedTail(String collection, long after, boolean byFilter)
      implements OfChangesSinceFork {}

  /**
   * Lays on a draft's rows the changes since the fork, its collection's deleted rows' revisions, or
   * both.
   *
   * @param allRevisions whether no revision is left behind, as from feature level 3
   */
  record Carried(
      String collection,
      boolean tombstones,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean withoutEntries,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean allRevisions)
      implements OfChangesSinceFork {}

  /**
   * Gives an opaque copy that follows the positions of its collection, but for those of its own
   * sources.
   */
  record FollowedPositions(String collection, Map<String, Long> sources)
      implements OfChangesSinceFork {}

  /** Takes off a draft's rows all that was laid on them. */
  record Lifted(String collection) implements OfChangesSinceFork {}

  /** The draft's newest seal is a delete by filter, which is to run again on its own rows. */
  record Refiltered(String collection) implements OfChangesSinceFork {}

  /** A draft has taken over what its collection's definition has gained. */
  record Inherited(String collection) implements OfChangesSinceFork {}

  /**
   * A draft that 0.4.0 began goes on by this release's rules. Nothing lies on top of its rows.
   *
   * @param began no later than the {@link ChangesSinceFork#began age at which it began}
   */
  record Upgraded(String collection, long began) implements OfChangesSinceFork {}

  /**
   * A copy stops following, and does without its collection's writes from seal {@code from} on. Its
   * own stay.
   */
  record Unfollowed(String collection, long from) implements OfChangesSinceFork {}

  /** A draft takes no more of its collection's writes. */
  record Overrun(String collection) implements OfChangesSinceFork {}

  /** A draft's collection has acknowledged something that cannot be carried over. */
  record Missed(String collection, String what) implements OfChangesSinceFork {}

  /**
   * Makes a draft's saved rows the collection's next edition.
   *
   * @param discards whether the positions that the collection has reached since go with their rows
   */
  record Published(String collection, String draft, boolean discards) implements OfCollection {}

  /** Makes a checkpoint's rows the collection's next edition. */
  record RolledBack(String collection, String checkpoint) implements OfCollection {}

  /** Keeps the collection's saved rows, in place of any checkpoint of that name. */
  record Checkpointed(String collection, String name, long expiresAt) implements OfCollection {}

  /** The same for just the rows that an opaque collection serves. */
  record CheckpointedServed(String collection, String name, long expiresAt)
      implements OfCollection {}

  /** A file now has the objects that a checkpoint had in the log. For the upgrader alone. */
  record Spilled(String collection, String checkpoint, String file) implements OfCollection {}

  record CheckpointDropped(String collection, String name) implements OfCollection {}

  /** Makes next from current and these waiting changes, whose seals are the oldest that wait. */
  record NextChosen(String collection, List<Long> changes) implements OfCollection {}

  record NextAbandoned(String collection) implements OfCollection {}

  /** Makes next current. {@code leaders} are the shards' new leaders, if any have changed. */
  record Promoted(
      String collection, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Copy> leaders)
      implements OfCollection {
    public Promoted(String collection) {
      this(collection, null);
    }
  }

  /**
   * Makes these waiting changes current at once, with the newest definition, where no node can load
   * them.
   *
   * @param length if it is not 0, that length of the tail is put in service instead
   */
  record Skipped(
      String collection,
      List<Long> changes,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long length)
      implements OfCollection {}

  /** Forgets superseded versions that no entry retains. */
  record Retired(String collection, List<Long> versions) implements OfCollection {}
}
