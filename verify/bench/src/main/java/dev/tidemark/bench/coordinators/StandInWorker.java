package dev.tidemark.bench.coordinators;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.wire.ArchiveRelay;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Periodic;
import dev.tidemark.wire.Reach;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A worker whose every job takes {@link #JOB_MS}, and which takes the coordinators' archive to the
 * real store. Its state is confined to its link's loop.
 */
final class StandInWorker implements AutoCloseable {
  private static final int SLOTS = 4;
  private static final long JOB_MS = 50;
  private static final long CALL_MS = 10_000;

  private final Stage stage;
  private final Wire wire;
  private final String address;
  private final CoordinatorLink link;
  private final Set<Long> given = new HashSet<>();
  private final Set<Long> running = new HashSet<>();
  private long term;

  StandInWorker(String id, List<String> coordinators, ArchiveRelay.Store archive, Stage stage) {
    this.stage = stage;
    wire = new Wire(id, 1, WireOptions.DEFAULT);
    address = wire.listen("127.0.0.1:0", new Handlers());
    link = new CoordinatorLink(wire, coordinators, this::received, ArchiveRelay.to(archive));
    Reach.show(Reach.Kind.WORKER, wire, link);
    var _ =
        Periodic.schedule(
            wire.linkLoop(), this::beat, 0, Timing.HEARTBEAT_MS, TimeUnit.MILLISECONDS);
  }

  private void beat() {
    link.send(new FromPeer.WorkerBeat(address, SLOTS, term, List.copyOf(running), null));
  }

  private void received(ToPeer message) {
    if (message instanceof ToPeer.Leading leading && leading.term() > term) {
      term = leading.term();
      given.clear();
      running.clear();
    } else if (message instanceof ToPeer.Work work && work.term() == term && given.add(work.id())) {
      running.add(work.id());
      var _ = wire.linkLoop().schedule(() -> finish(work), JOB_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void finish(ToPeer.Work work) {
    CompletableFuture<?> outcome;
    try {
      outcome = run(work);
    } catch (RuntimeException e) {
      // A job may outlive its collection's pieces, and a real one would then fail too.
      outcome = CompletableFuture.failedFuture(e);
    }
    var _ =
        outcome.whenCompleteAsync(
            (_, why) -> {
              String failure = why == null ? null : why.toString();
              link.send(new FromPeer.JobEnded(work.term(), work.id(), failure, null));
              if (work.term() == term) {
                running.remove(work.id());
              }
              if (why != null) {
                stage.failedJobs.increment();
              } else if (work.job() instanceof Job.Flush) {
                stage.flushes.increment();
              }
            },
            wire.linkLoop());
  }

  private CompletableFuture<?> run(ToPeer.Work work) {
    Segments segments = stage.segments;
    switch (work.job()) {
      case Job.Flush job -> {
        return submit(work, job.rules(), segments.flush(job, shardRows(job.rules())));
      }
      case Job.Compact job -> {
        return submit(work, job.rules(), segments.compact(job, shardRows(job.rules())));
      }
      case Job.Summarize job -> {
        return submit(work, job.rules(), segments.summarize(job));
      }
      case Job.Delete job -> segments.delete(job.files());
      case Job.Sweep _, Job.Verify _ -> {}
      default -> stage.fault("no stand-in runs a " + work.job().getClass().getSimpleName());
    }
    return CompletableFuture.completedFuture(true);
  }

  private long shardRows(BuildRules rules) {
    return stage.shop(rules.spec().name()).shardRows();
  }

  private CompletableFuture<Call.Saved> submit(ToPeer.Work work, BuildRules rules, Change change) {
    var key = new Call.Write("job-" + work.term() + "-" + work.id(), 0, null);
    return link.call(Call.Submit.of(rules.spec(), List.of(key), change, false).by(work), CALL_MS);
  }

  @Override
  public void close() {
    link.close();
    wire.close();
  }
}
