package dev.tidemark.bench.big;

import dev.tidemark.bench.report.Distribution;
import dev.tidemark.bench.report.Guard;
import dev.tidemark.local.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** The parts of {@code big}. Each has a cluster of its own, with a node for each copy. */
public enum BigTrial {
  OPAQUE(32, 1),
  BUILT_IN(32, 1),
  OPAQUE_RETURN(16, 2),
  BUILT_IN_RETURN(16, 2);

  /** What docs/sizing.md allows a node beside its budget. Here it covers the engine too. */
  private static final long NODE_ALLOWANCE = 650L << 20;

  /** What it allows a worker beside its heap, and a coordinator in all. */
  private static final long WORKER_ALLOWANCE = 1L << 30;

  private static final long COORDINATOR_BYTES = 2_560L << 20;

  private final int shards;
  private final int copies;

  BigTrial(int shards, int copies) {
    this.shards = shards;
    this.copies = copies;
  }

  /** Runs it in an empty directory, and tells {@code progress} of each step as it begins. */
  public BigResult run(BigPlan plan, Path dir, Consumer<String> progress) throws IOException {
    var sums = new Sums();
    try (var cluster = new BigCluster(plan, dir, copies);
        var memory = new PeakMemory(cluster.local())) {
      BigCollection collection =
          switch (this) {
            case OPAQUE, OPAQUE_RETURN -> new OpaqueFiles(cluster, sums, shards, copies);
            case BUILT_IN, BUILT_IN_RETURN -> new BuiltInRows(cluster, sums, shards, copies);
          };
      try (var load = new Background(cluster, collection, sums)) {
        var steps = new BigSteps(cluster, load, progress);
        Guard ended = attempt(() -> perform(steps, collection));
        if (ended.passed()) {
          load.finish();
        }
        for (Role role : Role.values()) {
          steps.figure(
              "a " + role.command() + "'s most resident memory, MiB",
              memory.residentBytes(role) / 0x1p20);
        }
        return new BigResult(
            toString(),
            steps.figures(),
            load.searches().byKind(),
            load.freshness().byKind(),
            load.slowestWrites(),
            guards(ended, sums, load, memory, plan));
      }
    }
  }

  private void perform(BigSteps steps, BigCollection collection) {
    if (copies > 1) {
      steps.fill(collection, shards);
      steps.returnOfNode();
      steps.returnOfNodeBesideSpare();
      return;
    }
    switch (collection) {
      case OpaqueFiles files -> {
        steps.wideSeal(files, shards);
        steps.singleSegments(files);
        steps.slowReplacement(files, 4);
        steps.slowReplacement(files, 32);
        steps.compaction(files);
      }
      case BuiltInRows rows -> {
        steps.importRows(rows);
        steps.compaction();
        steps.rebuild();
      }
    }
  }

  /** A step that fails must not cost the figures of those before it, which may have taken long. */
  private static Guard attempt(Runnable steps) {
    String name = "every step ends";
    try {
      steps.run();
      return new Guard(name, true, "all did");
    } catch (RuntimeException e) {
      return new Guard(name, false, e.toString());
    }
  }

  private static List<Guard> guards(
      Guard ended, Sums sums, Background load, PeakMemory memory, BigPlan plan) {
    long budget = plan.nodeBytes();
    if (!ended.passed()) {
      return List.of(ended); // With writes of unknown outcome, answers cannot be judged.
    }
    List<Sums.Answer> wrong = sums.wrongAnswers();
    return List.of(
        ended,
        new Guard(
            "no wrong answer",
            wrong.isEmpty(),
            wrong.isEmpty() ? "none" : wrong.size() + ", such as " + wrong.getFirst()),
        finished("every small write is served", load.freshness().all(), 0, load),
        finished("99.99% of searches are answered", load.searches().all(), 1e-4, load),
        within("no node maps more than its budget", memory.mappedBytes(Role.NODE), budget),
        within(
            "no node takes more than its budget and allowance",
            memory.residentBytes(Role.NODE),
            budget + NODE_ALLOWANCE),
        within(
            "the worker takes no more than its heap and allowance, beside files",
            memory.anonymousBytes(Role.WORKER),
            plan.workerHeapBytes() + WORKER_ALLOWANCE),
        within(
            "no coordinator takes more than its allowance",
            memory.residentBytes(Role.COORDINATOR),
            COORDINATOR_BYTES));
  }

  private static Guard finished(String name, Distribution calls, double mayFail, Background load) {
    String seen = calls.finished() + " of " + calls.count();
    return new Guard(
        name,
        calls.count() > 0 && calls.unfinished() <= mayFail * calls.count(),
        calls.unfinished() == 0 ? seen : seen + "; the last failure was " + load.lastFailure());
  }

  private static Guard within(String name, long bytes, long limit) {
    return new Guard(
        name, bytes > 0 && bytes <= limit, "%d of %d MiB".formatted(bytes >> 20, limit >> 20));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
