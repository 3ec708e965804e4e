package dev.tidemark.core.catalog;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.model.FileName;
import java.util.stream.Stream;

/** The receipts of committed files, which keep two changes from naming one file. */
public final class FileReceipts {
  private FileReceipts() {}

  /** The digest of a file's receipt, which no {@link InheritedKeys} need. */
  public static final long DIGEST = 1;

  public static long key(long collectionId, String file) {
    return Receipts.key(collectionId, "file " + file);
  }

  /** A restored collection's files count as committed, like those of a change. */
  static Stream<Receipt> ofRestored(CollectionState state) {
    long change = state.counters().seal();
    return state.files().stream()
        .sorted()
        .map(it -> new Receipt(key(state.spec().id(), it), 0, change));
  }

  /** Whether a change has named this file, so that no other ever can. */
  public static boolean wasCommitted(Catalog catalog, FileName name) {
    return catalog.receipts().find(key(name.collectionId(), name.toString())).isPresent();
  }
}
