package dev.tidemark.sim;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A model worker. Its jobs take time in proportion to their bytes, and use the model engine. */
final class SimWorker extends Peer {
  private static final int SLOTS = 4;

  /** How fast one job reads and builds. */
  long bytesPerSecond = 200_000_000;

  /** The share of jobs that fail. */
  double failures;

  boolean failsConversions;

  /** What a job for patches takes to fetch all the collection's rows. */
  long contextMs;

  /** Whether it has no room to keep those rows between jobs, and cannot read them in parts. */
  boolean diskIsSmall;

  /** If positive, it cannot reach the store: it beats as usual, and fails each job after this. */
  long storeTimeoutMs;

  /** Whether it also keeps each job, to submit it anew as a slower twin would. */
  boolean keepsJobs;

  private record Kept(long readyMs, long untilMs) {}

  private final Map<StoredObject, Kept> kept = new HashMap<>();
  private final Set<Long> given = new HashSet<>();
  private final Set<Long> running = new LinkedHashSet<>();
  private final List<Runnable> held = new ArrayList<>();
  private long jobsTerm;
  private long beatDueMs;

  SimWorker(Simulation sim, String name) {
    super(sim, name);
  }

  @Override
  void boot() {
    super.boot();
    jobsTerm = -1;
    kept.clear();
  }

  @Override
  void advance() {
    forgetOlderTerms();
    if (nowMs() >= beatDueMs) {
      beatDueMs = nowMs() + Timing.HEARTBEAT_MS - Timing.TICK_MS;
      sendToLeader(new FromPeer.WorkerBeat(name, SLOTS, term, List.copyOf(running), null));
    }
  }

  private void forgetOlderTerms() {
    if (jobsTerm != term) {
      jobsTerm = term;
      given.clear();
      running.clear();
      beatDueMs = 0;
    }
  }

  @Override
  void receive(SimCoordinator from, ToPeer message) {
    super.receive(from, message);
    forgetOlderTerms();
    if (message instanceof ToPeer.Work work && work.term() == term && given.add(work.id())) {
      running.add(work.id());
      after(sim.store.firstByteMs(), () -> run(work));
    }
  }

  private void run(ToPeer.Work work) {
    if (sim.dice.chance(failures) || (failsConversions && work.job() instanceof Job.Convert)) {
      end(work, "simulated", null);
      return;
    }
    if (storeTimeoutMs > 0) {
      after(storeTimeoutMs, () -> end(work, "the store does not answer", null));
      return;
    }
    SimEngine engine = sim.engine;
    switch (work.job()) {
      case Job.Compact job -> {
        List<Content> inputs = job.inputs().stream().map(Piece::content).toList();
        List<Piece> context = Objects.requireNonNullElse(job.context(), List.of());
        if (canRead(work, context.stream().map(Piece::content).toList())) {
          build(work, job.rules(), inputs, rules -> engine.compact(rules, job));
        }
      }
      case Job.Fold job -> {
        List<Content> inputs = job.inputs().stream().map(Segment::content).toList();
        build(work, job.rules(), inputs, rules -> engine.fold(rules, job.inputs()));
      }
      case Job.Convert job -> {
        List<Content> inputs = job.inputs().stream().map(Piece::content).toList();
        List<Piece> context = job.carry() == null ? List.of() : job.carry().context();
        if (canRead(work, context.stream().map(Piece::content).toList())) {
          Runnable convert =
              () -> build(work, job.rules(), inputs, rules -> engine.convert(rules, job));
          if (contextMs > 0 && !context.isEmpty()) {
            after(readingMs(job, context), convert);
          } else {
            convert.run();
          }
        }
      }
      case Job.Rebuild job ->
          build(
              work,
              job.rules(),
              List.of(job.segment().content()),
              rules -> engine.rebuild(rules, job.segment(), job.field()));
      case Job.Summarize job ->
          build(work, job.rules(), job.segments(), rules -> engine.summarize(rules, job));
      case Job.Flush job ->
          build(
              work,
              job.rules(),
              job.inputs().stream().map(Piece::content).toList(),
              rules -> engine.flush(rules, job));
      case Job.Spill _ -> throw new AssertionError("only an earlier release gives it");
      case Job.Verify job -> verify(work, job);
      case Job.Delete job -> delete(work, job.files());
      case Job.Sweep job -> sweep(work, job.uploadFloor());
    }
  }

