package dev.tidemark.core.catalog.collection;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Definition;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Served;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailCut;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.Version;
import dev.tidemark.model.WriteLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that is durable about one collection. It is immutable, so a snapshot of the catalog is a list
 * of references.
 *
 * @param placedAt the directory revision at which its entries last changed
 * @param superseded former currents that some entry may still read, oldest first
 * @param waiting in order of number, and including the changes that are in next
 * @param checkpoints oldest first
 * @param draft null unless it is one
 * @param sources the position of each stream, as of the newest saved seal
 * @param ageOffset see {@code Catalog.ageOf}
 * @param furthest to be read by {@link FurthestPositions#of}
 * @param backedUp null unless 0.6.0 backed it up by itself
 */
public record CollectionState(
    CollectionSpec spec,
    Placement placement,
    long placedAt,
    Version current,
    @Nullable Step next,
    List<Version> superseded,
    List<Waiting> waiting,
    Counters counters,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Checkpoint> checkpoints,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Draft draft,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> sources,
    Tail tail,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long ageOffset,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FurthestPositions furthest,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BackupMark backedUp) {

  public CollectionState {
    sources = Objects.requireNonNullElse(sources, Map.of());
    tail = Objects.requireNonNullElse(tail, Tail.EMPTY); // Formats 1 to 4 have none.
    checkpoints = Objects.requireNonNullElse(checkpoints, List.of()); // Format 1 has none.
    // A first version names no definition yet, nor does any of formats 1 and 2.
    if (current.definition() == null) {
      current = current.naming(spec.definition());
      if (next != null) {
        next = new Step(next.version().naming(newest(spec, waiting).definition()), next.changes());
      }
    } else if (isSecondCopy(current.definition(), spec)) {
      current = current.naming(spec.definition());
    }
  }

  /** A snapshot is read back with the definition twice. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isSecondCopy(Definition named, CollectionSpec spec) {
    return named.fields() != spec.fields() && named.equals(spec.definition());
  }

  /** Whether it is on demand and no copy follows it. Those that it had may still be leaving. */
  @JsonIgnore
  public boolean isAsleep() {
    return spec.onDemand() && placement.following().isEmpty();
  }

  /**
   * Its rows alone: current, its tail, the waiting changes that cannot be made again, and
   * checkpoints. All else can be planned again, but for where its copies were split.
   */
  public CollectionState essence() {
    return new CollectionState(
        spec,
        draft == null
            ? new Placement(placement.asked(spec.copies()), List.of(), List.of(), List.of())
            : Placement.NONE,
        0,
        current,
        null,
        List.of(),
        SavedRows.unserved(this),
        counters,
        checkpoints,
        draft,
        sources,
        tail,
        ageOffset,
        furthest,
        backedUp);
  }

  /** The same with other lines in its tail. */
  public CollectionState with(WriteLog log) {
    return new CollectionState(
        spec,
        placement,
        placedAt,
        current,
        next,
        superseded,
        waiting,
        counters,
        checkpoints,
        draft,
        sources,
        tail.with(log),
        ageOffset,
        furthest,
        backedUp);
  }

  /**
   * Current with the part of the tail that is released. Only a leader knows what it has offered.
   */
  public Served served() {
    return new Served(
        current.number(),
        Math.max(current.number(), tail.version()),
        Math.max(current.through(), tail.length()),
        tail.length());
  }

  /** The longest length of its tail that passes no waiting seal or definition. */
  public long longestTail() {
    return longestTail(spec, current, waiting, tail);
  }

  /** A write may name a field that current still lacks. */
  public static long longestTail(
      CollectionSpec spec, Version current, List<Waiting> waiting, Tail tail) {
    if (!newest(spec, waiting).definition().equals(current.definition())) {
      return tail.length();
    }
    for (Waiting change : waiting) {
      if (change instanceof Waiting.Seal) {
        return tail.log().lastThrough(change.number());
      }
    }
    return tail.log().last();
  }

  /** The entries that came before one of current's seals, and so count among its segments. */
  public List<TailEntry> overtaken() {
    return tail.log().read(0, current.tail().through());
  }

  /** Some entries of its tail as a piece, whose id none of its segments has. */
  public Piece cutOf(List<TailEntry> entries) {
    return TailCut.of(spec.id(), counters.segment() + 1, entries);
  }

  /** The cuts that must be built before a node can load the rows that they are among. */
  public Stream<Piece> cuts() {
    return Stream.concat(
            Stream.ofNullable(opening()).map(Waiting.Seal::pieces),
            checkpoints.stream().map(each -> each.rows().pieces()))
        .filter(pieces -> !pieces.isEmpty())
        .map(List::getLast)
        .filter(Piece::isCut);
  }

  /** The publish or rollback that is saved and not yet current. Nothing waits before it. */
  public Waiting.@Nullable Seal opening() {
    return opening(waiting);
  }

  private static Waiting.@Nullable Seal opening(List<Waiting> waiting) {
    return !waiting.isEmpty()
            && waiting.getFirst() instanceof Waiting.Seal seal
            && seal.opensEdition()
        ? seal
        : null;
  }

  /** Whether current names an older definition than the one that has been acknowledged. */
  public boolean awaitsDefinition() {
    return !newestSpec().definition().equals(current.definition());
  }

  /** What new changes are built for. {@link #spec} is the newest of current's edition. */
  public CollectionSpec newestSpec() {
    return newest(spec, waiting);
  }

  public static CollectionSpec newest(CollectionSpec spec, List<Waiting> waiting) {
    Waiting.Seal opening = opening(waiting);
    return opening == null
        ? spec
        : spec.inEdition(opening.number(), Objects.requireNonNull(opening.transfer()).spec());
  }

  /** What a copy of these shards has of current or next, whose shards may be more or fewer. */
  public ShardSet shardsIn(Version version, ShardSet placed) {
    return placed.scaled(spec.shards(), version.views().size());
  }

  /** An edition enters a version alone, and a seal that is not converted yet enters none. */
  public boolean mayLoad(Waiting.Seal seal) {
    return !seal.needsConverting() && !seal.hasCut() && (seal.opensEdition() || opening() == null);
  }

  /**
   * Whether a version is something that the collection has been. A copy is filled through versions
   * that have none or some of its rows, and nothing is answered from those ({@code DraftsTest}).
   */
  public boolean isWhole(Version version) {
    return draft == null || version.through() >= draft.filled();
  }

  public Optional<ChangesSinceFork> sinceFork() {
    return Optional.ofNullable(draft).map(Draft::sinceFork);
  }

  public Optional<Checkpoint> checkpoint(String name) {
    return checkpoints.stream().filter(each -> each.name().equals(name)).findFirst();
  }

  /** Current, next or a superseded version, by number. */
  public Optional<Version> retained(long number) {
    if (current.number() == number) {
      return Optional.of(current);
    }
    if (next != null && next.version().number() == number) {
      return Optional.of(next.version());
    }
    for (Version version : superseded) {
      if (version.number() == number) {
        return Optional.of(version);
      }
    }
    return Optional.empty();
  }

  /** Every retained version, oldest first. */
  public List<Version> versions() {
    var versions = new ArrayList<>(superseded);
    versions.add(current);
    if (next != null) {
      versions.add(next.version());
    }
    return versions;
  }

  /** Next if there is one, and otherwise current. */
  public Version newest() {
    return next == null ? current : next.version();
  }

  /** The seal behind next that has this segment, if nodes are to load it as it is. */
  public Optional<Waiting.Seal> mendable(long segment) {
    return sealsBehindNext().stream()
        .filter(seal -> !seal.needsConverting())
        .filter(seal -> seal.segments().stream().anyMatch(each -> each.id() == segment))
        .findFirst();
  }

  public boolean inNext(Waiting change) {
    return next != null && next.changes().contains(change.number());
  }

  /** The waiting changes that are not in next. */
  public List<Waiting> behindNext() {
    return next == null ? waiting : waiting.stream().filter(change -> !inNext(change)).toList();
  }

  /** The seals among {@link #behindNext}. */
  public List<Waiting.Seal> sealsBehindNext() {
    long through = newest().through();
    var seals = new ArrayList<Waiting.Seal>();
    for (Waiting change : waiting) {
      if (change instanceof Waiting.Seal seal && seal.number() > through) {
        seals.add(seal);
      }
    }
    return seals;
  }

  /**
   * Every file in the store that a retained version, a waiting change, a checkpoint or a draft's
   * {@link ChangesSinceFork} uses.
   */
  public Set<String> files() {
    var files = new HashSet<String>();
    for (Version version : versions()) {
      for (Piece piece : version.pieces()) {
        addFiles(piece.content().objects(), files);
      }
    }
    for (Waiting change : waiting) {
      addFiles(change.objects(), files);
    }
    for (Checkpoint checkpoint : checkpoints) {
      checkpoint.rows().pieces().forEach(piece -> addFiles(piece.content().objects(), files));
    }
    sinceFork().stream()
        .flatMap(ChangesSinceFork::pieces)
        .forEach(piece -> addFiles(piece.content().objects(), files));
    return files;
  }

  private static void addFiles(List<StoredObject> objects, Set<String> files) {
    for (StoredObject object : objects) {
      if (!object.inLog()) {
        files.add(object.file());
      }
    }
  }

  /** Whether a change is a compaction by the cluster itself, which can always make it again. */
  public boolean isOwn(Waiting change) {
    return change instanceof Waiting.Compaction it && it.external() == null && !spec.opaque();
  }

  /** For each segment of current, the shards that a waiting compaction has taken from it. */
  public Map<Long, ShardSet> takenByCompactions() {
    var taken = new HashMap<Long, ShardSet>();
    for (Waiting change : waiting) {
      if (change instanceof Waiting.Compaction compaction) {
        compaction
            .inputs()
            .forEach(input -> taken.merge(input.segment(), input.shards(), ShardSet::union));
      }
    }
    return taken;
  }
}
