package dev.tidemark.core.catalog;

import dev.tidemark.core.catalog.collection.Alterations;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.FlushRules;
import dev.tidemark.core.catalog.collection.OpaqueCompaction;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.catalog.collection.Withdrawal;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Reindex;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a change may be saved. The catalog applies only changes that passed. */
public final class ChangeRules {

  private ChangeRules() {}

  /** Throws a {@link TidemarkException} that says why, if the change is not valid now. */
  public static void check(Catalog catalog, CollectionState state, Change change) {
    check(catalog, state, change, catalog.uploadFloor());
  }

  private static void check(Catalog catalog, CollectionState state, Change change, long floor) {
    if (change instanceof Change.Swap swap
        && !state.spec().opaque()
        && state.mendable(swap.segment()).isPresent()) {
      checkFile(catalog, state.spec(), swap.index().object(), floor);
      checkSettings(state.newestSpec(), swap.index());
      return; // It mends a seal that cannot be loaded for a lost index.
    }
    if (change instanceof Change.Fold fold
        && !fold.outputs().isEmpty()
        && state
            .sinceFork()
            .filter(it -> !it.runOf(Set.copyOf(fold.inputs())).isEmpty())
            .isPresent()) {
      change.objects().forEach(object -> checkFile(catalog, state.spec(), object, floor));
      return; // It folds a draft's changes since the fork, which no node loads.
    }
    requireNoSwitch(state, change);
    List<StoredObject> objects = change.objects();
    objects.forEach(object -> checkFile(catalog, state.spec(), object, floor));
    if (hasRepeats(objects)) {
      throw bad("the change names an object twice");
    }
    checkSegments(state, change);
    requireUnmixed(state, change);
    if (change instanceof Change.Withdraw(long seal)) {
      checkPositions(catalog, state, Withdrawal.of(state, seal).orElseThrow());
    }
  }

  private static void requireNoSwitch(CollectionState state, Change change) {
    if (state.opening() != null
        && !(change instanceof Change.Seal || change instanceof Change.Flush)
        && !(change instanceof Change.Withdraw)
        && OpaqueCompaction.sealAmendedBy(state, change).isEmpty()
        && Alterations.fillingSwappedBy(state, change).isEmpty()) {
      throw conflict(Alterations.BEING_REPLACED);
    }
  }

  /** The rules but those of a change's files, for a draft that shares these with its collection. */
  public static void checkShared(CollectionState draft, Change change) {
    requireNoSwitch(draft, change);
    checkSegments(draft, change);
  }

  private static void requireUnmixed(CollectionState state, Change change) {
    if (state.spec().opaque()
        && change instanceof Change.Compact compact
        && new OpaqueCompaction(state, compact.inputs()).mixesAWaitingSealInto(compact.outputs())) {
      throw conflict(
          "some inputs are of a seal that has not been served yet, and others are not of that seal");
    }
  }

  private static void checkSegments(CollectionState state, Change change) {
    boolean amends = OpaqueCompaction.sealAmendedBy(state, change).isPresent();
    switch (change) {
      case Change.Seal seal -> {
        if (seal.alters()) {
          checkAlterations(state, seal);
        } else if (seal.segments().isEmpty()) {
          throw bad("a seal needs at least one segment");
        }
        CollectionSpec spec = state.newestSpec();
        checkContents(spec, seal.segments(), spec.allShards(), _ -> false);
      }
      case Change.Compact compact when isOfSummary(compact) -> checkSummary(state, compact);
      case Change.Compact compact when amends -> {
        requireUnaltered(state, compact.inputs().stream().map(Change.Input::segment));

        checkOutputs(state, compact);
      }
      case Change.Compact compact -> checkCompact(state, compact);
      case Change.Swap swap -> checkSwap(state, swap);
      case Change.Fold fold -> checkFold(state, fold);
      case Change.Flush flush -> checkFlush(state, flush);
      case Change.Withdraw(long seal) -> checkWithdraw(state, seal);
    }
  }

  private static void checkWithdraw(CollectionState state, long seal) {
    if (!state.spec().opaque()) {
      throw bad("only a seal of an opaque collection can be withdrawn");
    }
    Withdrawal withdrawal =
        Withdrawal.of(state, seal)
            .orElseThrow(() -> conflict("seal " + seal + " is not waiting to be served"));
    Optional<Long> later = withdrawal.builtOnBy(state);
    if (later.isPresent()) {
      throw conflict(
          "withdraw seal %d first, since it names a segment that seal %d adds or reindexes"
              .formatted(later.get(), seal));
    }
    if (!withdrawal.isWhole()) {
      throw conflict(
          "%s has the segments of seal %d, but not what that may have removed or replaced; %s"
              .formatted(
                  state.spec().name(),
                  seal,
                  state.draft() != null
                      ? "make the draft again"
                      : "submit a compaction in place of the bad segment"));
    }
  }

