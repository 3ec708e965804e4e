package dev.tidemark.core.catalog;

import dev.tidemark.core.catalog.collection.Alterations;
import dev.tidemark.core.catalog.collection.BackupMark;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Counters;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.collection.FlushRules;
import dev.tidemark.core.catalog.collection.Followed;
import dev.tidemark.core.catalog.collection.FurthestPositions;
import dev.tidemark.core.catalog.collection.MovedPositions;
import dev.tidemark.core.catalog.collection.OpaqueCompaction;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Sources;
import dev.tidemark.core.catalog.collection.Step;
import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.catalog.collection.Transfer;
import dev.tidemark.core.catalog.collection.Unseen;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.catalog.collection.Withdrawal;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Copy;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailCut;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies one record to one collection: a mutable copy of a {@link CollectionState}. */
public final class CollectionEdit {
  private final CollectionState before;
  private CollectionSpec spec;
  private Placement placement;
  private long placedAt;
  private Version current;
  private @Nullable Step next;
  private final List<Version> superseded;
  private final List<Waiting> waiting;
  private long lastVersion;
  private long lastChange;
  private long lastSegment;
  private long lastSeal;
  private long rewrite;
  private long orderedAt;
  private @Nullable Unseen unseen;
  private List<Checkpoint> checkpoints;
  private @Nullable Draft draft;
  private Map<String, Long> sources;
  private Tail tail;
  private long ageOffset;
  private @Nullable FurthestPositions furthest;
  private @Nullable BackupMark backedUp;

  public CollectionEdit(CollectionState state) {
    before = state;
    spec = state.spec();
    placement = state.placement();
    placedAt = state.placedAt();
    current = state.current();
    next = state.next();
    superseded = new ArrayList<>(state.superseded());
    waiting = new ArrayList<>(state.waiting());
    lastVersion = state.counters().version();
    lastChange = state.counters().change();
    lastSegment = state.counters().segment();
    lastSeal = state.counters().seal();
    rewrite = state.counters().rewrite();
    orderedAt = state.counters().orderedAt();
    unseen = state.counters().unseen();
    checkpoints = state.checkpoints();
    draft = state.draft();
    sources = state.sources();
    tail = state.tail();
    ageOffset = state.ageOffset();
    furthest = state.furthest();
    backedUp = state.backedUp();
  }

  public CollectionState result() {
    release();
    return new CollectionState(
        spec,
        placement,
        placedAt,
        current,
        next,
        List.copyOf(superseded),
        List.copyOf(waiting),
        new Counters(lastVersion, lastChange, lastSegment, lastSeal, rewrite, orderedAt, unseen),
        checkpoints,
        draft,
        sources,
        tail,
        ageOffset,
        furthest,
        backedUp);
  }

  /**
   * Lets each entry be served that nothing holds back, and gives it a version of its own. A leader
   * may then offer any of those lengths without a record, and every leader names it alike.
   */
  private void release() {
    if (!tail.isCapped() && tail.log().last() > tail.length()) {
      long longest = CollectionState.longestTail(spec, current, waiting, tail);
      if (longest > tail.length()) {
        lastVersion += tail.log().countThrough(longest) - tail.log().countThrough(tail.length());
        tail = tail.promoted(longest, lastVersion);
      }
    }
  }

  void cap(long length, long version) {
    if (length > tail.length()) {
      throw new IllegalArgumentException("entry " + length + " has not been released");
    }
    tail = tail.promoted(length, version).capped(true);
  }

  void uncap() {
    tail = tail.capped(false);
  }

  /** Searches keep their definition until a version names this one. */
  void redefine(CollectionSpec newSpec) {
    spec = newSpec;
  }

  void place(Placement newPlacement, long revision) {
    if (!newPlacement.entries().equals(placement.entries())) {
      placedAt = revision;
    }
    placement = newPlacement;
  }

  void placedAt(long revision) {
    placedAt = revision;
  }

  public void ageOffset(long epochs) {
    ageOffset = epochs;
  }

  void backedUp(BackupMark latest) {
    backedUp = latest.after(backedUp);
  }

  void orderRewrite() {
    unseen = null;
    orderedAt = lastChange;
    rewrite = lastChange;
  }

