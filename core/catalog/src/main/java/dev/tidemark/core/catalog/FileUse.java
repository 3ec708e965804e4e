package dev.tidemark.core.catalog;

import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.FileName;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Says which files nothing uses. A file is named for the collection or draft that it was built for,
 * but a collection and its drafts use each other's.
 */
public final class FileUse {
  /** At their usual length. */
  private static final int EPOCHS_PER_DAY = 1_440;

  private FileUse() {}

  /** The collection and drafts that may use the files of one of this name. */
  public static List<CollectionState> kin(Catalog catalog, String name) {
    String owner = DraftName.owner(name);
    return Stream.concat(Stream.of(owner), catalog.draftsOf(owner).stream())
        .flatMap(each -> catalog.collection(each).stream())
        .toList();
  }

  /** The {@link #kin}, and what drops have left of collections of that name. */
  public static List<CollectionState> users(Catalog catalog, String name) {
    return Stream.concat(
            kin(catalog, name).stream(),
            catalog.dropped(DraftName.owner(name)).stream().map(DroppedCollection::state))
        .toList();
  }

  /**
   * Those that are neither in use nor possible to commit. A file can never be committed once its
   * upload epoch has closed, or if it has been before. One of a collection that this catalog never
   * made is not its to judge. Nor, for a day, is one from before its group was forced: the log that
   * was lost may have named it, and it may be the only copy of its rows ({@code BreaksTest}).
   *
   * <p>It reads the catalog at once, and leaves the pass over the segments to any thread.
   */
  public static Supplier<List<String>> unused(Catalog catalog, List<String> files) {
    var unused = new LinkedHashSet<String>();
    var makers = new HashSet<Long>();
    long forcedAt = catalog.provenance().unbrokenSince();
    long knownSince = catalog.uploadEpoch() - forcedAt < EPOCHS_PER_DAY ? forcedAt : 0;
    for (String file : files) {
      FileName.parse(file)
          .filter(name -> name.collectionId() <= catalog.lastCollectionId())
          .filter(name -> name.uploadEpoch() >= knownSince)
          .filter(name -> RestoreLease.of(catalog, name.collectionId()) != RestoreLease.HELD)
          .filter(
              name ->
                  name.uploadEpoch() < catalog.uploadFloor()
                      || FileReceipts.wasCommitted(catalog, name))
          .ifPresent(
              name -> {
                unused.add(file);
                makers.add(name.collectionId());
              });
    }
    var all = new ArrayList<>(catalog.collections());
    catalog.dropped().forEach(each -> all.add(each.state()));
    return () -> {
      for (CollectionState state : all) {
        boolean borrows = state.draft() != null || state.newestSpec().edition() > 0;
        if (!unused.isEmpty() && (borrows || makers.contains(state.spec().id()))) {
          unused.removeAll(state.files());
        }
      }
      return List.copyOf(unused);
    };
  }

  /**
   * The objects in the store that current, waiting changes, checkpoints and a draft's changes since
   * the fork are made of.
   */
  public static List<StoredObject> needed(CollectionState state) {
    Stream<StoredObject> ofPieces =
        Stream.of(
                state.current().pieces().stream(),
                state.checkpoints().stream().flatMap(kept -> kept.rows().pieces().stream()),
                state.sinceFork().stream().flatMap(ChangesSinceFork::pieces))
            .flatMap(pieces -> pieces)
            .flatMap(piece -> piece.content().objects().stream());
    return Stream.concat(ofPieces, state.waiting().stream().flatMap(it -> it.objects().stream()))
        .filter(object -> !object.inLog())
        .distinct()
        .toList();
  }
}
