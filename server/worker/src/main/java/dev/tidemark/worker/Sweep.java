package dev.tidemark.worker;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.FileName;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;

/**
 * Lists the store: deletes what the catalog does not use, and has the {@link Scrub} find the
 * reverse.
 */
final class Sweep {
  private static final int PAGE = 1_000;

  private final CatalogClient catalog;
  private final ObjectStore store;
  private final StoreClaim claim;
  private final FileNames names;
  private final Scrub scrub;

  Sweep(CatalogClient catalog, ObjectStore store, StoreClaim claim, FileNames names, Scrub scrub) {
    this.catalog = catalog;
    this.store = store;
    this.claim = claim;
    this.names = names;
    this.scrub = scrub;
  }

  void run(long uploadFloor) throws IOException {
    // Taken first, so that every file in it is older than the listing.
    Map<String, List<StoredObject>> inUse = scrub.objectsInUse();
    var listed = new HashSet<String>();
    var old = new LinkedHashSet<String>();
    String next = null;
    do {
      ObjectStore.Page page = store.list(next, PAGE);
      listed.addAll(page.whole());
      page.files().stream()
          .filter(file -> FileName.parse(file).orElseThrow().uploadEpoch() < uploadFloor)
          .forEach(old::add);
      next = page.next();
    } while (next != null);
    // A store that refuses deletes must not keep its losses from being found.
    scrub.run(inUse, listed);
    deleteUnused(old);
  }

  private void deleteUnused(Set<String> old) throws IOException {
    if (claim.isShared()) {
      old.removeIf(file -> !names.isSurelyOwn(file));
    }
    for (List<String> page : old.stream().gather(Gatherers.windowFixed(PAGE)).toList()) {
      List<String> unused = catalog.call(new Call.Unused(page)).files();
      if (!unused.isEmpty()) {
        store.delete(unused);
      }
    }
  }
}