  /** Returns the change's number. */
  long save(Change change, @Nullable Boolean external) {
    long number = ++lastChange;
    if (draft != null && (change instanceof Change.Seal || spec.opaque())) {
      sinceFork().changed();
    }
    switch (change) {
      case Change.Seal seal -> {
        List<Segment> segments = admit(seal.segments(), Segment.Origin.SEAL);
        waiting.add(
            new Waiting.Seal(number, segments, null, null, Alterations.of(before, seal), null));
        sealed();
      }
      case Change.Withdraw(long seal) -> withdraw(Withdrawal.of(before, seal).orElseThrow());
      case Change.Compact compact -> {
        var origin = compact.gather() ? Segment.Origin.GATHER : Segment.Origin.COMPACT;
        waiting.add(
            new Waiting.Compaction(
                number, compact.inputs(), admit(compact.outputs(), origin), external, 0));
      }
      case Change.Swap swap when current.piece(swap.segment()).isEmpty() -> mend(swap);
      case Change.Swap swap -> {
        ShardSet shards = current.piece(swap.segment()).orElseThrow().shards();
        waiting.add(new Waiting.Swap(number, swap.segment(), shards, swap.index()));
      }
      case Change.Fold fold -> fold(fold);
      case Change.Flush flush -> flush(flush);
    }
    return number;
  }

  private void withdraw(Withdrawal withdrawal) {
    Waiting.Seal rest = withdrawal.rest();
    MovedPositions moved = rest.moved();
    if (moved != null) {
      sources = moved.undo(sources);
      before.sinceFork().ifPresent(_ -> sinceFork().disown(moved.madeOwn()));
      rest = rest.with(MovedPositions.of(before, Map.of()));
    }
    waiting.set(waiting.indexOf(withdrawal.from()), rest);
  }

  /** Notes which sources the seal that has just been saved moves. */
  void markMoved(Map<String, Long> moved) {
    waiting.add(((Waiting.Seal) waiting.removeLast()).with(MovedPositions.of(before, moved)));
  }

  /** Returns the write's number. */
  long append(CatalogRecord.Appended write, long age) {
    if (draft == null) {
      tail = tail.append(++lastChange, lastSeal, age, write.patchCharge(), write.lines());
    } else {
      sinceFork().changed();
      addLines(before.newestSpec(), List.of(new TailEntry(0, age, 0, 0, write.lines())));
    }
    sealed();
    return lastChange;
  }

  /** Gives a draft, as its own next change, lines that were checked for {@code source}. */
  public void addLines(CollectionSpec source, List<TailEntry> entries) {
    List<TailEntry> own = entries.stream().map(each -> each.numbered(lastChange + 1)).toList();
    convert(Transfer.Kind.FOLLOWED, source, List.of(before.cutOf(own)), 0);
  }

  /** Raises the ceiling, as a sleeper's writes and all of an earlier release's lengths do. */
  public void promoteTail(long length, @Nullable List<Copy> leaders) {
    if (waiting.stream()
        .anyMatch(change -> change instanceof Waiting.Seal && change.number() <= length)) {
      throw new IllegalArgumentException("entry " + length + " passes over an older seal");
    }
    lead(leaders);
    tail = tail.promoted(length, ++lastVersion);
  }

  public void measureTail(Tail.Measure measure) {
    tail = tail.with(measure);
  }

  /** See {@link FlushRules}. */
  private void flush(Change.Flush flush) {
    if (flush.cut() != null) {
      replaceCut(flush);
    } else if (flush.last() <= tail.length()) {
      var origin = flush.inputs().isEmpty() ? Segment.Origin.GATHER : Segment.Origin.COMPACT;
      waiting.add(
          new Waiting.Compaction(
              lastChange, flush.inputs(), admit(flush.outputs(), origin), null, flush.last()));
    } else {
      tail = tail.without(flush.first(), flush.last());
      waiting.add(new Waiting.Seal(flush.last(), admit(flush.outputs(), Segment.Origin.FOLD)));
      waiting.sort(Comparator.comparingLong(Waiting::number));
    }
  }

