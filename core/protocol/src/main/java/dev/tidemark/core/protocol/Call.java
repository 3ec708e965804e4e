package dev.tidemark.core.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import dev.tidemark.model.DraftLayout;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.NameScope;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.Residency;
import dev.tidemark.model.RowLayout;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.Version;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.ChangeTrace;
import dev.tidemark.model.status.CheckpointList;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.CollectionUsage;
import dev.tidemark.model.status.NodeStatus;
import dev.tidemark.model.status.SlowChanges;
import dev.tidemark.model.status.UpgradeStatus;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request to the leading coordinator. It answers with a value of {@link #replyType} or refuses
 * with a {@link TidemarkException}. Every call is safe to repeat.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface Call<R> {
  Class<R> replyType();

  /** The call itself, which may have come {@link Guarded}. */
  static Call<?> unguarded(Call<?> call) {
    return call instanceof Guarded<?> guarded ? guarded.call() : call;
  }

  /**
   * The collection that a call is about. Those about nodes, cells or all of them share one name.
   */
  static String collectionOf(Call<?> call) {
    return switch (call) {
      case Guarded<?> guarded -> collectionOf(guarded.call());
      case Create create -> create.spec().name();
      case About about -> about.collection();
      case Submit submit -> submit.collection();
      case Append append -> append.collection();
      case Admit admit -> admit.collection();
      case Locate locate -> locate.collection();
      case Wake wake -> wake.collection();
      case WakeUsed used -> used.collection();
      default -> "";
    };
  }

  /**
   * A client's call about a collection that exists, which only that collection's cell can answer.
   */
  sealed interface About {
    String collection();
  }

  /** A call about one collection that answers with its status. */
  sealed interface OnCollection extends Call<CollectionStatus> {
    @Override
    default Class<CollectionStatus> replyType() {
      return CollectionStatus.class;
    }
  }

  /** A call about query nodes that answers with their status. */
  sealed interface OnNodes extends Call<Nodes> {
    @Override
    default Class<Nodes> replyType() {
      return Nodes.class;
    }
  }

  /**
   * Creates a collection from a valid spec, whose id is ignored, and answers once it can be
   * searched. For one that exists with the same shards and fields, it sets the copies, and any
   * residency.
   *
   * @param expectedBytes how large one copy is expected to grow, to guide its first placement, or 0
   * @param home where its name is bound, or null in a cluster without cells
   */
  record Create(CollectionSpec spec, long expectedBytes, @Nullable Home home)
      implements OnCollection {
    public Create(CollectionSpec spec, long expectedBytes) {
      this(spec, expectedBytes, null);
    }

    public Create at(Home bound) {
      return new Create(spec, expectedBytes, bound);
    }
  }

  record SetCopies(String collection, int copies) implements OnCollection, About {}

  /** Bounds what writes may bring one copy to, or with null removes the bound. */
  record SetQuota(String collection, @Nullable Long bytes) implements OnCollection, About {}

  record SetResidency(String collection, Residency residency) implements OnCollection, About {}

  record SetSynonyms(String collection, List<List<String>> groups) implements OnCollection, About {}

  /** Keeps the groups that the collection has at the call's turn, which its caller cannot know. */
  record AddSynonyms(String collection, List<List<String>> groups) implements OnCollection, About {}

  record SetIndex(String collection, String field, IndexSettings settings)
      implements OnCollection, About {}

  /** Adds a valid field, with its index's settings if its type has one. */
  record AddField(String collection, Field field, @Nullable IndexSettings settings)
      implements OnCollection, About {
    /** The definition with the field, which it may have had already. */
    public CollectionSpec applyTo(CollectionSpec spec) {
      if (spec.fields().contains(field)) {
        return spec;
      }
      if (spec.fields().stream().anyMatch(other -> other.name().equals(field.name()))) {
        throw new TidemarkException(
            ErrorCode.CONFLICT, "field " + field.name() + " exists, with another type");
      }
      if (spec.opaque() || spec.fields().size() >= CollectionSpec.MAX_FIELDS) {
        throw new TidemarkException(
            ErrorCode.BAD_REQUEST,
            spec.opaque()
                ? "a collection of an engine's own files has no fields"
                : "a collection has at most " + CollectionSpec.MAX_FIELDS + " fields");
      }
      return spec.withField(field, settings);
    }
  }

  /** Has every segment saved so far rewritten. */
  record CompactAll(String collection) implements OnCollection, About {}

  /**
   * Answers with the collection's last status, and a repeat with an empty one.
   *
   * @param mayRedefine whether the caller may discard a draft with other shards, fields or indexes
   * @param discards whether to keep no checkpoint of it, in a service with cells
   */
  record Drop(String collection, boolean mayRedefine, boolean discards)
      implements OnCollection, About {
    public Drop(String collection, boolean mayRedefine) {
      this(collection, mayRedefine, false);
    }

    public Drop(String collection) {
      this(collection, true);
    }
  }

  record Status(String collection) implements OnCollection, About {}

  /**
   * A call that changes a collection's drafts, checkpoints or edition. It must be {@link Guarded}.
   */
  sealed interface Steer extends About {}

  /** A {@link Steer} that replaces all rows, and so saves a change. */
  sealed interface Switch extends Steer {}

  /** A call that answers with a collection's checkpoints. */
  sealed interface OnCheckpoints extends Call<CheckpointList> {
    @Override
    default Class<CheckpointList> replyType() {
      return CheckpointList.class;
    }
  }

  /**
   * Makes a draft, and answers with its status.
   *
   * @param draft its whole {@link DraftName}
   * @param layout null for the collection's shards, fields and indexes
   */
  record CreateDraft(
      String collection,
      String draft,
      @Nullable DraftLayout layout,
      boolean fromCurrent,
      boolean follow)
      implements OnCollection, Steer {}

  /**
   * Makes a draft the collection's next edition, and drops it.
   *
   * @param minRowsShare null for the default
   * @param discardChanges whether to drop what the collection acknowledged after the draft began
   * @param mayRedefine whether the caller may change the collection's shards, fields and indexes
   * @param discardRevisions whether to drop those that the collection had when the draft began. It
   *     needs feature level 3.
   */
  record Publish(
      String collection,
      String draft,
      @Nullable Long expectSaved,
      @Nullable Double minRowsShare,
      boolean discardChanges,
      boolean mayRedefine,
      boolean discardRevisions)
      implements Switch, Call<Published> {
    /** One that keeps the revisions. */
    public Publish(
        String collection,
        String draft,
        @Nullable Long expectSaved,
        @Nullable Double minRowsShare,
        boolean discardChanges,
        boolean mayRedefine) {
      this(collection, draft, expectSaved, minRowsShare, discardChanges, mayRedefine, false);
    }

    @Override
    public Class<Published> replyType() {
      return Published.class;
    }
  }

  /** A saved publish, with the exact rows before and after it, where those are known. */
  record Published(long change, @Nullable Long rowsBefore, @Nullable Long rows) {}

  record Rollback(String collection, String checkpoint) implements Switch, Call<Saved> {
    @Override
    public Class<Saved> replyType() {
      return Saved.class;
    }
  }

  /** Makes a checkpoint, or deletes one. */
  record SetCheckpoint(String collection, String name, boolean kept)
      implements OnCheckpoints, Steer {}

  record ListCheckpoints(String collection) implements OnCheckpoints, About {}

  record ListDrafts(String collection) implements Call<Summaries>, About {
    @Override
    public Class<Summaries> replyType() {
      return Summaries.class;
    }
  }

  record ListNodes() implements OnNodes {}

  /** Those of these nodes that can stop together. An id of no node of this cell is passed over. */
  record ListStoppable(List<String> nodes) implements OnNodes {}

  /** Starts or stops moving every copy off a node. */
  record Drain(String node, boolean draining) implements OnNodes {}

  /** Forgets a node that is down and holds no copies. */
  record Forget(String node) implements OnNodes {}

  record Nodes(List<NodeStatus> nodes) {}

  /**
   * Raises the feature level to {@code level}, unless it is that high. The planner lists the query
   * nodes as absent, and the coordinator process knows and checks what each process supports.
   */
  record Upgrade(int level) implements Call<UpgradeStatus> {
    /** Changes nothing. */
    public static final Upgrade STATUS = new Upgrade(0);

    @Override
    public Class<UpgradeStatus> replyType() {
      return UpgradeStatus.class;
    }
  }

  /** Whether a node is forgotten, or has been silent for so long that its pins are void. */
  record ArePinsVoid(String node) implements Call<Boolean> {
    @Override
    public Class<Boolean> replyType() {
      return Boolean.class;
    }
  }

  /**
   * A call that changes a definition, a node or a cell, which is carried out at most once.
   *
   * @param key the same for all its attempts, and for no other call
   * @param digest of what the caller sent. The same key with another digest is a conflict.
   * @param scope the {@link NameScope} of the caller's access token, unless that covers all names
   */
  record Guarded<R>(Call<R> call, String key, long digest, WriteToken token, List<String> scope)
      implements Call<R> {
    public Guarded(Call<R> call, String key, long digest, WriteToken token) {
      this(call, key, digest, token, List.of());
    }

    /** For a caller that never uses a key twice. */
    public Guarded(Call<R> call, String key, WriteToken token) {
      this(call, key, 0, token);
    }

    @Override
    public Class<R> replyType() {
      return call.replyType();
    }
  }

  /**
   * Stops every attempt with one of these keys that has been sent so far, unless it has taken
   * effect already. If there is no such collection it does that too, and then refuses with
   * NOT_FOUND.
   */
  record Fence(String collection, List<String> keys) implements Call<Fenced>, About {
    @Override
    public Class<Fenced> replyType() {
      return Fenced.class;
    }
  }

  record Fenced() {}

  /** Records the engine of a collection that was created before the catalog recorded engines. */
  record NameEngine(String collection, long collectionId, String engine) implements OnCollection {}

  /**
   * Saves a change. If only some of its writes are saved already, it is refused with CONFLICT.
   *
   * @param writes those whose rows it holds. Without any, its files make a repeat the same change.
   * @param external whether a user's pipeline built the objects, so that no planner bounds how many
   *     wait
   * @param job the one that built it, whose files may be as old as it is
   * @param history the {@link CollectionSpec#history} that it was built in, or null from a worker
   *     that does not say
   */
  record Submit(
      String collection,
      long collectionId,
      List<Write> writes,
      Change change,
      boolean external,
      long edition,
      @Nullable JobId job,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean dropsDeletes,
      @Nullable RowLayout layout,
      @Nullable Long history)
      implements Call<Saved> {
    /** For a collection that has never been published or rolled back. */
    public Submit(
        String collection, long collectionId, List<Write> writes, Change change, boolean external) {
      this(collection, collectionId, writes, change, external, 0, null, false, null, null);
    }

    /** Of a change that was built for {@code spec}. */
    public static Submit of(
        CollectionSpec spec, List<Write> writes, Change change, boolean external) {
      return new Submit(
          spec.name(),
          spec.id(),
          writes,
          change,
          external,
          spec.edition(),
          null,
          false,
          RowLayout.of(spec),
          spec.history());
    }

    /**
     * The same, as the result of a job. This leader chose its layout, which may be a checkpoint's.
     */
    public Submit by(ToPeer.Work work) {
      int entries =
          work.job() instanceof Job.Flush given && change instanceof Change.Flush built
              ? TailEntry.countThrough(given.entries(), built.last())
              : 0;
      var id = new JobId(work.term(), work.id(), entries);
      return new Submit(
          collection,
          collectionId,
          writes,
          change,
          external,
          edition,
          id,
          dropsDeletes,
          null,
          history);
    }

    /** The same, saying whether it lacks what {@link BuildRules#keepsDeletes} would have kept. */
    public Submit droppingDeletes(boolean drops) {
      return new Submit(
          collection, collectionId, writes, change, external, edition, job, drops, layout, history);
    }

    /** The same with other writes and another change. */
    public Submit with(List<Write> others, Change other) {
      return new Submit(
          collection,
          collectionId,
          others,
          other,
          external,
          edition,
          job,
          dropsDeletes,
          layout,
          history);
    }

    @Override
    public Class<Saved> replyType() {
      return Saved.class;
    }
  }

  /**
   * Saves a small write as an entry of its collection's tail. It is refused with LOG_FULL if the
   * tail cannot take it and a seal may, and with CONFLICT if it was checked for another definition.
   *
   * @param indexes the digest of the index settings that its lines were weighed by. An older node
   *     gives none.
   */
  record Append(
      String collection,
      long collectionId,
      long edition,
      RowLayout layout,
      Write write,
      List<ShardLines> lines,
      @Nullable Long indexes)
      implements Call<Saved> {
    /** A write of up to this much JSON is small. */
    public static final int MAX_BYTES = 128 << 10;

    public boolean hasOnlyDeletes() {
      for (ShardLines each : lines) {
        if (each.deletes() != each.rows()) {
          return false;
        }
      }
      return true;
    }

    /** Of lines that were checked for {@code spec}. */
    public static Append of(CollectionSpec spec, Write write, List<ShardLines> lines) {
      return new Append(
          spec.name(),
          spec.id(),
          spec.edition(),
          RowLayout.of(spec),
          write,
          lines,
          spec.definition().indexesDigest());
    }

    /**
     * Whether its check holds for {@code spec}. Weighed by an earlier analyzer, dense text was
     * acknowledged and never fitted ({@code RoomCheckTest}).
     */
    public boolean suits(CollectionSpec spec) {
      return collectionId == spec.id()
          && edition == spec.edition()
          && layout.suits(spec)
          && (indexes == null || indexes == spec.definition().indexesDigest());
    }

    @Override
    public Class<Saved> replyType() {
      return Saved.class;
    }
  }

  /**
   * Names a {@link ToPeer.Work}.
   *
   * @param entries how many tail entries it has built, if it is a flush and its worker says
   */
  record JobId(long term, long id, int entries) {}

  /**
   * What tells one write from another, through all its attempts.
   *
   * @param key makes a repeat the same change
   * @param digest of what the caller sent. The same key with another digest is a conflict.
   * @param token null for a job, which is planned for one collection id and runs in one process
   * @param matched null unless it is a delete by filter
   * @param findsRows whether its node has seen a row for each of its deletes that has a revision
   * @param lines how many it has, or 0 if its sender does not say. Its seal has each id only once.
   * @param unrevised whether its worker has seen that none of them has a revision
   */
  record Write(
      String key,
      long digest,
      @Nullable WriteToken token,
      @Nullable SourcePosition source,
      @Nullable Matched matched,
      boolean findsRows,
      int lines,
      boolean unrevised) {
    public Write(
        String key,
        long digest,
        @Nullable WriteToken token,
        @Nullable SourcePosition source,
        @Nullable Matched matched,
        boolean findsRows) {
      this(key, digest, token, source, matched, findsRows, 0, false);
    }

    public Write(
        String key,
        long digest,
        @Nullable WriteToken token,
        @Nullable SourcePosition source,
        @Nullable Matched matched) {
      this(key, digest, token, source, matched, false);
    }

    public Write(
        String key, long digest, @Nullable WriteToken token, @Nullable SourcePosition source) {
      this(key, digest, token, source, null);
    }

    public Write(String key, long digest, @Nullable WriteToken token) {
      this(key, digest, token, null);
    }

    /** With what its worker has found in its lines. */
    public Write withLines(int count, boolean noRevisions) {
      return new Write(key, digest, token, source, matched, findsRows, count, noRevisions);
    }

    public boolean byFilter() {
      return matched != null;
    }

    /**
     * Whether it sought its matches in an earlier edition, in another history, or in an earlier
     * collection of the name.
     */
    public boolean matchedBefore(CollectionSpec spec) {
      return matched != null
          && (matched.collectionId() != spec.id()
              || matched.through() < spec.edition()
              || (matched.history() != null && matched.history() != spec.history()));
    }
  }

  /**
   * Where a delete by filter sought its matches: in which collection, and up to which change.
   *
   * @param history as in {@link Submit}
   */
  record Matched(long collectionId, long through, @Nullable Long history) {
    public Matched(long collectionId, long through) {
      this(collectionId, through, null);
    }

    /** For a draft that cannot be searched. It is before any edition, so a worker seeks them. */
    public static Matched nowhere(long collectionId) {
      return new Matched(collectionId, -1);
    }
  }

  /**
   * Asks what would become of a write, before its rows are built. It is refused as the write would
   * be, for its token or because writers are being pushed back.
   *
   * @param bytes the length of its body, or 0 for a pipeline's change
   * @param replaces whether it is a pipeline's compaction, swap or withdrawal, which is not pushed
   *     back with the writes
   */
  record Admit(String collection, Write write, long bytes, boolean replaces)
      implements Call<Admitted> {
    public Admit(String collection, Write write, long bytes) {
      this(collection, write, bytes, false);
    }

    @Override
    public Class<Admitted> replyType() {
      return Admitted.class;
    }
  }

  /** A write may be built, unless it is {@code saved} already. */
  record Admitted(@Nullable Saved saved, BuildRules rules) {}

  /**
   * A saved change.
   *
   * @param repeated whether an earlier call saved it, so that this one's own upload may be unused
   */
  record Saved(long change, boolean repeated) {}

  /** Reads current: each answer was current at some moment after the call arrived. */
  record Confirm(List<String> collections) implements Call<Confirmed> {
    @Override
    public Class<Confirmed> replyType() {
      return Confirmed.class;
    }
  }

  /**
   * Each collection's current version, in the order asked, with 0 where there is no such
   * collection.
   *
   * @param ids their ids, in the same way
   * @param redefined those that have a newer definition than current names
   */
  record Confirmed(List<Long> versions, List<Long> ids, List<String> redefined) {}

  /** Asks how to build a collection's segments. The answer may be kept for ten seconds. */
  record Describe(String collection) implements Call<BuildRules>, About {
    @Override
    public Class<BuildRules> replyType() {
      return BuildRules.class;
    }
  }

  record Locate(String collection) implements Call<Located> {
    @Override
    public Class<Located> replyType() {
      return Located.class;
    }
  }

  /** A collection's entries, and the copies that they hold. */
  record Located(List<NodeInfo> entries, List<Copy> copies) {}

  /**
   * Asks where to send searches, and wakes the collection if it is asleep.
   *
   * @param ticket names the searches that wait for the answer
   */
  record Wake(String collection, long ticket) implements Call<Woken> {
    @Override
    public Class<Woken> replyType() {
      return Woken.class;
    }
  }

  /**
   * A collection's entries.
   *
   * @param admitting the ids of those to send the searches to. If the collection is {@code held}
   *     and has none yet, ask again.
   * @param held whether it is kept awake for those searches, until {@link WakeUsed}
   */
  record Woken(List<NodeInfo> entries, List<String> admitting, boolean held) {}

  /**
   * Says that the searches of a {@link Wake} have ended, so that the collection may sleep again.
   */
  record WakeUsed(String collection, long ticket) implements Call<Boolean> {
    @Override
    public Class<Boolean> replyType() {
      return Boolean.class;
    }
  }

  /** Asks for a retained version, or for {@link #CURRENT}. */
  record GetVersion(String collection, long version) implements Call<Version>, About {
    public static final long CURRENT = -1;

    /** What current will hold once the changes of writers and pipelines have all been served. */
    public static final long SAVED = -2;

    @Override
    public Class<Version> replyType() {
      return Version.class;
    }
  }

  /** Every collection but the sleepers of which there is nothing to say. */
  record ListActive() implements Call<Summaries> {
    @Override
    public Class<Summaries> replyType() {
      return Summaries.class;
    }
  }

  record ListUsage(NamePage page) implements Call<Usages> {
    @Override
    public Class<Usages> replyType() {
      return Usages.class;
    }
  }

  record Usages(List<CollectionUsage> collections) {}

  /**
   * Adds to collections' usage, if {@code number} is above that of the node's last report. It
   * answers with the last number afterwards.
   */
  record ReportUsage(String node, long number, List<SearchUsage> used) implements Call<Long> {
    @Override
    public Class<Long> replyType() {
      return Long.class;
    }
  }

  record ListCollections(NamePage page) implements Call<Summaries> {
    public ListCollections() {
      this(NamePage.ALL);
    }

    @Override
    public Class<Summaries> replyType() {
      return Summaries.class;
    }
  }

  record Summaries(List<CollectionSummary> collections) {}

  /**
   * The planner leaves the leader and the members blank, for the coordinator process to fill in.
   */
  record Cluster() implements Call<ClusterStatus> {
    @Override
    public Class<ClusterStatus> replyType() {
      return ClusterStatus.class;
    }
  }

  /** Asks where a seal spent its time. The coordinator process answers, and not the planner. */
  record Trace(String collection, long change) implements Call<ChangeTrace>, About {
    @Override
    public Class<ChangeTrace> replyType() {
      return ChangeTrace.class;
    }
  }

  /** Like {@link Trace}, for the slowest. */
  record ListSlow() implements Call<SlowChanges> {
    @Override
    public Class<SlowChanges> replyType() {
      return SlowChanges.class;
    }
  }

  /** The checkpoints that drops have left of this name, or of all if that is null. */
  record ListDropped(@Nullable String collection) implements Call<DroppedList> {
    @Override
    public Class<DroppedList> replyType() {
      return DroppedList.class;
    }
  }

  /** The answer to {@link ListDropped}. */
  record DroppedList(List<Entry> entries) {
    /**
     * One dropped collection.
     *
     * @param saved its newest write
     * @param bytes of its files in the store
     * @param contents a digest of all that users gave it
     */
    public record Entry(
        long id, String collection, long saved, long bytes, long expiresInMs, long contents) {}
  }

  /** Deletes those of them that have these ids. */
  record DiscardDropped(String collection, List<Long> ids) implements Call<Boolean> {
    @Override
    public Class<Boolean> replyType() {
      return Boolean.class;
    }
  }

  /** Keeps these files in the store for a backup, in place of those that it last named. */
  record HoldFiles(long backup, List<String> files) implements Call<Boolean> {
    public static final long LEASE_MS = 30_000;
    public static final int MAX_FILES = 50_000;

    @Override
    public Class<Boolean> replyType() {
      return Boolean.class;
    }
  }

  /** Asks which files are neither in use nor possible to commit. */
  record Unused(List<String> files) implements Call<FileList> {
    @Override
    public Class<FileList> replyType() {
      return FileList.class;
    }
  }

  record FileList(List<String> files) {}

  /** Asks for the oldest upload epoch of which a file may yet enter the catalog. */
  record OldestUpload() implements Call<Long> {
    @Override
    public Class<Long> replyType() {
      return Long.class;
    }
  }

  /**
   * Asks for every object in the store that these collections or their drafts cannot do without.
   */
  record InUse(List<String> collections) implements Call<ObjectLists> {
    @Override
    public Class<ObjectLists> replyType() {
      return ObjectLists.class;
    }
  }

  /** Objects, by the name of the collection or draft that uses them. */
  record ObjectLists(Map<String, List<StoredObject>> byUser) {}

  /**
   * Asks which mark the cluster's store has.
   *
   * @param proposed a mark that the caller has left in its store, which counts if it is the first,
   *     or 0 only to ask
   */
  record WhichStore(long proposed) implements Call<Store> {
    @Override
    public Class<Store> replyType() {
      return Store.class;
    }
  }

  /**
   * The cluster's store.
   *
   * @param mark 0 if it has none yet
   * @param used whether the cluster has ever had a collection
   */
  record Store(long mark, boolean used) {}

  /** Replaces the store's stamp if it is {@code expected}. With the same twice, it only asks. */
  record Restamp(long expected, long proposed) implements Call<Stamp> {
    @Override
    public Class<Stamp> replyType() {
      return Stamp.class;
    }
  }

  /**
   * The store's latest stamp, or 0.
   *
   * @param readers the addresses of a few query nodes, which are up if any is
   * @param witnessed whether no catalog with an earlier stamp can come back, so that those may go
   */
  record Stamp(long stamp, List<String> readers, boolean witnessed) {}

  /** A call about the cells of a service that answers with them. */
  sealed interface OnCells extends Call<Cells> {
    @Override
    default Class<Cells> replyType() {
      return Cells.class;
    }
  }

  /** Makes a cluster that has no collection into a cell that has yet to join. */
  record Enrol(CellId id) implements OnCells {}

  /** Puts on a cell's record that these groups are the first cell no more. */
  record NoteReplaced(List<Long> groups) implements OnCells {}

  /** Has a cell take in the list of cells, if that is news, and describe itself. */
  record ReportCell(String cell, @Nullable Cells heard, boolean withNames)
      implements Call<CellReport> {
    @Override
    public Class<CellReport> replyType() {
      return CellReport.class;
    }
  }

  /**
   * To the first cell. It refuses with NOT_FOUND if it needs a report with names.
   *
   * @param base above every number that any cell has given out so far
   * @param first the coordinators that take the call, who fill this in themselves
   */
  record Join(CellReport report, long base, Coordinators first) implements OnCells {}

  /** To the first cell: takes a cell's place from it. */
  sealed interface Replacing extends OnCells {
    /** Whether the caller has evicted that cell, or vouches that it is stopped for good. */
    boolean assumeStopped();
  }

  /**
   * Before a restore into a later cell: makes {@code restored} the cell, and the home of {@code
   * names}, or refuses.
   *
   * @param live who its coordinators are until then
   * @param source the cell that the backup was taken of
   * @param service the identity that that cell had, or 0 if it is not known
   */
  record Reserve(
      Cells.Member live,
      Cells.Member source,
      CellId restored,
      List<String> names,
      boolean assumeStopped,
      long service)
      implements Replacing {}

  /**
   * Forgets a cell that is down, and frees its names.
   *
   * @param floor above every number that the cell can have given out
   */
  record ForgetCell(String cell, long floor, boolean assumeStopped) implements Replacing {}

  /** Asks whom a call would replace. It is refused if that call would be for another reason. */
  record WhoIsReplaced(Replacing call) implements Call<Absence> {
    @Override
    public Class<Absence> replyType() {
      return Absence.class;
    }
  }

  /** The groups that may still act as a cell. */
  record Absence(String cell, List<Coordinators> groups) {
    /** Whether evicting those, who have had that cell's store, leaves none. */
    public boolean isAmong(List<Long> evicted) {
      return groups.stream()
          .allMatch(
              each ->
                  each.equals(Coordinators.UNKNOWN)
                      ? !evicted.isEmpty()
                      : evicted.contains(each.group()));
    }
  }

  /** A call to the first cell that answers with a name's home. */
  sealed interface OnName extends Call<Home> {
    @Override
    default Class<Home> replyType() {
      return Home.class;
    }
  }

  record LookUp(String collection) implements OnName {}

  /**
   * Gives a name a home, unless it has one. A name that no collection has moves to the cell that is
   * wanted, and the call is refused with BEHIND until its old cell has agreed.
   *
   * @param cell the home that is wanted, or null for the cell with most room
   * @param bytes how large all its copies are expected to grow
   */
  record Bind(String collection, @Nullable String cell, long bytes) implements OnName {}

  /**
   * The cell in which a name's collections are created.
   *
   * @param floor above every number that the name can have had in another cell
   * @param revision of the list of cells when it was given
   * @param keptAt the first cell's revision when the name last left a cell, or was fenced while
   *     unused. It is 0 if that is long ago.
   * @param receipts the name's fences, and the receipts of calls about it in other cells
   */
  record Home(String cell, long floor, long revision, long keptAt, List<AgedReceipt> receipts) {
    public Home(String cell, long floor, long revision) {
      this(cell, floor, revision, 0, List.of());
    }
  }
}