  /** What is left of {@link #contextMs} for a job, given what earlier ones have fetched. */
  private long readingMs(Job.Convert job, List<Piece> context) {
    if (!job.keeps() || diskIsSmall) {
      return contextMs;
    }
    kept.values().removeIf(each -> each.untilMs < nowMs());
    List<StoredObject> read = context.stream().map(piece -> piece.content().rows()).toList();
    long all = read.stream().mapToLong(StoredObject::length).sum();
    long missing =
        read.stream().filter(it -> !kept.containsKey(it)).mapToLong(StoredObject::length).sum();
    long readyMs = nowMs() + contextMs * missing / all;
    for (StoredObject object : read) {
      readyMs = Math.max(readyMs, kept.containsKey(object) ? kept.get(object).readyMs : 0);
    }
    var fetched = new Kept(readyMs, readyMs + Job.Carry.KEPT_MS);
    for (StoredObject object : job.keptObjects()) {
      if (read.contains(object)) {
        kept.merge(object, fetched, (old, _) -> new Kept(old.readyMs, fetched.untilMs));
      }
    }
    return readyMs - nowMs();
  }

  private void verify(ToPeer.Work work, Job.Verify job) {
    job.objects().stream()
        .filter(object -> !sim.store.readBack(object))
        .findFirst()
        .ifPresentOrElse(
            lost -> end(work, "an output is missing", lost), () -> end(work, null, null));
  }

  private boolean canRead(ToPeer.Work work, List<Content> contents) {
    for (Content content : contents) {
      if (!sim.store.has(content.rows()) && !sim.store.cachedByWorkers.contains(content.rows())) {
        end(work, "an input is missing", content.rows());
        return false;
      }
    }
    return true;
  }

  private void build(
      ToPeer.Work work, BuildRules rules, List<Content> inputs, Function<BuildRules, Change> make) {
    if (!canRead(work, inputs)) {
      return;
    }
    long bytes = inputs.stream().mapToLong(content -> content.rows().length()).sum();
    long lookUpMicros = work.job() instanceof Job.Compact job ? sim.costs.compactMicros(job) : 0;
    Runnable finish =
        () -> {
          // A long job asks for the upload epoch again before it names its file.
          long epoch = sim.log.catalog.uploadEpoch();
          CollectionSpec spec = rules.spec();
          Change change = make.apply(rules.inEpoch(epoch));
          sim.store.upload(change);
          call(
              Call.Submit.of(
                      spec, List.of(new Call.Write("job-" + sim.nextId(), 0, null)), change, false)
                  .by(work),
              _ -> end(work, null, null),
              why -> end(work, why.getMessage(), null));
        };
    after(
        sim.store.firstByteMs()
            + slowness * (bytes * 1_000 / bytesPerSecond + lookUpMicros / 1_000),
        finish);
    if (keepsJobs) {
      held.add(finish);
    }
  }

  /** The slower twins of the jobs that it has kept end, at any time in the next seconds. */
  void endKeptJobs() {
    keepsJobs = false;
    held.forEach(finish -> after(sim.dice.between(1_000, 4_000), finish));
    held.clear();
  }

  private void sweep(ToPeer.Work work, long uploadFloor) {
    List<String> old =
        sim.store.files().stream()
            .filter(file -> FileName.parse(file).orElseThrow().uploadEpoch() < uploadFloor)
            .toList();
    call(
        new Call.Unused(old),
        unused -> after(sim.store.firstByteMs(), () -> delete(work, unused.files())),
        why -> end(work, why.getMessage(), null));
  }

  private void delete(ToPeer.Work work, List<String> files) {
    sim.store.delete(files);
    end(work, null, null);
  }

  private void end(ToPeer.Work work, @Nullable String failure, @Nullable StoredObject lost) {
    sim.tally.failedJobs += failure == null ? 0 : 1;
    end(new FromPeer.JobEnded(work.term(), work.id(), failure, lost));
  }

  private void end(FromPeer.JobEnded news) {
    if (news.term() == jobsTerm) {
      running.remove(news.id());
    }
    sendToLeader(news);
  }
}