  private void replaceCut(Change.Flush flush) {
    List<Piece> built =
        flush.outputs().stream()
            .map(
                content ->
                    Piece.whole(
                        new Segment(++lastSegment, flush.last(), Segment.Origin.GATHER, content)))
            .toList();
    UnaryOperator<List<Piece>> replace =
        pieces ->
            pieces.isEmpty() || !FlushRules.replaces(flush, pieces.getLast())
                ? pieces
                : Stream.concat(pieces.stream().limit(pieces.size() - 1L), built.stream()).toList();
    checkpoints =
        checkpoints.stream().map(each -> each.with(replace.apply(each.rows().pieces()))).toList();
    Waiting.Seal opening = before.opening();
    if (opening != null && opening.hasCut()) {
      Transfer edition = Objects.requireNonNull(opening.transfer());
      waiting.set(
          0,
          Waiting.Seal.of(
              opening.number(),
              replace.apply(opening.pieces()),
              edition.kind(),
              edition.spec(),
              edition.placedShards()));
    }
  }

  /** Gives a waiting seal another index: in place of a lost one, or as an opaque draft's swap. */
  private void mend(Change.Swap swap) {
    waiting.replaceAll(
        change ->
            change instanceof Waiting.Seal seal
                    && seal.segments().stream().anyMatch(each -> each.id() == swap.segment())
                ? new Waiting.Seal(
                    seal.number(),
                    seal.segments().stream()
                        .map(each -> each.id() == swap.segment() ? each.with(swap.index()) : each)
                        .toList(),
                    seal.transfer(),
                    seal.followed())
                : change);
  }

  private void sealed() {
    lastSeal = lastChange;
    draft = draft == null ? null : draft.afterOwn(lastChange);
  }

  /**
   * Replaces all rows, served or waiting, by {@code rows}.
   *
   * @param above no seal among them has a higher number, so every later write comes after them
   */
  public void openEdition(SavedRows rows, long above) {
    lastChange = Math.max(lastChange, above);
    next = null;
    waiting.clear();
    tail = tail.withoutUnserved();
    rewrite = 0;
    orderedAt = 0;
    sources = rows.sources();
    bring(Transfer.Kind.EDITION, rows.spec(), rows.pieces(), 0, rows.withdrawable());
    sealed();
  }

  /** Opens the edition of a publish or a rollback. */
  void switchTo(SavedRows rows, long above) {
    openEdition(rows, above);
    noteFurthest(FurthestPositions.of(before).afterSwitch(before.sources(), sources));
  }

  public void noteFurthest(FurthestPositions positions) {
    furthest = positions;
  }

  /** Fills a new draft: with the very segments if it can read them, and else shard by shard. */
  void copy(SavedRows rows) {
    List<Piece> pieces =
        rows.pieces().stream()
            .filter(piece -> !piece.isSummary() || spec.hasLayoutOf(rows.spec()))
            .toList();
    if (spec.readsSegmentsOf(rows.spec())) {
      openEdition(
          new SavedRows(spec, rows.through(), pieces, rows.sources(), rows.withdrawable()), 0);
      return;
    }
    sources = rows.sources();
    for (int shard = 0; shard < rows.spec().shards(); shard++) {
      List<Piece> its = Piece.cutTo(ShardSet.of(shard), pieces);
      if (!its.isEmpty()) {
        transfer(Transfer.Kind.COPY, rows.spec(), its);
      }
    }
  }

  SinceForkEdit sinceFork() {
    return new SinceForkEdit(this, before);
  }

  public Draft draft() {
    return Objects.requireNonNull(draft);
  }

  public void set(Draft newer) {
    draft = newer;
  }

  /** Gives a draft a write that was built for {@code source}, as its own next change. */
  public void follow(CollectionSpec source, List<Segment> write) {
    if (write.getFirst().origin() == Segment.Origin.LINES) {
      addLines(source, TailCut.entries(write.getFirst()));
      return;
    }
    lastSeal = ++lastChange;
    List<Segment> segments =
        admit(write.stream().map(Segment::content).toList(), Segment.Origin.SEAL);
    waiting.add(
        before.newestSpec().readsSegmentsOf(source)
            ? new Waiting.Seal(lastChange, segments)
            : Waiting.Seal.of(
                lastChange,
                segments.stream().map(Piece::whole).toList(),
                Transfer.Kind.FOLLOWED,
                source,
                spec.shards()));
  }

