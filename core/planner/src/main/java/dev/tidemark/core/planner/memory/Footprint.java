package dev.tidemark.core.planner.memory;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.state.Invariant;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ColumnPatches;
import dev.tidemark.model.Content;
import dev.tidemark.model.Copy;
import dev.tidemark.model.Definition;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.LargeRows;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TailSpan;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one collection's versions and changes cost a node that holds some of its shards. */
public final class Footprint {
  /**
   * What some shards of one version come to.
   *
   * @param wholeRows the rows of the segments that have no edits
   * @param wholeBytes the length of those segments
   * @param largeRows those of all the segments, and each one's other rows at their average
   * @param indexBytes the length of their indexes
   * @param segments those that have rows
   * @param indexes how many those have together
   */
  record Weight(
      long charge,
      long largestSegment,
      long wholeRows,
      long wholeBytes,
      List<LargeRows> largeRows,
      Map<IndexKind, Long> indexBytes,
      long segments,
      long indexes) {
    static final Weight NONE = new Weight(0, 0, 0, 0, List.of(), Map.of(), 0, 0);
  }

  private record IndexKind(String field, IndexSettings settings) {}

  /** Another analyzer can multiply an index by about this much. */
  private static final int REBUILT_GROWTH = 10;

  /**
   * A patched row is kept twice: as its node built it, and for the compaction that stores it, which
   * is one step however many rows it has. With no room for that, a node that patches had filled
   * took no write again ({@code PatchRoomTest}). A move may still take that room. The compaction
   * then lacks it, and shards move away for that ({@code HeadroomTest}).
   */
  private static final int PATCHED_COPIES = 2;

  private final ReplicaSet collection;

  /** The weights in {@link #weighed}. They follow each new version by its difference. */
  private final Map<ShardSet, Weight> weights = new HashMap<>();

  private final TailCharge tail;

  /** The segments with patches in the version of that number. */
  private List<Content> storedPatches = List.of();

  private long patchesOf;
  private Version weighed;
  private long expectedBytes;
  private long expectedUntil;

  Footprint(ReplicaSet collection) {
    this.collection = collection;
    tail = new TailCharge(collection);
    weighed = collection.state().newest();
  }

  public TailCharge tail() {
    return tail;
  }

  /** About the most that so many patches give as whole rows, wherever those rows are now. */
  long wholeRows(double count, ShardSet placed) {
    return wholeRows(count, placed, collection.state().newestSpec().indexes());
  }

  private long wholeRows(double count, ShardSet placed, Map<String, IndexSettings> wanted) {
    if (count == 0) {
      return 0;
    }
    long longest = ShardLines.MOST_PER_BYTE * collection.state().tail().log().bytesOfLongest(count);
    return Math.max(
        patchedRows(count, placed, wanted),
        Math.min(longest, TailCharge.BUILT_PER_CHARGE * tail.of(placed)));
  }

  /** How many of so many patches a flush may take, if the stored rows that they meet get a room. */
  public long patchesThatFit(long patches, long room) {
    Map<String, IndexSettings> indexes = collection.state().newestSpec().indexes();
    long fitting = 0;
    for (long tooMany = patches + 1; tooMany - fitting > 1; ) {
      long tried = tooMany > patches ? patches : (fitting + tooMany) / 2;
      if (patchedRows((double) tried, collection.allShards(), indexes) <= room) {
        fitting = tried;
      } else {
        tooMany = tried;
      }
    }
    return fitting;
  }

  /**
   * The room to keep for flushing one write with so many patches. A buffered patch holds only what
   * it names, and its flush gives the whole row. That takes the room of deletes for a while, a few
   * writes at a time. But no flush parts a write, so one whose rows are more needs room of its own.
   */
  long roomToFlush(int patches, ShardSet placed, Ledger ledger) {
    long rows = wholeRows(patches, placed);
    return rows > ledger.flushStep() ? PATCHED_COPIES * rows : 0;
  }

