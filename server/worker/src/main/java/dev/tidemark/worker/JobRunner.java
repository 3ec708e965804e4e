package dev.tidemark.worker;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Carries out one of the planner's jobs, on the calling thread. */
final class JobRunner {

  /** A quick job that needs no more of the heap does not wait for the long jobs' memory. */
  private static final long SMALL_JOB_HEAP = (4L << 20) * BuildMemory.HEAP_PER_BYTE;

  private final CatalogClient catalog;
  private final DirectDelivery courier;
  private final ChangeBuilder builder;
  private final ObjectStore store;
  private final Sweep sweep;
  final JobHeap heap;
  private final BuildMemory longJobMemory;
  private final BuildMemory smallJobMemory;

  JobRunner(
      CatalogClient catalog,
      DirectDelivery courier,
      ChangeBuilder builder,
      ObjectStore store,
      Sweep sweep,
      JobHeap heap,
      int slots) {
    this.catalog = catalog;
    this.courier = courier;
    this.builder = builder;
    this.store = store;
    this.sweep = sweep;
    this.heap = heap;
    this.longJobMemory = new BuildMemory(heap.shareOfJobs());
    this.smallJobMemory = new BuildMemory(slots * SMALL_JOB_HEAP);
  }

  /** Returns the file that it has written, if it is a spill. */
  @Nullable String run(ToPeer.Work work) throws IOException {
    switch (work.job()) {
      case Job.Compact compact ->
          build(work, compact.rules(), turn -> builder.compact(compact, turn));
      case Job.Fold fold -> build(work, fold.rules(), turn -> builder.fold(fold, turn));
      case Job.Flush flush -> build(work, flush.rules(), _ -> builder.flush(flush));
      case Job.Rebuild rebuild ->
          build(
              work,
              rebuild.rules(),
              _ -> builder.swap(rebuild.rules(), rebuild.segment(), rebuild.field()));
      case Job.Summarize summary -> build(work, summary.rules(), _ -> builder.summarize(summary));
      case Job.Convert convert ->
          build(work, convert.rules(), turn -> builder.convert(convert, turn));
      case Job.Spill spill -> {
        return builder.spill(spill);
      }
      case Job.Verify verify -> builder.verifyOpens(verify.objects());
      case Job.Delete delete -> store.delete(delete.files());
      case Job.Sweep order -> sweep.run(order.uploadFloor());
    }
    return null;
  }

  private interface Build {
    Change run(BuildMemory.Turn turn) throws IOException;
  }

  private void build(ToPeer.Work work, BuildRules rules, Build make) throws IOException {
    Job job = work.job();
    CollectionSpec spec = rules.spec();
    courier.prepare(spec.name());
    long needed = heap.neededBy(job);
    BuildMemory memory = job.quick() && needed <= SMALL_JOB_HEAP ? smallJobMemory : longJobMemory;
    // Quick jobs are many, and their inputs and outputs are on the heap.
    boolean onlyToBuild = !job.quick() && job instanceof Job.Compact;
    Change change;
    try (BuildMemory.Turn turn = memory.turn(needed, onlyToBuild)) {
      change = make.run(turn);
    }
    courier.deliver(spec.name(), change);
    // A change's first file is its key, and a compaction may leave nothing.
    List<Call.Write> key =
        change.objects().isEmpty()
            ? List.of(new Call.Write(UUID.randomUUID().toString(), 0, null))
            : List.of();

    catalog.submit(
        Call.Submit.of(spec, key, change, false).by(work), () -> builder.discard(change));
  }
}
