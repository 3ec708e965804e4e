package dev.tidemark.sim;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.collection.Transfer;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.entry.Answer;
import dev.tidemark.core.entry.Part;
import dev.tidemark.core.entry.Read;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Served;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.Version;
import dev.tidemark.sim.Violation.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks promises 1, 3 and 4. It follows the log one record at a time, and works out from the
 * writers' own rows what each shard must show after each seal.
 */
final class History {
  private static final int MAX_ABANDONED_PER_SECOND = 20;

  /** What one collection must hold. */
  private static final class Truth {
    final Map<Integer, Row> latest = new HashMap<>();
    final Set<Long> writes = new HashSet<>();

    /** Each shard's digest as of each seal. */
    final TreeMap<Long, long[]> digests = new TreeMap<>();

    /** Every version that may have been current. */
    final Map<Long, Version> published = new HashMap<>();

    long edition;

    /** The newest that the log lets a leader offer, and the last write that one has offered. */
    @Nullable Served served;

    long inService;

    final Deque<Long> abandonedAtMs = new ArrayDeque<>();

    /** When each seal that is not yet in service was offered. */
    final TreeMap<Long, Long> offeredAtMs = new TreeMap<>();

    /** Of a draft: what took effect of each of the collection's seals that it has yet to get. */
    final Deque<List<Row>> owed = new ArrayDeque<>();

    /** Of a draft: those that lie on top of its own rows, and these rows. */
    final List<List<Row>> onTop = new ArrayList<>();

    @Nullable Map<Integer, Row> beneath;

    /** Of a draft: the collection's outcomes with a revision, and its edition, at the start. */
    List<Row> revised = List.of();

    long beganIn;

    /** Of a copy: the seal that brings the last of the collection's rows. */
    long filledBy;

    /** Of a draft: how many seals it has noted since the fork. */
    int followed;

    final Map<String, Map<Integer, Row>> checkpoints = new HashMap<>();

    /** Of a following copy: its seals by number, and which of them were its collection's. */
    @Nullable TreeMap<Long, Applied> applied;

    final Set<Long> mirrored = new HashSet<>();

    /** Applies one seal's rows, and returns those that took effect. */
    List<Row> seal(long number, List<Row> rows) {
      long[] byShard = digests.lastEntry().getValue().clone();
      var effective = new ArrayList<Row>();
      var replaced = new HashMap<Integer, Optional<Row>>();
      if (applied != null) {
        applied.put(number, new Applied(rows, replaced));
      }
      for (Row row : rows) {
        Row before = latest.get(row.id());
        if (applied != null) {
          replaced.putIfAbsent(row.id(), Optional.ofNullable(before));
        }
        Row after = row.after(before);
        if (row.takesEffectAfter(before)) {
          effective.addAll(row.carried(Objects.requireNonNull(after)));
        }
        if (after != null) {
          latest.put(row.id(), after);
          byShard[row.shard(byShard.length)] +=
              after.digest() - (before == null ? 0 : before.digest());
        }
      }
      digests.put(number, byShard);
      return effective;
    }

    /** Has only its own of the seals from that one on, and is owed the others again. */
    void unfollow(long from) {
      var undone = new TreeMap<>(Objects.requireNonNull(applied).tailMap(from));
      for (Applied seal : undone.reversed().values()) {
        seal.replaced.forEach((id, row) -> latest.compute(id, (_, _) -> row.orElse(null)));
      }
      digests.tailMap(from).clear();
      undone.forEach(
          (number, seal) -> {
            if (mirrored.contains(number)) {
              owed.add(seal.rows);
            }
            seal(number, mirrored.contains(number) ? List.of() : seal.rows);
          });
    }

    /** Has these rows, and no others, from the change of that number on. */
    void replace(long number, int shards, Collection<Row> rows) {
      latest.clear();
      digests.put(number, new long[shards]);
      seal(number, List.copyOf(rows));
    }
  }

  private record Applied(List<Row> rows, Map<Integer, Optional<Row>> replaced) {}

  private record Offer(List<Row> rows, long atMs) {}

  private final Simulation sim;
  private final Catalog shadow = new Catalog();
  private final Map<Long, Truth> truths = new HashMap<>();
  private final Map<Long, String> names = new HashMap<>();