  /**
   * What a node builds when it opens a change, beside the objects that it loads: the whole rows of
   * a flush's patches, or the entries that a seal overtakes.
   */
  long toBuild(Waiting change, ShardSet shards) {
    CollectionState state = collection.state();
    if (state.tail().isEmpty() || state.opening() != null) {
      return 0;
    } else if (change instanceof Waiting.Compaction flush && flush.flushesTail()) {
      List<Content> outputs = flush.outputs().stream().map(Segment::content).toList();
      PatchedSizes.Sum patches = PatchedSizes.sum(outputs, shards);
      double count =
          Math.min(patches.count(), (double) tail.patchesBetween(0, flush.flushes(), shards));
      return patchedRows(count, shards, state.newestSpec().indexes())
          + patches.addedBytes()
          + ColumnPatches.charge(patches.layerBytes(), state.newest().all().segments());
    } else if (change instanceof Waiting.Seal seal) {
      return builtUnderSeal(sealBefore(seal), seal.number(), shards);
    }
    return 0;
  }

  private long sealBefore(Waiting.Seal seal) {
    CollectionState state = collection.state();
    long before = overtaken();
    long last = state.tail().log().lastThrough(seal.number());
    for (Waiting change : last > before ? state.waiting() : List.<Waiting>of()) {
      if (change.number() >= seal.number()) {
        break;
      }
      before = change instanceof Waiting.Seal ? change.number() : before;
    }
    return last > before ? before : seal.number();
  }

  private long builtUnderSeal(long after, long through, ShardSet shards) {
    return tail.built(after, through, shards)
        + wholeRows((double) tail.patchesBetween(after, through, shards), shards);
  }

  /** A flush that ends among overtaken entries has the rest of their part built again. */
  long rebuilt(Waiting change, ReplicaState replica) {
    if (!(change instanceof Waiting.Compaction flush && flush.flushesTail())) {
      return 0;
    }
    return Math.min(
        ShardLines.MOST_PER_BYTE * TailSpan.partBytes(replica.node().budgetBytes()),
        tail.built(flush.flushes(), overtaken(), replica.activeShards()));
  }

  /** Takes the creator's word, for some time, on what one copy will grow to. */
  public void expect(long bytes, long forMs) {
    expectedBytes = Math.min(bytes, Long.MAX_VALUE / ShardSet.MAX_SHARDS / 1024);
    expectedUntil = collection.now() + forMs;
  }

  /** What seals behind next add to a copy. */
  public long added(List<Waiting.Seal> seals, ShardSet placed) {
    return seals.isEmpty()
        ? 0
        : added(collection.state(), seals, placed, ofNewest(placed).charge());
  }

  /** An edition takes the place of all that came before it. */
  private static long added(
      CollectionState state, List<Waiting.Seal> seals, ShardSet placed, long ofNewest) {
    ShardSet shards = placed.scaled(state.spec().shards(), state.newestSpec().shards());
    long charge = 0;
    for (Waiting.Seal seal : seals) {
      if (!seal.alterations().isEmpty()) {
        charge += seal.chargeFor(shards);
      } else if (seal.transfer() == null) {
        for (Segment segment : seal.segments()) {
          charge += segment.content().shards().intersects(shards) ? segment.content().charge() : 0;
        }
      } else if (seal.opensEdition()) {
        charge += seal.chargeFor(placed) - ofNewest;
      }
    }
    return charge;
  }

  /** What a copy comes to with every saved write. */
  public long saved(ShardSet shards) {
    return ofNewest(shards).charge()
        + added(collection.backlog().seals(), shards)
        + tailBeside(collection.backlog().seals(), shards);
  }

  /** The same from a state alone, which reads all its segments. It is for advisers. */
  public static long saved(CollectionState state, ShardSet shards) {
    long newest = charge(state.newest(), state.shardsIn(state.newest(), shards));
    long tail = state.opening() == null ? TailCharge.of(state, shards) : 0;
    return newest + added(state, state.sealsBehindNext(), shards, newest) + tail;
  }

  /** What a copy comes to once these changes are in it, and what they replace has been freed. */
  long steady(ShardSet shards, List<Waiting.Seal> seals, List<Waiting> replacements) {
    long steady = ofNewest(shards).charge() + added(seals, shards) + tailBeside(seals, shards);
    for (Waiting change : replacements) {
      steady += growth(change, shards);
    }
    return steady;
  }

  /** An edition in next or among {@code seals} takes the tail's place too. */
  private long tailBeside(List<Waiting.Seal> seals, ShardSet shards) {
    Waiting.Seal opening = collection.state().opening();
    return opening != null && (!seals.isEmpty() || collection.state().inNext(opening))
        ? 0
        : tail.after(collection.state().newest().tail().flushed(), shards);
  }

