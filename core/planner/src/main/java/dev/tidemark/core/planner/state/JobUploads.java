package dev.tidemark.core.planner.state;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.FileName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a running job's files from the sweep, however long it takes. A conversion that uploaded for
 * longer than its first epoch was open used to fail on every try ({@code LongJobTest}).
 *
 * <p>No planner has yet let a sweep take an uncommitted file of an epoch that is open when a job
 * starts, and this one does not until the job has ended. The job's own change may thus name such
 * files. After that, or under another planner, they are as old as they look.
 */
public final class JobUploads {
  private record Kept(long collectionId, long floor) {}

  private final Catalog catalog;
  private final Map<Long, Kept> byJob = new HashMap<>();

  JobUploads(Catalog catalog) {
    this.catalog = catalog;
  }

  public void begin(long job, long collectionId) {
    byJob.put(job, new Kept(collectionId, catalog.uploadFloor()));
  }

  public void end(long job) {
    byJob.remove(job);
  }

  /** The oldest upload epoch whose files a call may name. */
  public long floorFor(Call.Submit call) {
    Call.JobId job = call.job();
    Kept kept = job == null || job.term() != catalog.term() ? null : byJob.get(job.id());
    return kept != null && kept.collectionId() == call.collectionId()
        ? kept.floor()
        : catalog.uploadFloor();
  }

  /** The oldest upload epoch whose files any call may yet name. */
  public long oldestEpoch() {
    return byJob.values().stream().mapToLong(Kept::floor).reduce(catalog.uploadFloor(), Math::min);
  }

  /** Those of the files that no running job may have made. */
  public List<String> withoutKept(List<String> files) {
    var floors = new HashMap<Long, Long>();
    byJob.values().forEach(kept -> floors.merge(kept.collectionId(), kept.floor(), Math::min));
    return files.stream()
        .filter(
            file ->
                FileName.parse(file)
                    .filter(
                        name ->
                            name.uploadEpoch() < catalog.uploadFloor()
                                && name.uploadEpoch()
                                    >= floors.getOrDefault(name.collectionId(), Long.MAX_VALUE))
                    .isEmpty())
        .toList();
  }
}