  /** By write: its rows, and the changes that have saved it. */
  private final Map<Long, Offer> offers = new HashMap<>();

  private final Map<Long, List<Long>> saved = new HashMap<>();

  /** By name, across drops: the highest version given out, and the highest that a client saw. */
  private final Map<String, Long> issued = new HashMap<>();

  private final Map<String, Long> seen = new HashMap<>();
  private final Set<String> dropped = new HashSet<>();

  History(Simulation sim) {
    this.sim = sim;
  }

  /** What a collection held at some moment. */
  static final class Kept {
    private final Truth truth = new Truth();
  }

  Kept keep(String collection) {
    var kept = new Kept();
    copyRows(truth(state(collection).spec()), kept.truth);
    return kept;
  }

  /** A restore has begun to copy files, for a collection that is to hold what was kept. */
  void restoring(long id, String name, Kept kept) {
    var truth = new Truth();
    copyRows(kept.truth, truth);
    truths.put(id, truth);
    names.put(id, name);
  }

  private static void copyRows(Truth from, Truth to) {
    to.latest.putAll(from.latest);
    to.digests.putAll(from.digests);
    to.checkpoints.putAll(from.checkpoints);
    to.edition = from.edition;
  }

  private void restored(CollectionState state) {
    checkNewest(state);
    serve(state);
  }

  void offered(List<Row> rows) {
    offers.put(rows.getFirst().write(), new Offer(rows, sim.clock.nowMs()));
  }

  void acknowledged(long write, long change) {
    if (!saved.getOrDefault(write, List.of()).contains(change)) {
      throw new Violation(
          Kind.LOST_DATA,
          "a write acknowledged as " + change + " is logged as " + saved.get(write));
    }
  }

  void committed(CatalogRecord record) {
    sim.trace("log", record::toString);
    sim.commands.committed(record);
    List<Waiting> waited =
        record instanceof CatalogRecord.Skipped r
            ? state(r.collection()).waiting().stream()
                .filter(it -> r.changes().contains(it.number()))
                .toList()
            : List.of();
    shadow.replay(record);
    switch (record) {
      case CatalogRecord.TermStarted _ -> sim.tally.terms++;
      case CatalogRecord.Created created -> create(state(created.spec().name()));
      case CatalogRecord.CollectionRestored r -> restored(r.state());
      case CatalogRecord.Drafted r -> draft(state(r.spec().name()), r.fromCurrent());
      case CatalogRecord.Followed r -> follow(state(r.collection()), 1);
      case CatalogRecord.FollowedTail r -> followAll(state(r.collection()));
      case CatalogRecord.Staged r -> stage(state(r.name()), r.checkpoint());
      case CatalogRecord.Carried r -> carry(state(r.collection()), r);
      case CatalogRecord.Skipped r -> skip(state(r.collection()), waited);
      case CatalogRecord.Lifted r -> lift(state(r.collection()));
      case CatalogRecord.Unfollowed r -> truth(state(r.collection()).spec()).unfollow(r.from());
      case CatalogRecord.Published r ->
          publish(state(r.collection()), state(r.draft()), r.discards());
      case CatalogRecord.RolledBack r -> rollBack(state(r.collection()), r.checkpoint());
      case CatalogRecord.Checkpointed r -> {
        Truth truth = truth(state(r.collection()).spec());
        truth.checkpoints.put(r.name(), new HashMap<>(truth.latest));
      }
      case CatalogRecord.Dropped drop -> dropped.add(drop.collection());
      case CatalogRecord.Saved save -> save(state(save.collection()), save.change());
      case CatalogRecord.Appended r ->
          seal(state(r.collection()), SimLines.rows(r.lines(), 0).stream());
      case CatalogRecord.CeilingSet r -> takeBack(state(r.collection()));
      case CatalogRecord.NextChosen next -> checkNewest(state(next.collection()));
      case CatalogRecord.NextAbandoned abandoned -> abandon(state(abandoned.collection()));
      // Giving up a change is progress, and cannot go on for ever.
      case CatalogRecord.Discarded discarded ->
          truth(state(discarded.collection()).spec()).abandonedAtMs.pollLast();
      case CatalogRecord.Promoted promoted -> promote(state(promoted.collection()));
      default -> {}
    }
    if (record instanceof CatalogRecord.OfCollection r) {
      shadow.collection(r.collection()).ifPresent(this::release);
    }
  }