  /** That, or what it is expected to grow to. */
  public long planned(ShardSet shards) {
    return Math.max(saved(shards), expected(shards));
  }

  public long expected(ShardSet shards) {
    return collection.now() < expectedUntil
        ? expectedBytes * shards.size() / collection.state().spec().shards()
        : 0;
  }

  Weight ofNewest(ShardSet placed) {
    if (placed.isEmpty()) {
      return Weight.NONE;
    }
    Version newest = collection.state().newest();
    if (weighed.number() != newest.number()) {
      follow(newest);
    }
    ShardSet shards = collection.state().shardsIn(newest, placed);
    Weight weight = weights.get(shards);
    if (weight == null) {
      // Shards that have since moved would otherwise be followed for ever.
      if (weights.size() > 2 * (1 + collection.replicas().size())) {
        weights.clear();
      }
      weight = weigh(newest.pieces(), shards);
      weights.put(shards, weight);
    }
    return weight;
  }

  private void follow(Version newest) {
    List<Piece> come = newest.piecesNotIn(weighed);
    List<Piece> gone = weighed.piecesNotIn(newest);
    weighed = newest;
    weights.replaceAll(
        (shards, old) -> {
          Weight more = weigh(come, shards);
          Weight less = weigh(gone, shards);
          long largest = Math.max(old.largestSegment(), more.largestSegment());
          return less.largestSegment() >= largest && more.largestSegment() < largest
              ? weigh(newest.pieces(), shards)
              : new Weight(
                  old.charge() + more.charge() - less.charge(),
                  largest,
                  old.wholeRows() + more.wholeRows() - less.wholeRows(),
                  old.wholeBytes() + more.wholeBytes() - less.wholeBytes(),
                  LargeRows.sum(
                      Stream.concat(
                          Stream.concat(old.largeRows().stream(), more.largeRows().stream()),
                          less.largeRows().stream().map(LargeRows::negated))),
                  followed(old.indexBytes(), more.indexBytes(), less.indexBytes()),
                  old.segments() + more.segments() - less.segments(),
                  old.indexes() + more.indexes() - less.indexes());
        });
  }

  private static Map<IndexKind, Long> followed(
      Map<IndexKind, Long> old, Map<IndexKind, Long> more, Map<IndexKind, Long> less) {
    var sum = new HashMap<>(old);
    more.forEach((kind, bytes) -> sum.merge(kind, bytes, Long::sum));
    less.forEach((kind, bytes) -> sum.merge(kind, -bytes, Long::sum));
    sum.values().removeIf(bytes -> bytes == 0);
    return sum;
  }

  private static Weight weigh(List<Piece> pieces, ShardSet shards) {
    long charge = 0;
    long largest = 0;
    long rows = 0;
    long bytes = 0;
    long segments = 0;
    long indexes = 0;
    var large = new ArrayList<LargeRows>(0);
    var indexBytes = new HashMap<IndexKind, Long>();
    for (Piece piece : pieces) {
      if (piece.shards().intersects(shards)) {
        Content content = piece.content();
        int whole = content.editCount() == 0 ? content.rowCount() - content.deleteCount() : 0;
        rows += whole;
        bytes += whole == 0 ? 0 : content.lengthOf(content.rowCount());
        large.addAll(PatchedSizes.ofRows(content));
        if (isIndexed(content)) {
          segments++;
          indexes += content.indexes().size();
        }
        for (Index index : content.indexes()) {
          var kind = new IndexKind(index.field(), index.settings());
          indexBytes.merge(kind, index.object().length(), Long::sum);
        }
        long its = content.charge();
        charge += its;
        largest = Math.max(largest, its);
      }
    }
    return new Weight(
        charge, largest, rows, bytes, LargeRows.sum(large.stream()), indexBytes, segments, indexes);
  }

  public static long charge(Version version, ShardSet shards) {
    long charge = 0;
    for (Piece piece : version.pieces()) {
      charge += piece.shards().intersects(shards) ? piece.content().charge() : 0;
    }
    return charge;
  }

  /** The charge of the largest segment that a copy has once next is current. For advisers. */
  public static long largestSegment(CollectionState state, ShardSet shards) {
    return weigh(state.newest().pieces(), state.shardsIn(state.newest(), shards)).largestSegment();
  }