  /** A seal is withdrawn only if the positions can go back with its rows. */
  private static void checkPositions(
      Catalog catalog, CollectionState state, Withdrawal withdrawal) {
    String orReplace = "submit a compaction in place of the bad segment, which keeps the position";
    long seal = withdrawal.number();
    Optional<Long> later = withdrawal.passedBy(state);
    if (later.isPresent()) {
      throw conflict(
          "withdraw seal %d first, since it has a later position of seal %d's source; or %s"
              .formatted(later.get(), seal, orReplace));
    }
    CollectionState owner = catalog.get(DraftName.owner(state.spec().name()));
    if (withdrawal.isCollectionsIn(state)
        && !(state.sources().isEmpty() && owner.sources().isEmpty())) {
      throw conflict(
          "seal %d came from %s, and may have moved a position there; withdraw it there, and make the draft again if it stays blocked"
              .formatted(seal, owner.spec().name()));
    }
    // Nothing but a withdrawal gets rid of an index that a seal gives to an older segment.
    Waiting.Seal from = withdrawal.from();
    if (from.moved() == null
        && !state.sources().isEmpty()
        && from.alterations().stream().allMatch(it -> it.objects().isEmpty())) {
      throw conflict(
          "seal %d %s, so the position before it is not known; %s"
              .formatted(
                  seal,
                  from.opensEdition()
                      ? "came back with a rollback"
                      : "was saved by an earlier release",
                  orReplace));
    }
  }

  private static void checkAlterations(CollectionState state, Change.Seal seal) {
    if (!state.spec().opaque()) {
      throw bad("only a seal of an opaque collection can have remove or reindex");
    }
    if (hasRepeats(Alterations.namedBy(seal))) {
      throw bad("the change names a segment twice");
    }
    for (Reindex reindex : seal.reindex()) {
      if (reindex.names().isEmpty() || hasRepeats(reindex.names())) {
        throw bad("each reindex adds or removes at least one index, and names none twice");
      }
      reindex.add().forEach(index -> checkSettings(state.spec(), index));
    }
    Optional<String> obstacle = new Alterations(state).obstacleTo(seal);
    if (obstacle.isPresent()) {
      throw conflict(obstacle.get());
    }
  }

  /** See {@link Alterations}. */
  private static void requireUnaltered(CollectionState state, Stream<Long> segments) {
    Optional<Long> altered = segments.filter(Alterations.waitingIn(state)::contains).findFirst();
    if (altered.isPresent()) {
      throw conflict("a seal that waits removes or reindexes segment " + altered.get());
    }
  }

  private static boolean hasRepeats(List<?> values) {
    return new HashSet<>(values).size() != values.size();
  }

  /**
   * As {@link #check(Catalog, CollectionState, Change)} would once {@code discarded} had gone.
   *
   * @param floor the oldest upload epoch of which no sweep can have taken its files
   */
  public static void check(
      Catalog catalog, CollectionState state, Change change, List<Waiting> discarded, long floor) {
    CollectionState without = state;
    for (Waiting each : discarded) {
      var edit = new CollectionEdit(without);
      edit.discard(each.number());
      without = edit.result();
    }
    check(catalog, without, change, floor);
  }

  /** Whether a change replaces all the rows, or the index, that an earlier one does. */
  public static boolean replacesAllOf(Change change, Waiting earlier) {
    if (change instanceof Change.Swap swap && earlier instanceof Waiting.Swap other) {
      return other.segment() == swap.segment()
          && other.index().field().equals(swap.index().field());
    }
    return change instanceof Change.Compact compact
        && earlier instanceof Waiting.Compaction other
        && other.inputs().stream().allMatch(input -> isAmong(input, compact.inputs()));
  }

  private static boolean isAmong(Change.Input input, List<Change.Input> others) {
    return others.stream()
        .anyMatch(it -> it.segment() == input.segment() && it.shards().containsAll(input.shards()));
  }

  private static boolean isOfSummary(Change.Compact compact) {
    return compact.outputs().size() == 1 && compact.outputs().getFirst().isSummary();
  }

  /** Whether a new summary has been saved, and is not yet in current. */
  public static boolean hasWaitingSummary(CollectionState state) {
    return state.waiting().stream()
        .flatMap(change -> change.added().stream())
        .anyMatch(segment -> segment.content().isSummary());
  }

  /** The inputs of a change that brings a new summary. */
  public static List<Change.Input> summaryInputs(CollectionState state) {
    return state.current().summary().stream()
        .map(piece -> new Change.Input(piece.id(), piece.shards()))
        .toList();
  }

