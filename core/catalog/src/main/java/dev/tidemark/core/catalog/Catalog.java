package dev.tidemark.core.catalog;

import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Counters;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.Version;
import dev.tidemark.model.WriteToken;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state that the coordinators replicate: collections, changes, current, next and placement. It
 * is not thread-safe.
 */
public final class Catalog {
  /** How many upload epochs before the present one can still be committed. */
  public static final int OPEN_EPOCHS = 10;

  /**
   * The newest format of the log, snapshots and backups. From format 5 on, a record's meaning goes
   * by the feature level, and the format only keeps out the releases that lack that level.
   */
  public static final int FORMAT = 7;

  private long position;
  private long term;
  private long uploadEpoch;
  private long skippedEpochs;
  private long floor;
  private long lastCollectionId;
  private long revision;
  private final Map<String, Registration> nodes = new LinkedHashMap<>();
  private final Map<String, CollectionState> collections = new LinkedHashMap<>();

  /** The names of the drafts of each collection that has any. */
  private final Map<String, List<String>> drafts = new HashMap<>();

  /** By name, oldest first. */
  private final Map<String, List<DroppedCollection>> dropped = new TreeMap<>();

  private final Receipts receipts;
  private final CellDirectory directory;
  private final Revisions revisions;
  private final UsageTotals usage;
  private Provenance provenance;
  private int level;
  private long tailBytes;
  private long tailCopyBytes;
  private int tails;

  public Catalog() {
    this(CatalogImage.EMPTY);
  }

  public Catalog(CatalogImage image) {
    position = image.position();
    term = image.term();
    uploadEpoch = image.uploadEpoch();
    skippedEpochs = image.skippedEpochs();
    floor = image.floor();
    lastCollectionId = image.lastCollectionId();
    revision = image.revision();
    image.nodes().forEach(node -> nodes.put(node.info().id(), node));
    image.collections().forEach(this::add);
    image.dropped().forEach(this::keep);
    receipts = new Receipts(image.receipts());
    directory = new CellDirectory(image.directory());
    revisions = new Revisions(image.revisions());
    usage = new UsageTotals(image.usage());
    provenance = image.provenance();
    level = image.level();
  }

  public CatalogImage image() {
    return new CatalogImage(
        position,
        term,
        uploadEpoch,
        floor,
        lastCollectionId,
        revision,
        List.copyOf(nodes.values()),
        List.copyOf(collections.values()),
        receipts.image(),
        directory.image(),
        revisions.image(),
        skippedEpochs,
        provenance,
        level,
        usage.image(),
        dropped());
  }

  /**
   * Applies a committed batch, unless another was accepted since it was planned. That fences a
   * deposed planner: its successor's first batch has moved the position on.
   *
   * @return whether the batch was accepted
   */
  public boolean apply(RecordBatch batch) {
    return apply(batch, this::replay);
  }

  /** The same with another meaning of its records. For the upgrader. */
  public boolean apply(RecordBatch batch, Consumer<CatalogRecord> meaning) {
    if (batch.position() != position
        || (batch.term() != RecordBatch.ANY_TERM && batch.term() != term)) {
      return false;
    }
    batch.records().forEach(meaning);
    position++;
    return true;
  }

  /** Says how far these collections may have come: no leader has offered a later version. */
  public Call.Confirmed confirm(Call.Confirm call) {
    var versions = new ArrayList<Long>();
    var ids = new ArrayList<Long>();
    var redefined = new ArrayList<String>(0);
    for (String name : call.collections()) {
      CollectionState state = collections.get(name);
      versions.add(state == null ? 0 : state.served().version());
      ids.add(state == null ? 0 : state.spec().id());
      if (state != null && state.awaitsDefinition()) {
        redefined.add(name);
      }
    }
    return new Call.Confirmed(versions, ids, redefined);
  }