  /** The same of a whole copy, with every saved seal. */
  static long largestSaved(CollectionState state) {
    return Math.max(
        largestSegment(state, state.spec().allShards()), largestOf(state.sealsBehindNext()));
  }

  private static long largestOf(List<Waiting.Seal> seals) {
    return seals.stream()
        .flatMap(seal -> seal.segments().stream())
        .mapToLong(it -> it.content().charge())
        .max()
        .orElse(0);
  }

  /** The charge of those of {@code contents} that have any of {@code shards}. */
  public static long charge(List<Content> contents, ShardSet shards) {
    long charge = 0;
    for (Content content : contents) {
      charge += content.shards().intersects(shards) ? content.charge() : 0;
    }
    return charge;
  }

  /** What a replacement adds to some shards of the newest version: its outputs less its inputs. */
  long growth(Waiting replacement, ShardSet shards) {
    Version newest = collection.state().newest();
    long growth = replacement.chargeFor(shards);
    if (replacement instanceof Waiting.Swap swap) {
      growth -=
          newest
              .piece(swap.segment())
              .filter(piece -> piece.shards().intersects(shards))
              .flatMap(piece -> piece.content().index(swap.index().field()))
              .map(index -> index.object().charge())
              .orElse(0L);
    } else if (replacement instanceof Waiting.Compaction compaction) {
      boolean settles = false;
      for (Change.Input input : compaction.inputs()) {
        Piece piece = newest.piece(input.segment()).orElse(null);
        settles |= piece != null && piece.content().editCount() > 0;
        ShardSet read = piece == null ? ShardSet.EMPTY : piece.shards().intersection(shards);
        if (piece != null && !read.isEmpty() && input.shards().containsAll(read)) {
          growth -= piece.content().charge();
        }
      }
      growth -= tail.through(compaction.flushes(), shards);
      if (settles && growth > 0) {
        // What it adds are rows that the nodes have patched, and then free.
        long patched = collection.replicas().stream().mapToLong(Footprint::patched).max().orElse(0);
        growth = Math.max(0, growth - patched);
      }
    }
    return growth;
  }

  /** What a replica's node has built from patches, which no version's charge includes. */
  public static long patched(ReplicaState replica) {
    return replica.patchedBytes();
  }

  /**
   * The same once it serves these shards, going by the copies that do. A move or a repair otherwise
   * began on a node that had room only for the objects ({@code RoomCheckTest}).
   */
  long patched(ReplicaState replica, ShardSet shards) {
    if (collection.isDraft() || replica.shardsWhere(ReplicaState::isInSync).containsAll(shards)) {
      return patched(replica);
    }
    return Math.max(patched(replica), builtFor(collection, shards).orElse(0));
  }

  /** About what the deletes take that a replica has, or is to load. */
  static long deletes(ReplicaState replica) {
    CollectionState state = replica.collection().state();
    return Stream.concat(
            state.newest().pieces().stream(),
            state.sealsBehindNext().stream().flatMap(seal -> seal.pieces().stream()))
        .filter(piece -> piece.shards().intersects(replica.activeShards()))
        .map(Piece::content)
        .filter(content -> content.deleteCount() > 0)
        .mapToLong(it -> (long) ((double) it.charge() * it.deleteCount() / it.rowCount()))
        .sum();
  }

  /**
   * What other index settings need at once: more room for the patches that wait, and room to build
   * overtaken entries again. A buffer takes no more under any settings.
   */
  long morePatchRoom(Map<String, IndexSettings> wanted, ShardSet placed) {
    List<Content> patches = waitingPatches();
    return patchRoom(patches, placed, wanted)
        - patchRoom(patches, placed)
        + tailRebuilt(wanted, placed)
        - tailRebuilt(collection.state().spec().indexes(), placed);
  }

  private long tailRebuilt(Map<String, IndexSettings> wanted, ShardSet placed) {
    Definition served = collection.state().current().definition();
    return served == null || served.indexes().equals(wanted)
        ? 0
        : builtUnderSeal(0, overtaken(), placed);
  }

  /** The entries up to this change are built into current, as a seal has overtaken them. */
  private long overtaken() {
    return collection.state().current().tail().through();
  }

  /** What a merge of waiting seals adds, with the rows that nodes must build from its output. */
  Growth ofMerge(List<Content> inputs, List<Content> outputs) {
    return new Growth.Rewrite(
        shards -> withPatchRoom(outputs, shards) - withPatchRoom(inputs, shards),
        shards -> largestCharge(outputs, shards));
  }

