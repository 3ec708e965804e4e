package dev.tidemark.worker;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.FileName;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.UnfinishedUploads;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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
      old.addAll(below(uploadFloor, page.files()));
      next = page.next();
    } while (next != null);
    // A store that refuses deletes must not keep its losses from being found.
    scrub.run(inUse, listed);
    claim.findStrayStamps();
    // Nearly all are in use, and each page that is judged costs a look at every collection.
    inUse.values().forEach(objects -> objects.forEach(object -> old.remove(object.file())));
    for (List<String> page : pagesToJudge(old)) {
      List<String> unused = unusedOf(page);
      if (!unused.isEmpty()) {
        store.delete(unused);
      }
    }
    abortAbandonedUploads(uploadFloor);
  }

  /** Parts go when their file would, had it been completed. */
  private void abortAbandonedUploads(long uploadFloor) throws IOException {
    UnfinishedUploads uploads = store.unfinishedUploads();
    var unused = new HashSet<String>();
    pagesToJudge(below(uploadFloor, uploads.files()))
        .forEach(page -> unused.addAll(unusedOf(page)));
    uploads.abort(unused);
  }

  private static List<String> below(long uploadFloor, List<String> files) {
    return files.stream()
        .filter(file -> FileName.parse(file).orElseThrow().uploadEpoch() < uploadFloor)
        .toList();
  }

  /** Leaves out the files that may be another cluster's. */
  private List<List<String>> pagesToJudge(Collection<String> old) throws IOException {
    boolean shared = !old.isEmpty() && claim.isShared();
    return old.stream()
        .filter(file -> !shared || names.isSurelyOwn(file))
        .gather(Gatherers.windowFixed(PAGE))
        .toList();
  }

  private List<String> unusedOf(List<String> page) {
    return catalog.call(new Call.Unused(page)).files();
  }
}