  /** Applies one record. The planner calls this on its own copy, ahead of the log. */
  public void replay(CatalogRecord record) {
    switch (record) {
      case CatalogRecord.TermStarted _ -> term++;
      case CatalogRecord.VersionsSkipped _ ->
          collections.replaceAll((_, state) -> new CollectionEdit(state).skipVersion().result());
      case CatalogRecord.NumbersSkipped(long base) -> skipTo(base);
      case CatalogRecord.EpochDated(long timeMs) -> receipts.dates().datePresent(timeMs);
      case CatalogRecord.EpochsSkipped(long total) -> skippedEpochs = total;
      case CatalogRecord.EpochStarted _ -> {
        uploadEpoch++;
        receipts.startEpoch();
        revisions.forgetBefore(uploadFloor());
      }
      case CatalogRecord.Called(long key, List<String> subjects, long change, long family) -> {
        receipts.put(new Receipt(key, family, change));
        revisions.mark(subjects, uploadEpoch, floor);
      }
      case CatalogRecord.KeysInherited r -> receipts.inherited().put(r);
      case CatalogRecord.ReceiptsAdopted r -> r.receipts().forEach(receipts::adopt);
      case CatalogRecord.NodeSet(Registration node) ->
          nodes.put(node.info().id(), new Registration(node.info(), node.draining(), ++revision));
      case CatalogRecord.NodeForgotten(String node) -> {
        nodes.remove(node);
        usage.forgetNode(node);
      }
      case CatalogRecord.Searched report -> usage.searched(report, this);
      case CatalogRecord.FloorRaised raised -> floor = raised.floor();
      case CatalogRecord.LevelRaised raised -> level = raised.level();
      case CatalogRecord.StoreMarked(long store) -> provenance = provenance.inStore(store);
      case CatalogRecord.StoreStamped(long stamp) -> provenance = provenance.stamped(stamp);
      case CatalogRecord.OfCells r -> directory.replay(r);
      case CatalogRecord.Created(CollectionSpec spec) -> create(spec, floor, null);
      case CatalogRecord.RestoreLeased(long id) -> lease(id);
      case CatalogRecord.CollectionRestored(CollectionState state) -> restore(state);
      case CatalogRecord.Drafted r -> draft(r);
      case CatalogRecord.Staged r -> stage(r);
      case CatalogRecord.OfChangesSinceFork r ->
          edit(
              r,
              edit ->
                  edit.sinceFork()
                      .apply(r, get(DraftName.owner(r.collection())), ageOf(r.collection())));
      case CatalogRecord.Published r -> publish(r);
      case CatalogRecord.RolledBack r -> {
        SavedRows rows = get(r.collection()).checkpoint(r.checkpoint()).orElseThrow().rows();
        edit(r, edit -> edit.switchTo(rows, 0));
      }
      case CatalogRecord.Checkpointed r -> checkpoint(r, SavedRows.of(get(r.collection())));
      case CatalogRecord.CheckpointedServed r -> {
        SavedRows rows = SavedRows.served(get(r.collection()));
        edit(r, edit -> edit.keep(new Checkpoint(r.name(), rows, r.expiresAt())));
      }
      case CatalogRecord.Spilled _ -> throw new IllegalArgumentException("only an old log has it");
      case CatalogRecord.CheckpointDropped r -> edit(r, edit -> edit.forget(r.name()));
      case CatalogRecord.Dropped(String name, long keptUntil) -> drop(name, keptUntil);
      case CatalogRecord.DroppedDiscarded(String name, long id) -> discardDropped(name, id);
      case CatalogRecord.Redefined r -> edit(r, edit -> edit.redefine(r.spec()));
      case CatalogRecord.Placed r -> edit(r, edit -> edit.place(r.placement(), ++revision));
      case CatalogRecord.Saved r -> {
        edit(r, edit -> save(edit, r));
        countWrites(r);
      }
      case CatalogRecord.Positioned r -> edit(r, CollectionEdit::position);
      case CatalogRecord.Appended r -> edit(r, edit -> append(edit, r));
      case CatalogRecord.CeilingSet r -> edit(r, edit -> edit.cap(r.length(), r.version()));
      case CatalogRecord.CeilingLifted r -> edit(r, CollectionEdit::uncap);
      case CatalogRecord.TailPromoted _, CatalogRecord.TailMeasured _ ->
          throw new IllegalArgumentException("only the upgrader reads " + record);
      case CatalogRecord.Discarded r -> edit(r, edit -> edit.discard(r.change()));
      case CatalogRecord.BackedUp r -> edit(r, edit -> edit.backedUp(r.latest()));
      case CatalogRecord.RewriteOrdered r -> edit(r, CollectionEdit::orderRewrite);
      case CatalogRecord.NextChosen r -> edit(r, edit -> edit.chooseNext(r.changes()));
      case CatalogRecord.NextAbandoned r -> edit(r, CollectionEdit::abandonNext);
      case CatalogRecord.Promoted r -> edit(r, edit -> edit.promote(r.leaders()));
      case CatalogRecord.Skipped r -> edit(r, edit -> edit.skip(r));
      case CatalogRecord.Retired r -> edit(r, edit -> edit.retire(r.versions()));
    }
  }