  /** What a seal of these segments adds to a copy. */
  long withPatchRoom(List<Content> contents, ShardSet placed) {
    return charge(contents, inNewestSpec(placed)) + patchRoom(contents, placed);
  }

  /** The charge of the largest of them that the copy loads. */
  long largestCharge(List<Content> contents, ShardSet placed) {
    ShardSet shards = inNewestSpec(placed);
    long largest = 0;
    for (Content content : contents) {
      largest = Math.max(largest, content.shards().intersects(shards) ? content.charge() : 0);
    }
    return largest;
  }

  /**
   * What a publish or rollback to these rows comes to. Without the rows that their patches give, a
   * rollback was saved and could never be opened ({@code RoomCheckTest}).
   *
   * @param draft one whose copies have built those rows, which then need not be estimated
   */
  Growth ofEdition(SavedRows rows, @Nullable ReplicaSet draft) {
    CollectionState state = collection.state();
    Waiting.Seal edition = rows.asEditionOf(state.spec());
    long largest = largest(edition.segments(), ShardSet.all(ShardSet.MAX_SHARDS));
    ToLongFunction<ShardSet> patched =
        placed -> {
          ShardSet shards = placed.scaled(state.spec().shards(), rows.spec().shards());
          // A wake has only the estimate to go by.
          return draft == null || state.spec().onDemand()
              ? patchedIn(rows, shards)
              : builtFor(draft, shards).orElseGet(() -> patchedIn(rows, shards));
        };
    return new Growth.Edition(
        shards ->
            edition.chargeFor(shards)
                + PATCHED_COPIES * patched.applyAsLong(shards)
                + ownSynonyms(),
        shards -> {
          var both = new HashSet<>(edition.objectsFor(shards));
          state.current().piecesOf(shards).forEach(it -> both.addAll(it.content().objects()));
          return both.stream().mapToLong(StoredObject::charge).sum() + patched.applyAsLong(shards);
        },
        _ -> largest);
  }

  /** What copies in sync have built from the patches of some shards, if they have all of those. */
  private static OptionalLong builtFor(ReplicaSet collection, ShardSet shards) {
    long bytes = 0;
    ShardSet left = shards;
    for (Copy copy : collection.inSync()) {
      ReplicaState replica = collection.of(copy);
      bytes +=
          patched(replica)
              * left.intersection(copy.shards()).size()
              / Math.max(1, replica.activeShards().size());
      left = left.minus(copy.shards());
    }
    return left.isEmpty() ? OptionalLong.of(bytes) : OptionalLong.empty();
  }

  /** About what a node builds from the patches among these rows, as if they were written now. */
  private static long patchedIn(SavedRows rows, ShardSet shards) {
    List<Content> contents = rows.pieces().stream().map(Piece::content).toList();
    PatchedSizes.Sum patches = PatchedSizes.sum(contents, shards);
    return patchedRows(
            patches.count(), weigh(rows.pieces(), shards), Weight.NONE, rows.spec().indexes())
        + patches.addedBytes()
        + ColumnPatches.charge(patches.layerBytes(), contents.size());
  }

  /** The room to keep for a seal's patches. */
  long patchRoom(List<Content> contents, ShardSet placed) {
    return patchRoom(contents, placed, collection.state().newestSpec().indexes());
  }

  private long patchRoom(
      List<Content> contents, ShardSet placed, Map<String, IndexSettings> wanted) {
    PatchedSizes.Sum patches = PatchedSizes.sum(contents, inNewestSpec(placed));
    // A node builds a row for each patch of text or a vector. Its reports correct this estimate.
    long rows = wholeRows(patches.count(), placed, wanted);
    // Column patches need room for their layers, and as much again while those are merged.
    long layers =
        ColumnPatches.charge(
            2 * patches.layerBytes(), collection.state().newest().all().segments());
    return PATCHED_COPIES * (rows + patches.addedBytes()) + layers;
  }

  /**
   * The room to keep for all of a copy's patches, beside the bytes that it has built of them, and
   * for the indexes that new settings and fields will give it.
   */
  long patchRoom(long built, ShardSet placed) {
    long toBuild =
        collection.isWaking() ? Math.max(0, storedPatchRoom(placed) - PATCHED_COPIES * built) : 0;
    CollectionSpec spec = collection.state().spec();
    return (PATCHED_COPIES - 1) * built
        + toBuild
        + patchRoom(waitingPatches(), placed)
        + tailRebuilt(spec.indexes(), placed)
        + indexRoom(placed);
  }