  private void create(CollectionState state) {
    var truth = new Truth();
    truth.digests.put(0L, new long[state.spec().shards()]);
    truth.published.put(state.current().number(), state.current());
    truths.put(state.spec().id(), truth);
    names.put(state.spec().id(), state.spec().name());
    checkNewest(state);
  }

  private void stage(CollectionState stage, String checkpoint) {
    create(stage);
    Truth owner = truth(state(DraftName.owner(stage.spec().name())).spec());
    truth(stage.spec())
        .replace(
            stage.counters().change(),
            stage.newestSpec().shards(),
            Objects.requireNonNull(owner.checkpoints.get(checkpoint)).values());
  }

  private void save(CollectionState state, Change change) {
    for (StoredObject object : change.objects()) {
      if (!object.inLog() && !sim.store.hasFile(object.file())) {
        throw new Violation(Kind.LOST_DATA, object.file() + " was saved after it was deleted");
      }
    }
    Truth truth = truth(state.spec());
    if (truth.beneath != null && state.sinceFork().map(ChangesSinceFork::overlay).isEmpty()) {
      truth.followed -= truth.onTop.size(); // A pipeline's change has made them the draft's own.
      truth.onTop.clear();
      truth.beneath = change instanceof Change.Seal ? truth.beneath : null;
    }
    switch (change) {
      case Change.Seal seal ->
          seal(
              state,
              seal.segments().stream().flatMap(content -> sim.engine.rows(content).stream()));
      case Change.Compact _ -> sim.tally.compactions++;
      case Change.Swap _ -> sim.tally.swaps++;
      case Change.Fold _ -> sim.tally.folds++;
      case Change.Flush flush -> {
        sim.tally.flushes++;
        sim.tally.mergedFlushes += flush.inputs().isEmpty() ? 0 : 1;
      }
      case Change.Withdraw _ -> throw new AssertionError("no simulated pipeline withdraws a seal");
    }
  }

  private void seal(CollectionState state, Stream<Row> logged) {
    long number = state.counters().change();
    Truth truth = truth(state.spec());
    var rows = new ArrayList<Row>();
    List<Long> writes = logged.map(Row::write).distinct().toList();
    for (long write : writes) {
      // A client's write that is still awaited when its collection is created again may be in both.
      boolean renewable = sim.commands.isFromClient(write);
      Offer offer = renewable ? offers.get(write) : offers.remove(write);
      if (offer == null || (renewable && !truth.writes.add(write))) {
        throw new Violation(Kind.WRONG_ANSWER, "write " + write + " was saved twice");
      }
      rows.addAll(offer.rows);
      truth.offeredAtMs.merge(number, offer.atMs, Math::min);
      saved.computeIfAbsent(write, _ -> new ArrayList<>(1)).add(number);
    }
    if (truth.beneath != null || (state.opening() != null && state.draft() == null)) {
      throw new Violation(
          Kind.LOST_DATA, state.spec().name() + " saved a write where it could be taken away");
    }
    List<Row> effective = truth.seal(number, rows);
    for (String name : shadow.draftsOf(state.spec().name())) {
      truth(state(name).spec()).owed.add(effective);
    }
    sim.tally.seals++;
    sim.tally.patches += rows.stream().filter(row -> row.kind() == Row.Kind.PATCH).count();
  }

  /** A copy for other shards arrives one of the old shards at a time. */
  private void draft(CollectionState state, boolean fromCurrent) {
    create(state);
    CollectionState owner = state(DraftName.owner(state.spec().name()));
    int shards = owner.newestSpec().shards();
    truth(state.spec()).beganIn = truth(owner.spec()).edition;
    truth(state.spec()).revised =
        truth(owner.spec()).latest.values().stream().filter(row -> row.revision() > 0).toList();
    Collection<Row> rows = fromCurrent ? truth(owner.spec()).latest.values() : List.of();
    for (Waiting seal : state.waiting()) {
      int upTo =
          seal.equals(state.waiting().getLast())
              ? shards
              : seal.pieces().getFirst().shards().first();
      truth(state.spec())
          .replace(
              seal.number(),
              state.spec().shards(),
              rows.stream().filter(row -> row.shard(shards) <= upTo).toList());
      truth(state.spec()).filledBy = seal.number();
    }
    if (state.waiting().isEmpty() && rows.stream().anyMatch(row -> !row.delete())) {
      throw new Violation(Kind.LOST_DATA, state.spec().name() + " was copied from nothing");
    }
  }