  private void skipTo(long base) {
    provenance = provenance.restarted(new Provenance.Restart(position, base), level);
    floor = base;
    term = base; // Nodes ignore a term below one that they have heard of.
    if (hasHadCollections()) {
      lastCollectionId = base; // A new cluster keeps its own, by which a restore knows it.
    }
    revision = base;
    revisions.mark(List.of(), uploadEpoch, base);
    collections.replaceAll((_, state) -> new CollectionEdit(state).skipTo(base).result());
  }

  private void draft(CatalogRecord.Drafted record) {
    String owner = DraftName.owner(record.spec().name());
    SavedRows rows = SavedRows.of(get(owner));
    var sinceFork = ChangesSinceFork.from(rows, true, ageOf(owner));
    var draft =
        new Draft(record.fromCurrent(), record.follows(), 0, 0, false, List.of(), false, sinceFork);
    createDraft(record.spec(), draft, record.fromCurrent() ? rows : null);
  }

  private void publish(CatalogRecord.Published record) {
    CollectionState draft = get(record.draft());
    SavedRows rows =
        Objects.requireNonNull(draft.draft())
            .published(SavedRows.of(draft), get(record.collection()), record.discards());
    edit(record, edit -> edit.switchTo(rows, draft.counters().change()));
  }

  private void checkpoint(CatalogRecord.Checkpointed record, SavedRows rows) {
    edit(record, edit -> edit.keep(new Checkpoint(record.name(), rows, record.expiresAt())));
  }

  private void stage(CatalogRecord.Staged record) {
    CollectionState owner = get(DraftName.owner(record.name()));
    SavedRows rows = owner.checkpoint(record.checkpoint()).orElseThrow().rows();
    createDraft(
        owner.spec().inEdition(0, rows.spec()).named(record.name()),
        new Draft(false, false, 0, 0, false, List.of(), false, null),
        record.whole()
            ? rows
            : new SavedRows(
                rows.spec(), rows.through(), rows.storedBeyond(owner.current()), Map.of()));
  }

  /** Its changes are numbered above the collection's, so they come after any row that it copies. */
  public void createDraft(CollectionSpec spec, Draft draft, @Nullable SavedRows rows) {
    String name = spec.name();
    create(spec, Math.max(floor, get(DraftName.owner(name)).counters().change()), draft);
    if (rows != null) {
      var edit = new CollectionEdit(get(name));
      edit.copy(rows);
      edit.set(edit.draft().afterFilling());
      collections.put(name, edit.result());
    }
  }

  private void add(CollectionState state) {
    String name = state.spec().name();
    countTail(state, 1);
    collections.put(name, state);
    if (state.draft() != null) {
      tailCopyBytes += tailBytesOfOwner(name);
      drafts.computeIfAbsent(DraftName.owner(name), _ -> new ArrayList<>()).add(name);
    }
  }

  CollectionState get(String name) {
    return collection(name).orElseThrow();
  }

  private void create(CollectionSpec spec, long lastChange, @Nullable Draft draft) {
    Version first = Version.empty(floor + 1, spec.shards());
    var counters = new Counters(first.number(), lastChange, 0, 0, 0, 0);
    lastCollectionId = Math.max(lastCollectionId + 1, spec.id());
    receipts.discardStaged(); // No restore can take effect now.
    add(
        new CollectionState(
            spec.withId(lastCollectionId),
            Placement.NONE,
            ++revision,
            first,
            null,
            List.of(),
            List.of(),
            counters,
            List.of(),
            draft,
            Map.of(),
            Tail.EMPTY,
            0,
            null,
            null));
  }