  /** Gives a draft, as its own next change, what a worker is to make of these pieces. */
  public void convert(Transfer.Kind kind, CollectionSpec source, List<Piece> pieces, long after) {
    bring(kind, source, pieces, after, List.of());
  }

  private void bring(
      Transfer.Kind kind,
      CollectionSpec source,
      List<Piece> pieces,
      long after,
      List<Long> withdrawable) {
    List<ShardSet> shards = pieces.stream().map(Piece::shards).toList();
    lastSeal = ++lastChange;
    waiting.add(
        new Waiting.Seal(
            lastChange,
            rename(pieces.stream().map(Piece::segment).toList()),
            new Transfer(kind, source, shards, spec.shards(), after, withdrawable)));
  }

  /** Marks the seals that this record has added. */
  void markFollowed(Followed mark) {
    for (int at = before.waiting().size(); at < waiting.size(); at++) {
      waiting.set(at, ((Waiting.Seal) waiting.get(at)).with(mark));
    }
  }

  /**
   * Takes back these seals of the collection's writes, and their positions, but for those of the
   * draft's {@code own} sources.
   */
  void unfollow(List<Waiting.Seal> dropped, List<String> own) {
    sources = Followed.ofAll(dropped).undo(sources, own);
    Set<Long> numbers = dropped.stream().map(Waiting.Seal::number).collect(Collectors.toSet());
    waiting.removeIf(change -> change instanceof Waiting.Seal && numbers.contains(change.number()));
    if (dropped.getLast().number() == lastSeal) {
      // Searches and publishes wait for a version with that number.
      waiting.add(new Waiting.Seal(lastSeal, List.of()));
      waiting.sort(Comparator.comparingLong(Waiting::number));
    }
  }

  /** Has a worker find anew what the newest seal, a delete by filter, matches. */
  void refilter() {
    var seal = (Waiting.Seal) waiting.removeLast();
    waiting.add(
        Waiting.Seal.of(
            seal.number(),
            seal.pieces(),
            Transfer.Kind.REFILTERED,
            before.newestSpec(),
            spec.shards()));
  }

  private void transfer(Transfer.Kind kind, CollectionSpec source, List<Piece> pieces) {
    convert(kind, source, pieces, 0);
    sealed();
  }

  /** The segments get ids of this collection, and their rows keep their seal numbers. */
  List<Segment> rename(List<Segment> segments) {
    return segments.stream()
        .map(old -> new Segment(++lastSegment, old.change(), old.origin(), old.content()))
        .toList();
  }

  public void advance(Map<String, Long> reached) {
    sources = Sources.advance(sources, reached);
  }

  /** Gives a draft these positions, but for those of its {@code own} sources. */
  void followPositions(Map<String, Long> positions, List<String> own) {
    var all = new TreeMap<>(positions);
    own.forEach(source -> all.compute(source, (_, _) -> sources.get(source)));
    sources = Collections.unmodifiableMap(all);
  }

  /** Saves the positions that came with a change of its own. */
  void reach(Map<String, Long> positions) {
    advance(positions);
    ChangesSinceFork sinceFork = draft == null ? null : draft.sinceFork();
    if (sinceFork != null && !positions.isEmpty()) {
      draft = draft().with(sinceFork.owning(positions.keySet()));
    }
  }

  public void keep(Checkpoint checkpoint) {
    forget(checkpoint.name());
    checkpoints = Stream.concat(checkpoints.stream(), Stream.of(checkpoint)).toList();
  }

  public void forget(String checkpoint) {
    checkpoints = checkpoints.stream().filter(each -> !each.name().equals(checkpoint)).toList();
  }

  private void fold(Change.Fold fold) {
    var inputs = Set.copyOf(fold.inputs());
    if (draft != null && sinceFork().fold(inputs, fold.outputs())) {
      return;
    }
    List<Waiting> run =
        waiting.stream()
            .filter(
                change ->
                    change.added().stream().anyMatch(segment -> inputs.contains(segment.id())))
            .toList();
    waiting.removeAll(run);
    var folded =
        new Waiting.Seal(run.getLast().number(), admit(fold.outputs(), Segment.Origin.FOLD));
    List<Waiting.Seal> seals = run.stream().map(Waiting.Seal.class::cast).toList();
    waiting.add(
        seals.stream().allMatch(Waiting.Seal::isFollowed)
            ? folded.with(Followed.ofAll(seals))
            : folded);
    waiting.sort(Comparator.comparingLong(Waiting::number));
  }

