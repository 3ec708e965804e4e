package dev.tidemark.worker;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.NamePage;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** A worker's calls to the catalog. */
final class CatalogClient {
  /** Long enough to ride out a failover. */
  private static final long CALL_MS = 10_000;

  private static final int PAGE = 2_000;
  private static final int BATCH_SEGMENTS = 1_000;

  private final CoordinatorLink link;

  CatalogClient(CoordinatorLink link) {
    this.link = link;
  }

  <R> CompletableFuture<R> ask(Call<R> call) {
    return link.call(call, CALL_MS);
  }

  /** Blocks. */
  <R> R call(Call<R> call) {
    return Failures.await(ask(call));
  }

  /** Every collection's name, in batches whose objects are few enough for one reply. */
  List<List<String>> collections() {
    var batches = new ArrayList<List<String>>();
    long segments = BATCH_SEGMENTS;
    List<CollectionSummary> page;
    do {
      String after = batches.isEmpty() ? "" : batches.getLast().getLast();
      page = call(new Call.ListCollections(NamePage.after(after, PAGE))).collections();
      for (CollectionSummary each : page) {
        if (segments + each.segments() >= BATCH_SEGMENTS) {
          batches.add(new ArrayList<>());
          segments = 0;
        }
        batches.getLast().add(each.name());
        segments += 1 + each.segments();
      }
    } while (page.size() == PAGE);
    return batches;
  }

  /** What the store must have for collections and their drafts, by the name of each. */
  Map<String, List<StoredObject>> objectsInUse(List<String> collections) {
    return call(new Call.InUse(collections)).byUser();
  }

  /** Rules under which to name the files that were built with {@code used}, however long ago. */
  BuildRules forUpload(BuildRules used) {
    return used.inEpoch(Math.max(used.uploadEpoch(), link.announced().now().epoch()));
  }

  /** Like {@link #submitLater}, but it blocks. */
  Call.Saved submit(Call.Submit submit, Runnable unused) {
    return Failures.await(submitLater(submit, unused));
  }

  /**
   * Submits a change that this worker uploaded.
   *
   * @param unused runs only if the catalog has certainly not taken these objects and never will. An
   *     attempt whose outcome is unknown may be the very one that won, or may still arrive.
   */
  CompletableFuture<Call.Saved> submitLater(Call.Submit submit, Runnable unused) {
    var inDoubt = new AtomicBoolean();
    return link.call(submit, CALL_MS, () -> inDoubt.set(true))
        .whenComplete(
            (saved, failure) -> {
              if ((failure != null || saved.repeated()) && !inDoubt.get()) {
                unused.run();
              }
            });
  }
}