  private void lease(long id) {
    lastCollectionId = Math.max(lastCollectionId, id);
    receipts.discardStaged(); // No restore of a whole catalog can take effect now.
    revisions.mark(List.of(RestoreLease.held(id)), uploadEpoch, floor);
  }

  private void restore(CollectionState state) {
    var edit = new CollectionEdit(state);
    edit.placedAt(++revision);
    add(edit.result());
    FileReceipts.ofRestored(state).forEach(receipts::put);
    revisions.mark(SubjectNames.ofRestored(state.spec()), uploadEpoch, floor);
  }

  private void drop(String name, long keptUntil) {
    if (keptUntil > 0) {
      keep(DroppedCollection.of(get(name), keptUntil));
    }
    revisions.drop(name, remove(name), uploadEpoch);
  }

  private void keep(DroppedCollection kept) {
    dropped.computeIfAbsent(kept.name(), _ -> new ArrayList<>()).add(kept);
  }

  private void discardDropped(String name, long id) {
    dropped.computeIfPresent(
        name, (_, all) -> all.removeIf(each -> each.id() == id) && all.isEmpty() ? null : all);
  }

  /** Returns the collection's id. */
  public long remove(String name) {
    CollectionState gone = Objects.requireNonNull(collections.remove(name), name);
    countTail(gone, -1);
    usage.forgetCollection(gone.spec().id());
    tailCopyBytes -= gone.draft() == null ? 0 : tailBytesOfOwner(name);
    drafts.computeIfPresent(
        DraftName.owner(name), (_, names) -> names.remove(name) && names.isEmpty() ? null : names);
    Counters last = gone.counters();
    floor = Math.max(floor, Math.max(last.version(), last.change()));
    revision++;
    return gone.spec().id();
  }

  private void save(CollectionEdit edit, CatalogRecord.Saved saved) {
    long change = edit.save(saved.change(), saved.external());
    if (saved.change() instanceof Change.Seal && get(saved.collection()).spec().opaque()) {
      edit.markMoved(saved.sources());
    }
    edit.reach(saved.sources());
    receipts.charge(saved.collection(), saved.keys().size());
    saved.keys().forEach(key -> receipts.put(new Receipt(key, saved.digest(), change)));
    saved.writes().forEach(write -> keepReceipt(saved.collection(), write, change));
  }

  private void countWrites(CatalogRecord.Saved saved) {
    Written written =
        Objects.requireNonNullElseGet(
            saved.written(), () -> Written.byRowsOf(saved.change(), saved.writes().size()));
    if (written.writes() > 0) {
      countWrites(saved, written.writes(), written.lines());
    }
  }

  private void countWrites(CatalogRecord.OfCollection record, long writes, long rows) {
    usage.written(get(DraftName.owner(record.collection())).spec().id(), writes, rows);
  }

  private void keepReceipt(String collection, CatalogRecord.Write write, long change) {
    receipts.put(collection, write.asKept(collection), change);
  }

  private void append(CollectionEdit edit, CatalogRecord.Appended record) {
    long change = edit.append(record, ageOf(record.collection()));
    edit.reach(record.sources());
    keepReceipt(record.collection(), record.write(), change);
    long rows = 0;
    for (ShardLines lines : record.lines()) {
      rows += lines.rows();
    }
    countWrites(record, 1, rows);
  }

  /** For the upgrader. The collection must keep its shards. */
  public void replace(CollectionState after) {
    CollectionState before = get(after.spec().name());
    collections.put(after.spec().name(), after);
    countTail(before, -1);
    countTail(after, 1);
  }

  private void edit(CatalogRecord.OfCollection record, Consumer<CollectionEdit> change) {
    CollectionState before = collection(record.collection()).orElseThrow();
    var edit = new CollectionEdit(before);
    change.accept(edit);
    CollectionState after = edit.result();
    if (before.spec().shards() != after.spec().shards()) {
      edit.placedAt(++revision); // A node may have been left with no shard.
      after = edit.result();
    }
    collections.put(record.collection(), after);
    countTail(before, -1);
    countTail(after, 1);
  }