  /** A wake does not ask for the missing indexes, so with them in its share no copy would fit. */
  long indexRoom(ShardSet placed) {
    CollectionSpec spec = collection.state().spec();
    return spec.onDemand() ? 0 : missingIndexRoom(spec, placed);
  }

  /**
   * A segment gains an index for each added field when it is next rewritten, even an empty one. On
   * a full node that took more than deletes had freed, so none was rewritten ({@code
   * RoomCheckTest}).
   */
  long missingIndexRoom(CollectionSpec spec, ShardSet placed) {
    Weight weight = ofNewest(placed);
    return indexRoom(spec, weight.segments() * spec.indexes().size() - weight.indexes());
  }

  /** The same for a whole copy, from a state alone. */
  static long missingIndexRoom(CollectionState state) {
    long missing = 0;
    for (Piece piece : state.newest().pieces()) {
      Content content = piece.content();
      missing += isIndexed(content) ? state.spec().indexes().size() - content.indexes().size() : 0;
    }
    return indexRoom(state.spec(), missing);
  }

  private static boolean isIndexed(Content content) {
    return content.rowCount() > 0 && !content.isOfPatches();
  }

  private static long indexRoom(CollectionSpec spec, long missing) {
    return spec.opaque() ? 0 : TailCharge.OBJECT_BYTES * Math.max(0, missing);
  }

  /** The room for the patches among current's segments, on a node that has built none of them. */
  long storedPatchRoom(ShardSet placed) {
    Version current = collection.state().current();
    if (patchesOf != current.number()) {
      patchesOf = current.number();
      storedPatches =
          current.pieces().stream()
              .map(Piece::content)
              .filter(it -> it.editCount() > 0 || it.isOfPatches())
              .toList();
    }
    return storedPatches.isEmpty() ? 0 : patchRoom(storedPatches, placed);
  }

  /** The largest segment of a whole copy, once a replacement has entered it. */
  long largestWith(Waiting replacement) {
    ShardSet all = collection.allShards();
    long its =
        replacement instanceof Waiting.Swap
            ? largestInput(replacement) + growth(replacement, all)
            : largest(replacement.added(), all);
    return Math.max(its, ofNewest(all).largestSegment());
  }

  /** What a waking copy builds beside the objects that it loads. */
  long toBuild(ShardSet shards) {
    return collection.isWaking()
        ? tail.of(shards)
            + wholeRows((double) tail.patchesBetween(0, overtaken(), shards), shards)
            + storedPatchRoom(shards) / PATCHED_COPIES
        : 0;
  }

  /** What each copy of an on-demand collection takes for its synonyms, which go when it sleeps. */
  long ownSynonyms() {
    CollectionSpec spec = collection.state().spec();
    return spec.onDemand() ? HeldSynonyms.weigh(spec.synonyms()) : 0;
  }

  /**
   * A sleeper's seals and flushes become current with no node to ask for room. So it keeps the room
   * for what either makes of its tail.
   */
  private long toBuildTail(ShardSet shards) {
    long patches = tail.patchesBetween(0, Long.MAX_VALUE, shards);
    return tail.built(overtaken(), Long.MAX_VALUE, shards)
        + PATCHED_COPIES * wholeRows((double) patches, shards);
  }

  /** What one more entry adds to {@link #toWake}. */
  long addedToWake(TailEntry entry, ShardSet shards) {
    long had = tail.patchesBetween(0, Long.MAX_VALUE, shards);
    int more = entry.patchesOf(shards);
    long rows =
        more == 0 ? 0 : wholeRows((double) (had + more), shards) - wholeRows((double) had, shards);
    return tail.added(entry, shards) + tail.addedToBuilt(entry, shards) + PATCHED_COPIES * rows;
  }

  /** What copies that begin with nothing come to, with every saved write. */
  public Need toWake() {
    long largest =
        Math.max(
            ofNewest(collection.allShards()).largestSegment(),
            largestOf(collection.backlog().seals()));
    List<Content> patches = waitingPatches();
    return new Need(
        collection.state().spec(),
        shards ->
            saved(shards)
                + toBuildTail(shards)
                + patchRoom(patches, shards)
                + storedPatchRoom(shards)
                + ownSynonyms(),
        largest,
        missingIndexRoom(collection.state().spec(), collection.allShards()));
  }

