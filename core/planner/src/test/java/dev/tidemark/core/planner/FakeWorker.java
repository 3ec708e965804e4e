package dev.tidemark.core.planner;

import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** A worker that keeps the jobs that it is given until a test finishes or fails them. */
final class FakeWorker {
  final List<ToPeer.Work> running = new ArrayList<>();
  int slots = 64;

  /** Whether its heartbeats list its jobs, as they do unless one never reached it. */
  boolean hears = true;

  private final Rig rig;
  private final String id;
  private final Deque<ToPeer.Work> inbox;

  FakeWorker(Rig rig) {
    this(rig, "w", rig.jobs);
  }

  private FakeWorker(Rig rig, String id, Deque<ToPeer.Work> inbox) {
    this.rig = rig;
    this.id = id;
    this.inbox = inbox;
  }

  static FakeWorker another(Rig rig, String id) {
    return new FakeWorker(rig, id, rig.jobsApart.computeIfAbsent(id, _ -> new ArrayDeque<>()));
  }

  /** Lets time pass with its heartbeats, and returns the jobs that came meanwhile. */
  <J extends Job> List<J> work(long ms, Class<J> kind) {
    int before = running.size();
    for (long end = rig.now + ms; rig.now < end; ) {
      List<Long> ids = hears ? running.stream().map(ToPeer.Work::id).toList() : List.of();
      rig.planner.receive(id, new FromPeer.WorkerBeat(id, slots, rig.log.term(), ids, null));
      rig.pass(Timing.TICK_MS);
      running.addAll(inbox);
      inbox.clear();
    }
    return running.stream()
        .skip(before)
        .map(ToPeer.Work::job)
        .filter(kind::isInstance)
        .map(kind::cast)
        .toList();
  }

  List<Job.Compact> compactions(long ms) {
    return work(ms, Job.Compact.class);
  }

  /** Saves the outcome of every job, and returns the bytes that they wrote. */
  long finish() {
    long written = 0;
    for (ToPeer.Work work : List.copyOf(running)) {
      if (work.job() instanceof Job.Compact job) {
        written += submit(job.rules(), compact(job));
      } else if (work.job() instanceof Job.Summarize job) {
        String name = job.rules().spec().name();
        submit(job.rules(), job.changeOf(rig.content(name, ShardSet.of(0), 1, 100).rows()));
      }
      end(work, null);
    }
    return written;
  }

  /** Ends these jobs as a row does that does not fit its field. */
  void failForGood(Class<? extends Job> kind) {
    for (ToPeer.Work work : List.copyOf(running)) {
      if (kind.isInstance(work.job())) {
        running.remove(work);
        rig.planner.receive(
            id, new FromPeer.JobEnded(work.term(), work.id(), "a misfit", null, true, null));
        rig.settle();
      }
    }
  }

  void end(ToPeer.Work work, String failure) {
    running.remove(work);
    rig.planner.receive(id, new FromPeer.JobEnded(work.term(), work.id(), failure, null));
    rig.settle();
  }

  private long submit(BuildRules rules, Change change) {
    rig.call(rig.submit(rules.spec().name(), change));
    return change.objects().stream().mapToLong(StoredObject::length).sum();
  }

  /** Keeps every row, and shares them evenly among the parts. */
  private Change compact(Job.Compact job) {
    int parts = job.parts().size();
    int rows = job.inputs().stream().mapToInt(piece -> piece.content().rowCount()).sum();
    long bytes = job.inputs().stream().mapToLong(piece -> piece.content().rows().length()).sum();
    String name = job.rules().spec().name();
    return new Change.Compact(
        job.inputs().stream().map(piece -> new Change.Input(piece.id(), piece.shards())).toList(),
        job.parts().stream()
            .map(part -> rig.content(name, part, rows / parts, bytes / parts))
            .toList(),
        job.gather());
  }
}