  /** The heap that all collections' tails take. */
  public long tailBytes() {
    return tailBytes;
  }

  /** The same with the copies that their drafts have taken, or will. */
  public long tailBytesWithCopies() {
    return tailBytes + tailCopyBytes;
  }

  /** How many collections have entries in their tails. */
  public int tails() {
    return tails;
  }

  private long tailBytesOfOwner(String draft) {
    return collection(DraftName.owner(draft)).map(it -> it.tail().log().heapBytes()).orElse(0L);
  }

  private void countTail(CollectionState state, int sign) {
    int copies = drafts.getOrDefault(state.spec().name(), List.of()).size();
    tailCopyBytes += state.tail().log().heapBytes() * copies * sign;
    tailBytes += sign * state.tail().log().heapBytes();
    tails += state.tail().isEmpty() ? 0 : sign;
  }

  /** The present moment. */
  public WriteToken token() {
    return new WriteToken(uploadEpoch, revisions.latest(), cell().inTokens());
  }

  public CellId cell() {
    return directory.cells().map(Cells::self).orElse(CellId.FIRST);
  }

  public Revisions revisions() {
    return revisions;
  }

  public long position() {
    return position;
  }

  public long term() {
    return term;
  }

  public long revision() {
    return revision;
  }

  public long floor() {
    return floor;
  }

  /** The feature level, which decides how records are replayed, whatever the release. */
  public int level() {
    return level;
  }

  public Provenance provenance() {
    return provenance;
  }

  public CellDirectory directory() {
    return directory;
  }

  public long lastCollectionId() {
    return lastCollectionId;
  }

  public boolean hasHadCollections() {
    return lastCollectionId != provenance.lastIdWhileNew();
  }

  public long uploadEpoch() {
    return uploadEpoch;
  }

  /** The upload epochs that restores have jumped over, and that took no time. */
  public long skippedEpochs() {
    return skippedEpochs;
  }

  /** The upload epochs that have really passed. */
  public long age() {
    return uploadEpoch - skippedEpochs;
  }

  /**
   * The time by which a collection and its drafts date their revisions. One that was restored from
   * another cluster, or another day, keeps its own. By this catalog's, its deleted rows' revisions
   * could all expire at once, and a replayed feed would bring those rows back ({@code
   * SavedCollectionTest}).
   */
  public long ageOf(String name) {
    CollectionState owner = collections.get(DraftName.owner(name));
    return age() + (owner == null ? 0 : owner.ageOffset());
  }

  /** Files of upload epochs below this one can never be committed. */
  public long uploadFloor() {
    return uploadEpoch - OPEN_EPOCHS;
  }

  public UsageTotals usage() {
    return usage;
  }

  public Receipts receipts() {
    return receipts;
  }

  public Optional<Registration> node(String id) {
    return Optional.ofNullable(nodes.get(id));
  }

  public Collection<Registration> nodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  public Optional<CollectionState> collection(String name) {
    return Optional.ofNullable(collections.get(name));
  }

  public Collection<CollectionState> collections() {
    return Collections.unmodifiableCollection(collections.values());
  }

  /** The checkpoints that drops have left, by name and then oldest first. */
  public List<DroppedCollection> dropped() {
    return dropped.values().stream().flatMap(List::stream).toList();
  }

  public List<DroppedCollection> dropped(String name) {
    return List.copyOf(dropped.getOrDefault(name, List.of()));
  }

  /** The names of a collection's drafts, oldest first. */
  public List<String> draftsOf(String collection) {
    return List.copyOf(drafts.getOrDefault(collection, List.of()));
  }

  /** Whether a delete in the collection may have a revision to take along to one of its drafts. */
  public boolean draftsNeedDeletesOf(CollectionState owner) {
    return draftsOf(owner.spec().name()).stream()
        .map(name -> Objects.requireNonNull(collection(name).orElseThrow().draft()))
        .anyMatch(
            draft ->
                draft.sinceFork() != null
                    && !draft.sinceFork().noRevisions()
                    && draft.takesWritesOf(owner));
  }
}
