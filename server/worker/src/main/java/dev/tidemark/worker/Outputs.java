package dev.tidemark.worker;

import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.model.Content;
import dev.tidemark.store.Interruptible;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * Uploads a job's segments while it builds more, one batch at a time. A job needs its turn at the
 * heap only from its first row to its last segment, so others build while it fetches and uploads.
 * The sweep deletes the segments of a job that then fails.
 */
final class Outputs implements SegmentBuilder.Outputs, AutoCloseable {
  /** Smaller segments wait for each other, and go up side by side. */
  private static final long HELD_BYTES = 16 << 20;

  /** Puts segments in the store. */
  interface Upload {
    List<Content> of(List<BuiltSegment> segments) throws IOException;
  }

  private final Upload upload;
  private final Executor threads;
  private final BuildMemory.Turn turn;
  private final List<BuiltSegment> held = new ArrayList<>();
  private final List<Content> uploaded = new ArrayList<>();
  private Future<List<Content>> uploading = CompletableFuture.completedFuture(List.of());

  Outputs(Upload upload, Executor threads, BuildMemory.Turn turn) {
    this.upload = upload;
    this.threads = threads;
    this.turn = turn;
  }

  @Override
  public void begin() throws IOException {
    turn.take();
  }

  @Override
  public void add(BuiltSegment segment) throws IOException {
    held.add(segment);
    if (held.stream().mapToLong(BuiltSegment::length).sum() >= HELD_BYTES) {
      List<BuiltSegment> batch = nextBatch();
      var next = new FutureTask<>(() -> upload.of(batch));
      uploading = next;
      threads.execute(next);
    }
  }

  List<Content> finish() throws IOException {
    turn.built();
    List<BuiltSegment> last = nextBatch();
    uploaded.addAll(upload.of(last));
    return List.copyOf(uploaded);
  }

  private List<BuiltSegment> nextBatch() throws IOException {
    uploaded.addAll(Interruptible.await(uploading));
    List<BuiltSegment> batch = List.copyOf(held);
    held.clear();
    return batch;
  }

  /** Gives up the upload that is under way. */
  @Override
  public void close() {
    uploading.cancel(true);
  }
}