  private void followAll(CollectionState draft) {
    Truth truth = truth(draft.spec());
    boolean mirrors = Objects.requireNonNull(draft.draft()).mirrors();
    follow(draft, truth.owed.size() + (mirrors ? 0 : truth.onTop.size() - truth.followed));
  }

  private void follow(CollectionState draft, int writes) {
    Draft its = Objects.requireNonNull(draft.draft());
    truth(draft.spec()).followed += its.overrun() ? 0 : writes;
    if (its.mirrors() && !its.overrun()) {
      Truth truth = truth(draft.spec());
      truth.applied = Objects.requireNonNullElseGet(truth.applied, TreeMap::new);
      truth.mirrored.add(draft.counters().change());
      truth.seal(
          draft.counters().change(),
          IntStream.range(0, writes)
              .mapToObj(_ -> truth.owed.remove())
              .flatMap(List::stream)
              .toList());
    }
  }

  /** A draft that has missed a write is owed more than it has noted. */
  private void carry(CollectionState draft, CatalogRecord.Carried record) {
    boolean tombstones = record.tombstones();
    Truth truth = truth(draft.spec());
    truth.beneath = Objects.requireNonNullElse(truth.beneath, new HashMap<>(truth.latest));
    long last = draft.counters().change();
    if (tombstones) {
      long laidAs =
          draft.sealsBehindNext().reversed().stream()
              .filter(
                  seal ->
                      seal.transfer() != null && seal.transfer().kind() == Transfer.Kind.TOMBSTONES)
              .findFirst()
              .orElseThrow()
              .number();
      truth.seal(
          laidAs,
          truth.revised.stream()
              .flatMap(row -> row.laidOver(truth.latest.get(row.id())).stream())
              .toList());
    }
    var rows = new ArrayList<Row>();
    while (!record.withoutEntries() && truth.onTop.size() < truth.followed) {
      truth.onTop.add(truth.owed.remove());
      rows.addAll(truth.onTop.getLast());
      if (draft.spec().opaque() && truth.onTop.size() < truth.followed) {
        // No worker joins an engine's own seals, so a version may end at any of them.
        truth.seal(last - (truth.followed - truth.onTop.size()), rows);
        rows.clear();
      }
    }
    if (!tombstones || last > truth.digests.lastKey()) {
      truth.seal(last, rows);
    }
  }

  private void lift(CollectionState draft) {
    Truth truth = truth(draft.spec());
    truth.onTop.reversed().forEach(truth.owed::addFirst);
    truth.onTop.clear();
    replace(draft, Objects.requireNonNull(truth.beneath));
    truth.beneath = null;
  }

  private void publish(CollectionState state, CollectionState draft, boolean discards) {
    Truth its = truth(draft.spec());
    if (DraftName.isStage(draft.spec().name())) {
      replace(state, its.latest);
      sim.tally.rollbacks++;
      return;
    }
    if (!discards && (!its.owed.isEmpty() || its.beganIn != truth(state.spec()).edition)) {
      throw new Violation(
          Kind.LOST_DATA, draft.spec().name() + " was published over a change that it never saw");
    }
    if (discards && !its.onTop.isEmpty()) {
      throw new Violation(Kind.WRONG_ANSWER, draft.spec().name() + " kept what it was to discard");
    }
    replace(state, truth(draft.spec()).latest);
    sim.tally.publishes++;
    sim.tally.reshards += state.spec().shards() == draft.spec().shards() ? 0 : 1;
  }

  private void rollBack(CollectionState state, String checkpoint) {
    replace(state, Objects.requireNonNull(truth(state.spec()).checkpoints.get(checkpoint)));
    sim.tally.rollbacks++;
  }

  private void replace(CollectionState state, Map<Integer, Row> rows) {
    truth(state.spec()).edition = state.counters().change();
    truth(state.spec())
        .replace(state.counters().change(), state.newestSpec().shards(), rows.values());
  }