  /** No version may have two summaries, and no rows may be replaced by one. */
  private static void checkSummary(CollectionState state, Change.Compact compact) {
    Content summary = compact.outputs().getFirst();
    Content.Basis basis = Objects.requireNonNull(summary.summarizes());
    if (state.spec().opaque()
        || !summary.equals(Content.summary(state.spec(), summary.rows(), basis))) {
      throw bad("only the cluster makes summaries, and they have no rows");
    }
    if (hasWaitingSummary(state) || !compact.inputs().equals(summaryInputs(state))) {
      throw conflict("the summary has been replaced already");
    }
  }

  private static void checkFile(
      Catalog catalog, CollectionSpec spec, StoredObject object, long floor) {
    FileName name =
        FileName.parse(object.file())
            .filter(parsed -> parsed.collectionId() == spec.id())
            .orElseThrow(
                () -> bad("a file's name must have the form " + spec.id() + "/EPOCH-UNIQUE"));
    if (object.inLog()) {
      return; // No sweep can have taken it.
    }
    if (name.uploadEpoch() > catalog.uploadEpoch()) {
      throw bad("file " + name + " names an upload epoch that has not begun");
    }
    if (name.uploadEpoch() < floor) {
      throw conflict(
          "file " + name + " was uploaded too long ago and may have been swept; upload it again");
    }
    if (object.offset() < 0 || object.length() <= 0) {
      throw bad("an object in file " + name + " has a negative offset or no length");
    }
    if (spec.opaque() != (object.declaredCharge() > 0)) {
      throw bad(
          spec.opaque()
              ? "an object in file "
                  + name
                  + " lacks its charge: the bytes that it takes once loaded"
              : "only the objects of an opaque collection declare a charge");
    }
  }

  private static void checkContents(
      CollectionSpec spec,
      List<Content> contents,
      ShardSet allowed,
      Predicate<Index> mayBeOutdated) {
    for (Content content : contents) {
      if (content.isSummary()) {
        throw bad("a summary is a change by itself");
      }
      if (content.shards().isEmpty() || !allowed.containsAll(content.shards())) {
        throw bad("a segment's shards must be among " + allowed);
      }
      checkMetadata(spec, content.metadata());
      var indexed = new HashSet<String>();
      content.indexes().forEach(index -> indexed.add(index.field()));
      boolean distinct = indexed.size() == content.indexes().size();
      if (spec.opaque()) {
        if (content.shards().size() > 1 || !distinct) {
          throw bad("an opaque segment is of one shard, and has no two indexes of one name");
        }
      } else if (!distinct || !indexed.equals(spec.indexes().keySet())) {
        String need = "a segment needs exactly one index for each of " + spec.indexes().keySet();
        // A build is not broken because a field was added while it ran.
        boolean outdated = distinct && spec.indexes().keySet().containsAll(indexed);
        throw outdated ? conflict(need + "; fetch the build rules and build again") : bad(need);
      }
      content.indexes().stream()
          .filter(mayBeOutdated.negate())
          .forEach(index -> checkSettings(spec, index));
    }
  }

  /**
   * Whether a compaction's index has the settings that one of its inputs has now. Those may be
   * outdated, since the rebuild cannot have finished.
   */
  public static boolean keepsSettings(
      CollectionState state, List<Change.Input> inputs, Index index) {
    return inputs.stream()
        .flatMap(input -> state.current().piece(input.segment()).stream())
        .flatMap(piece -> piece.content().index(index.field()).stream())
        .anyMatch(old -> old.settings().equals(index.settings()));
  }

  private static void checkMetadata(CollectionSpec spec, @Nullable Object metadata) {
    if (metadata != null && !spec.opaque()) {
      throw bad("only the segments and indexes of an opaque collection have metadata");
    }
  }

  /** Once a rebuild has finished, no index with the old settings comes back. */
  private static void checkSettings(CollectionSpec spec, Index index) {
    if (spec.opaque() != (index.settings() instanceof IndexSettings.Opaque)) {
      throw bad(
          "an index's settings are {\"opaque\": ...} in an opaque collection, and only there");
    }
    checkMetadata(spec, index.metadata());
    if (!spec.wants(index)) {
      throw conflict(
          "the index settings of "
              + index.field()
              + " have changed; fetch the build rules and build again");
    }
  }

  private static void checkCompact(CollectionState state, Change.Compact compact) {
    if (compact.inputs().isEmpty()) {
      throw bad("a compaction needs at least one input");
    }
    checkInputs(state, compact.inputs());
    checkOutputs(state, compact);
  }

