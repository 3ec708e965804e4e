package dev.tidemark.coordinator.archive;

import dev.tidemark.core.catalog.CatalogImage;
import java.util.Arrays;

/**
 * Names of files as hashes, since a coordinator holds those of a whole catalog. A name that is in
 * it by chance only keeps its file for longer.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record FileSet(long[] sortedHashes) {
  static FileSet usedBy(CatalogImage image) {
    return new FileSet(
        image.collections().stream()
            .flatMap(state -> state.files().stream())
            .mapToLong(String::hashCode)
            .sorted()
            .toArray());
  }

  boolean mayContain(String file) {
    return Arrays.binarySearch(sortedHashes, file.hashCode()) >= 0;
  }
}