  private void checkNewest(CollectionState state) {
    Version version = state.newest();
    String name = state.spec().name();
    if (version.number() <= issued.getOrDefault(name, 0L)
        || version.through() < state.current().through()) {
      throw new Violation(Kind.WENT_BACKWARDS, name + " went to version " + version.number());
    }
    issued.put(name, version.number());
    if (DraftName.isFixedStage(name)) {
      return; // It has only some of a checkpoint's segments, and nobody searches it.
    }
    List<TailEntry> overtaken =
        state.tail().log().read(version.tail().flushed(), version.tail().through());
    long[] shown =
        sim.engine
            .open(
                version.views().size(),
                version.pieces(),
                overtaken.isEmpty() ? List.of() : List.of(state.cutOf(overtaken)))
            .digests();
    if (!Arrays.equals(shown, truth(state.spec()).digests.get(version.through()))) {
      throw new Violation(Kind.LOST_DATA, name + " lacks the rows of its seals in " + version);
    }
  }

  private void abandon(CollectionState state) {
    Deque<Long> times = truth(state.spec()).abandonedAtMs;
    times.add(sim.clock.nowMs());
    if (times.size() > MAX_ABANDONED_PER_SECOND && sim.clock.nowMs() - times.remove() < 1_000) {
      throw new Violation(Kind.PROTOCOL, state.spec().name() + " keeps abandoning its next");
    }
    sim.tally.abandonedNexts++;
  }

  /**
   * Only a draft or a sleeper may serve writes that no node has opened, and none a rewrite unread.
   */
  private void skip(CollectionState state, List<Waiting> changes) {
    List<Waiting> rewrites = changes.stream().filter(it -> !(it instanceof Waiting.Seal)).toList();
    if (!rewrites.isEmpty()
        && (state.spec().opaque()
            ? state.draft() == null
            : !rewrites.stream()
                .flatMap(it -> it.objects().stream())
                .allMatch(sim.store::wasReadBack))) {
      throw new Violation(Kind.EARLY_PROMOTION, state.spec().name() + " took an unread rewrite");
    }
    if (state.draft() == null
        && !state.isAsleep()
        && (changes.isEmpty() || !rewrites.equals(changes))) {
      throw new Violation(Kind.EARLY_PROMOTION, state.spec().name() + " skipped a load");
    }
    if (!truth(state.spec()).published.containsKey(state.current().number())) {
      checkNewest(state);
      truth(state.spec()).published.put(state.current().number(), state.current());
    }
    truth(state.spec()).offeredAtMs.headMap(state.served().through(), true).clear();
    serve(state);
  }

  private void promote(CollectionState state) {
    sim.barrier.promoted(state);
    truth(state.spec()).published.put(state.current().number(), state.current());
    serve(state);
    sim.tally.promotions++;
  }

  private void serve(CollectionState state) {
    release(state);
    inService(state.spec().name(), state.served());
  }

  /** Notes the versions that a record lets a leader offer: a base, or one for each entry. */
  private void release(CollectionState state) {
    Truth truth = truth(state.spec());
    Served was = truth.served;
    Served now = state.served();
    if (now.equals(was)) {
      return;
    }
    if (was != null && (now.version() <= was.version() || now.through() < was.through())) {
      throw new Violation(
          Kind.WENT_BACKWARDS, state.spec().name() + " went from " + was + " to " + now);
    }
    truth.served = now;
    issued.merge(state.spec().name(), now.version(), Math::max);
    publish(state, now.version(), now.through());
    if (was != null && !state.tail().isCapped()) {
      long version = now.version();
      for (TailEntry entry : state.tail().log().read(was.length(), now.length()).reversed()) {
        publish(state, version--, entry.change());
      }
    }
  }

  private void publish(CollectionState state, long version, long through) {
    Version base = state.current();
    truth(state.spec())
        .published
        .put(version, new Version(version, through, base.views(), base.pieces()));
  }

  /** No answer has named a version above a ceiling, and none may. */
  private void takeBack(CollectionState state) {
    Truth truth = truth(state.spec());
    Served now = state.served();
    Version kept = truth.published.get(now.version());
    if (kept == null
        || kept.through() != now.through()
        || newestSeen(state.spec().name()) > now.version()) {
      throw new Violation(
          Kind.WENT_BACKWARDS,
          state.spec().name() + " got a ceiling at " + now + ", below a floor");
    }
    truth.published.keySet().removeIf(version -> version > now.version());
    truth.served = now;
    sim.tally.ceilings++;
  }