  private static void checkInputs(CollectionState state, List<Change.Input> inputs) {
    requireUnaltered(state, inputs.stream().map(Change.Input::segment));
    Map<Long, ShardSet> taken = state.takenByCompactions();
    for (Change.Input input : inputs) {
      ShardSet free =
          state
              .current()
              .piece(input.segment())
              .filter(piece -> !piece.isSummary())
              .map(Piece::shards)
              .orElse(ShardSet.EMPTY)
              .minus(taken.getOrDefault(input.segment(), ShardSet.EMPTY));
      if (input.shards().isEmpty() || !free.containsAll(input.shards())) {
        throw conflict(
            "segment "
                + input.segment()
                + " is not in current for shards "
                + input.shards()
                + ", or is being replaced");
      }
      taken.merge(input.segment(), input.shards(), ShardSet::union);
    }
  }

  private static void checkOutputs(CollectionState state, Change.Compact compact) {
    ShardSet covered =
        compact.inputs().stream().map(Change.Input::shards).reduce(ShardSet.EMPTY, ShardSet::union);
    checkContents(
        state.spec(),
        compact.outputs(),
        covered,
        index -> keepsSettings(state, compact.inputs(), index));
    if (state.spec().opaque()) {
      new OpaqueCompaction(state, compact.inputs())
          .inTheWayOf(compact.outputs())
          .ifPresent(
              between -> {
                throw conflict(
                    "segment %d of shard %s lies between the inputs, so their rows cannot keep their order; compact segments that are neighbours by their change"
                        .formatted(between.id(), between.content().shards()));
              });
    }
  }

  private static void checkSwap(CollectionState state, Change.Swap swap) {
    String field = swap.index().field();
    if (!state.spec().opaque() && !state.spec().indexes().containsKey(field)) {
      throw bad("the swap names a field that has no index");
    }
    checkSettings(state.spec(), swap.index());
    if (state.current().piece(swap.segment()).isEmpty()
        && Alterations.fillingSwappedBy(state, swap).isEmpty()) {
      throw conflict("segment " + swap.segment() + " is not in current");
    }
    requireUnaltered(state, Stream.of(swap.segment()));
    for (Waiting change : state.waiting()) {
      if (replacesAllOf(swap, change)) {
        throw conflict("that index of segment " + swap.segment() + " is being replaced already");
      }
    }
  }

  private static void checkFlush(CollectionState state, Change.Flush flush) {
    if (!FlushRules.applies(state, flush)) {
      throw conflict("these writes have been flushed or served since the job began");
    }
    checkInputs(state, flush.inputs());
    if (flush.outputs().isEmpty() && flush.inputs().isEmpty()) {
      throw bad("a flush keeps its deletes, so it has at least one output");
    }
    CollectionSpec spec = state.newestSpec();
    if (flush.cut() == null) {
      checkContents(spec, flush.outputs(), spec.allShards(), _ -> false);
    }
  }

  private static void checkFold(CollectionState state, Change.Fold fold) {
    var inputs = Set.copyOf(fold.inputs());
    Predicate<Waiting.Seal> isInput =
        seal ->
            !seal.segments().isEmpty()
                && seal.segments().stream().allMatch(segment -> inputs.contains(segment.id()));
    long run =
        state.sealsBehindNext().stream()
            .dropWhile(isInput.negate())
            .takeWhile(isInput)
            .mapToLong(seal -> seal.segments().size())
            .sum();
    if (run == 0 || run != inputs.size()) {
      throw conflict("the inputs are not a run of seals that still wait");
    }
    List<Waiting.Seal> folded = state.sealsBehindNext().stream().filter(isInput).toList();
    if (!state.tail().log().read(folded.getFirst().number(), folded.getLast().number()).isEmpty()) {
      throw conflict("small writes came between these seals");
    }
    boolean converts =
        state.sealsBehindNext().stream().filter(isInput).allMatch(Waiting.Seal::needsConverting);
    List<Waiting.Seal> uncertain =
        state.sealsBehindNext().stream().dropWhile(seal -> !seal.needsConverting()).toList();
    if (uncertain.stream().filter(isInput).map(Waiting.Seal::isFollowed).distinct().count() > 1) {
      throw conflict("a draft's own writes cannot be merged with ones that it may yet give up");
    }
    if (fold.outputs().isEmpty() && !converts) {
      throw bad("a fold keeps its deletes, so it has at least one output");
    }
    checkContents(state.spec(), fold.outputs(), state.spec().allShards(), _ -> false);
  }

  private static TidemarkException bad(String message) {
    return new TidemarkException(ErrorCode.BAD_REQUEST, message);
  }

  private static TidemarkException conflict(String message) {
    return new TidemarkException(ErrorCode.CONFLICT, message);
  }
}