  private List<Segment> admit(List<Content> contents, Segment.Origin origin) {
    var segments = new ArrayList<Segment>();
    for (Content content : contents) {
      segments.add(new Segment(++lastSegment, lastChange, origin, content));
    }
    return List.copyOf(segments);
  }

  void position() {
    waiting.clear();
    waiting.addAll(OpaqueCompaction.positioned(before));
  }

  void discard(long number) {
    waiting.removeIf(change -> change.number() == number);
  }

  void chooseNext(List<Long> numbers) {
    var chosen = Set.copyOf(numbers);
    // A version's watermark promises every seal up to it.
    if (waiting.stream()
        .filter(Waiting.Seal.class::isInstance)
        .map(Waiting::number)
        .dropWhile(chosen::contains)
        .anyMatch(chosen::contains)) {
      throw new IllegalArgumentException("changes " + numbers + " pass over an older seal");
    }
    next =
        Step.from(
                current,
                ++lastVersion,
                waiting.stream().filter(change -> chosen.contains(change.number())).toList())
            .under(CollectionState.newest(spec, waiting).definition())
            .over(tail);
  }

  CollectionEdit skipVersion() {
    lastVersion++;
    return this;
  }

  CollectionEdit skipTo(long base) {
    spec = spec.withLost(new CollectionSpec.Gap(lastChange, base));
    lastVersion = base;
    lastChange = base;
    lastSegment = base;
    return this;
  }

  /** For the upgrader. */
  public void replaceSeals(UnaryOperator<Waiting.Seal> change) {
    waiting.replaceAll(each -> each instanceof Waiting.Seal seal ? change.apply(seal) : each);
  }

  void abandonNext() {
    next = null;
  }

  private void lead(@Nullable List<Copy> leaders) {
    if (leaders != null) {
      placement =
          new Placement(placement.serving(), placement.moving(), placement.leaving(), leaders);
    }
  }

  void promote(@Nullable List<Copy> leaders) {
    lead(leaders);
    Step step = Objects.requireNonNull(next, "there is no next to promote");
    superseded.add(current.naming(null)); // No node is given it again.
    current = step.version();
    next = null;
    trimTail();
    var entered = Set.copyOf(step.changes());
    if (!waiting.isEmpty()
        && waiting.getFirst()
            instanceof Waiting.Seal(long number, var _, Transfer edition, var _, var _, var _)
        && edition != null
        && entered.contains(number)) {
      placement = placement.scaled(spec.shards(), edition.spec().shards());
      spec = spec.inEdition(number, edition.spec());
    }
    waiting.removeIf(change -> entered.contains(change.number()));
    // A swap is moot once its segment has been compacted away.
    waiting.removeIf(
        change -> change instanceof Waiting.Swap swap && current.piece(swap.segment()).isEmpty());
  }

  void skip(CatalogRecord.Skipped skipped) {
    if (skipped.length() > 0) {
      promoteTail(skipped.length(), null);
      return;
    }
    chooseNext(skipped.changes());
    promote(null);
    var entered = Set.copyOf(skipped.changes());
    Version under = before.current();
    for (Waiting change : before.waiting()) {
      if (entered.contains(change.number()) && change.number() > rewrite) {
        unseen = Unseen.of(change, under).plus(Objects.requireNonNullElse(unseen, Unseen.NONE));
        under = under.pieces().isEmpty() ? current : under;
      }
    }
  }

  private void trimTail() {
    long flushed = current.tail().flushed();
    if (tail.log().lastThrough(Math.min(flushed, orderedAt)) > 0) {
      rewrite = lastChange; // The order was also for these entries, whose segments are newer.
    }
    tail = tail.trimmed(flushed);
    if (tail.version() > current.number()) {
      tail = tail.promoted(tail.length(), ++lastVersion); // Lengths went on while this base loaded.
    }
  }

  void retire(List<Long> numbers) {
    superseded.removeIf(version -> numbers.contains(version.number()));
  }
}