  /**
   * The segments with patches that are not in service yet. Without them, each of several patches
   * was given the same room ({@code PatchRoomTest}).
   */
  private List<Content> waitingPatches() {
    var contents = new ArrayList<Content>(0);
    for (Waiting change : collection.state().waiting()) {
      if (change instanceof Waiting.Seal seal && seal.transfer() == null) {
        for (Segment segment : seal.segments()) {
          if (segment.content().editCount() > 0) {
            contents.add(segment.content());
          }
        }
      }
    }
    return contents;
  }

  /** The same shards once every saved publish has been served. */
  ShardSet inNewestSpec(ShardSet placed) {
    CollectionState state = collection.state();
    return placed.scaled(state.spec().shards(), state.newestSpec().shards());
  }

  /**
   * The catalog knows no ids, so patches are taken to meet the largest rows. By the average, a
   * patch of a few huge rows among tiny ones was saved and could never load ({@code
   * PatchRoomTest}).
   */
  private long patchedRows(double count, ShardSet placed, Map<String, IndexSettings> wanted) {
    if (count == 0) {
      return 0;
    }
    List<Piece> behindNext =
        collection.backlog().seals().stream().flatMap(seal -> seal.pieces().stream()).toList();
    return patchedRows(count, ofNewest(placed), weigh(behindNext, inNewestSpec(placed)), wanted);
  }

  private static long patchedRows(
      double count, Weight weight, Weight waiting, Map<String, IndexSettings> wanted) {
    double left = count;
    double bytes = 0;
    for (LargeRows band :
        LargeRows.sum(Stream.concat(weight.largeRows().stream(), waiting.largeRows().stream()))) {
      double met = Math.min(left, (double) band.rows());
      bytes += met * band.bytes() / band.rows();
      left -= met;
    }
    double average = (double) weight.wholeBytes() / Math.max(1, weight.wholeRows());
    double growth = Math.max(growthInRebuild(weight, wanted), growthInRebuild(waiting, wanted));
    return (long) (Math.max(bytes, count * average) * growth);
  }

  /**
   * A patched row is indexed by the newest settings, whichever its segment has. Beside a rebuild it
   * took six times the room that it was given ({@code WriteAdmissionTest}).
   */
  private static double growthInRebuild(Weight weight, Map<String, IndexSettings> wanted) {
    long outdated = 0;
    for (Map.Entry<IndexKind, Long> each : weight.indexBytes().entrySet()) {
      IndexKind kind = each.getKey();
      outdated += kind.settings().equals(wanted.get(kind.field())) ? 0 : each.getValue();
    }
    return 1 + (REBUILT_GROWTH - 1.0) * outdated / Math.max(1, weight.charge());
  }

  long largestInput(Waiting change) {
    return inputs(change)
        .flatMap(id -> collection.state().current().piece(id).stream())
        .mapToLong(piece -> piece.content().charge())
        .max()
        .orElse(0);
  }

  /** The ids of the segments that a change replaces, in whole or in part. */
  public static Stream<Long> inputs(Waiting change) {
    return switch (change) {
      case Waiting.Seal _ -> Stream.empty();
      case Waiting.Compaction compaction -> compaction.inputs().stream().map(Change.Input::segment);
      case Waiting.Swap swap -> Stream.of(swap.segment());
    };
  }

  /** Whether a change's outputs differ in their shards, so that a coarser cut is possible. */
  public static boolean cutsByShards(Waiting change) {
    return change.added().stream().map(each -> each.content().shards()).distinct().count() > 1;
  }

  /** The charge of the largest of {@code segments} that has any of {@code shards}. */
  static long largest(List<Segment> segments, ShardSet shards) {
    long largest = 0;
    for (Segment segment : segments) {
      if (segment.content().shards().intersects(shards)) {
        largest = Math.max(largest, segment.content().charge());
      }
    }
    return largest;
  }

  void checkInvariants() {
    weights.forEach(
        (shards, weight) ->
            Invariant.check(
                weight.equals(weigh(weighed.pieces(), shards)),
                "a weight that follows differences is that of the whole version"));
  }
}
