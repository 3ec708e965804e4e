package dev.tidemark.coordinator.archive;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.DroppedCollection;
import dev.tidemark.core.catalog.RestoreLease;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Names of files as hashes, since a coordinator holds those of a whole catalog. A name that is in
 * it by chance only keeps its file for longer.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record FileSet(long[] sortedHashes) {
  /** With the whole folder of each collection that is being restored, however long that takes. */
  static FileSet usedBy(CatalogImage image) {
    return new FileSet(
        Stream.concat(
                Stream.concat(
                        image.collections().stream(),
                        image.dropped().stream().map(DroppedCollection::state))
                    .flatMap(state -> state.files().stream()),
                RestoreLease.idsIn(image).map(id -> id + "/"))
            .mapToLong(String::hashCode)
            .sorted()
            .toArray());
  }

  boolean mayContain(String file) {
    return has(file) || has(file.substring(0, file.indexOf('/') + 1));
  }

  private boolean has(String name) {
    return Arrays.binarySearch(sortedHashes, name.hashCode()) >= 0;
  }
}
