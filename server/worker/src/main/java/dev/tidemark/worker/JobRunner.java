package dev.tidemark.worker;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailEntries;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Carries out one of the planner's jobs, on the calling thread. */
final class JobRunner {

  /** A quick job of up to this size does not wait for the long jobs' memory. */
  private static final long SMALL_JOB_BYTES = 4 << 20;

  private final CatalogClient catalog;
  private final Courier courier;
  private final ChangeBuilder builder;
  private final ObjectStore store;
  private final Sweep sweep;
  private final BuildMemory longJobMemory;
  private final BuildMemory smallJobMemory;

  JobRunner(
      CatalogClient catalog,
      Courier courier,
      ChangeBuilder builder,
      ObjectStore store,
      Sweep sweep,
      BuildMemory longJobMemory,
      int slots) {
    this.catalog = catalog;
    this.courier = courier;
    this.builder = builder;
    this.store = store;
    this.sweep = sweep;
    this.longJobMemory = longJobMemory;
    this.smallJobMemory = new BuildMemory(slots * SMALL_JOB_BYTES * BuildMemory.HEAP_PER_BYTE);
  }

  /** Returns the file that it has written, if it is a spill. */
  @Nullable String run(ToPeer.Work work) throws IOException {
    switch (work.job()) {
      case Job.Compact compact ->
          build(
              work,
              compact.rules(),
              compact.inputs(),
              () ->
                  builder.compact(
                      compact.rules(),
                      compact.inputs(),
                      compact.context(),
                      compact.parts(),
                      compact.gather()));
      case Job.Fold fold ->
          build(
              work,
              fold.rules(),
              fold.inputs().stream().map(Piece::whole).toList(),
              () -> builder.fold(fold));
      case Job.Flush flush ->
          build(
              work,
              flush.rules(),
              TailEntries.of(flush.entries()).heapBytes(),
              () -> builder.flush(flush));
      case Job.Rebuild rebuild ->
          build(
              work,
              rebuild.rules(),
              List.of(Piece.whole(rebuild.segment())),
              () -> builder.swap(rebuild.rules(), rebuild.segment(), rebuild.field()));
      case Job.Summarize summary ->
          build(work, summary.rules(), List.of(), () -> builder.summarize(summary));
      case Job.Convert convert ->
          build(work, convert.rules(), convert.inputs(), () -> builder.convert(convert));
      case Job.Spill spill -> {
        return builder.spill(spill);
      }
      case Job.Delete delete -> store.delete(delete.files());
      case Job.Sweep order -> sweep.run(order.uploadFloor());
    }
    return null;
  }

  private void build(
      ToPeer.Work work, BuildRules rules, List<Piece> inputs, BuildMemory.Work<Change> make)
      throws IOException {
    build(work, rules, inputs.stream().mapToLong(JobRunner::bytesOf).sum(), make);
  }

  private void build(ToPeer.Work work, BuildRules rules, long read, BuildMemory.Work<Change> make)
      throws IOException {
    Job job = work.job();
    CollectionSpec spec = rules.spec();
    courier.prepare(spec.name());
    // A job holds one output at a time, however much it reads.

    long bytes = Math.min(read + patchedBytes(job), rules.maxSegmentBytes());
    boolean small = job.quick() && bytes <= SMALL_JOB_BYTES;
    Change change = (small ? smallJobMemory : longJobMemory).with(bytes, make);
    courier.deliver(spec.name(), change);
    // A change's first file is its key, and a compaction may leave nothing.
    List<Call.Write> key =
        change.objects().isEmpty()
            ? List.of(new Call.Write(UUID.randomUUID().toString(), 0, null))
            : List.of();

    catalog.submit(
        Call.Submit.of(spec, key, change, false).by(work), () -> builder.discard(change));
  }

  /** A patch is small, and the row that it is settled into may be as large as any. */
  private static long patchedBytes(Job job) {
    if (!(job instanceof Job.Compact compact) || compact.context() == null) {
      return 0;
    }
    return compact.inputs().stream().mapToLong(piece -> piece.content().editCount()).sum()
        * compact.context().stream()
            .mapToLong(
                piece ->
                    bytesOf(Piece.whole(piece.segment())) / Math.max(1, piece.content().rowCount()))
            .max()
            .orElse(0);
  }

  private static long bytesOf(Piece piece) {
    return piece.content().objects().stream().mapToLong(StoredObject::length).sum()
        * piece.shards().size()
        / piece.content().shards().size();
  }
}