  /** A base has been promoted, or an entry has been told of a length. */
  void inService(String collection, Served now) {
    Truth truth = truth(state(collection).spec());
    truth.inService = Math.max(truth.inService, now.through());
    Map<Long, Long> served = truth.offeredAtMs.headMap(now.through(), true);
    served.values().forEach(atMs -> sim.tally.freshnessMs.add(sim.clock.nowMs() - atMs));
    served.clear();
  }

  /** The newest write that has been put in service. The catalog says only what may be. */
  long servedThrough(String collection) {
    CollectionState state = state(collection);
    return Math.max(state.current().through(), truth(state.spec()).inService);
  }

  void answered(SimSearch search, Answer<SimSearch.Found> answer) {
    String what = "an answer of " + search.collection + " at version " + answer.version();
    Truth truth = truth(answer.spec());
    Version version = truth.published.get(answer.version());
    if (version == null || version.through() != answer.through()) {
      throw new Violation(Kind.WRONG_ANSWER, what + " names a version that was never current");
    }
    if (version.through() < truth.filledBy) {
      throw new Violation(Kind.WRONG_ANSWER, what + " is of a copy that was not filled yet");
    }
    long[] digests = Objects.requireNonNull(truth.digests.get(version.through()));
    ShardSet missing = answer.spec().allShards();
    for (Part<SimSearch.Found> part : answer.parts()) {
      ShardSet shards = part.views().shards();
      var read = new Version(0, 0, List.of(), part.found().pieces());
      if (!missing.containsAll(shards)
          || part.found().digest() != SimEngine.sum(digests, shards)
          || !read.piecesOf(shards).equals(version.piecesOf(shards))) {
        throw new Violation(Kind.WRONG_ANSWER, what + " has " + part);
      }
      missing = missing.minus(shards);
    }
    if (!missing.isEmpty()) {
      throw new Violation(Kind.WRONG_ANSWER, what + " lacks shards " + missing);
    }
    boolean asAsked =
        switch (search.read) {
          case Read.Current current -> answer.through() >= current.minChange();
          case Read.NextPage page -> answer.version() == page.version();
        };
    if (!asAsked || answer.version() < search.floor) {
      throw new Violation(
          Kind.WENT_BACKWARDS, what + " follows one at " + search.floor + ", for " + search.read);
    }
    seen.merge(search.collection, answer.version(), Math::max);
  }

  void deleting(List<String> files) {
    var used = new HashMap<Long, Set<String>>();
    for (String file : files) {
      long id = FileName.parse(file).orElseThrow().collectionId();
      if (used.computeIfAbsent(id, this::filesOf).contains(file)) {
        throw new Violation(Kind.LOST_DATA, file + " was deleted while the catalog uses it");
      }
    }
  }

  private Set<String> filesOf(long collectionId) {
    String owner = DraftName.owner(Objects.requireNonNull(names.get(collectionId)));
    return Stream.concat(Stream.of(owner), shadow.draftsOf(owner).stream())
        .flatMap(name -> shadow.collection(name).stream())
        .flatMap(state -> state.files().stream())
        .collect(Collectors.toSet());
  }

  /** What each shard's saved rows take, without deleted ones. */
  long[] liveBytes(CollectionSpec spec) {
    Truth truth = truth(spec);
    long[] byShard = new long[truth.digests.lastEntry().getValue().length];
    for (Row row : truth.latest.values()) {
      byShard[row.shard(byShard.length)] += row.delete() ? 0 : row.bytes();
    }
    return byShard;
  }

  long newestSeen(String collection) {
    return seen.getOrDefault(collection, 0L);
  }

  boolean mayBeAbsent(String collection) {
    return dropped.contains(collection);
  }

  private CollectionState state(String name) {
    return shadow.collection(name).orElseThrow();
  }

  private Truth truth(CollectionSpec spec) {
    return Objects.requireNonNull(truths.get(spec.id()));
  }

  /** The version of that number, if it has been current. */
  @Nullable Version published(CollectionSpec spec, long version) {
    return truth(spec).published.get(version);
  }
}
