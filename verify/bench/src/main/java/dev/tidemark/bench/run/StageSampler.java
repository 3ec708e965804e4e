package dev.tidemark.bench.run;

import dev.tidemark.bench.report.Stages;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.bench.workload.Write;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.ChangeTrace;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Asks the cluster where timed seals spent their time, once their freshness has been taken. */
public final class StageSampler {
  /** Of all generators together, beside the bulk seals and the slowest. */
  private static final double SAMPLES_PER_SECOND = 40;

  private final Run run;
  private final List<Stages.Sample> samples = new ArrayList<>();
  private volatile Stages slowest = Stages.NONE;

  StageSampler(Run run) {
    this.run = run;
  }

  public void served(
      String collection,
      long change,
      Write.Shape shape,
      long due,
      long savedAt,
      String lastEntry,
      List<String> setbacks) {
    int second = (int) TimeUnit.NANOSECONDS.toSeconds(due - run.schedule().origin());
    double freshMs = 1e3 * Clock.secondsSince(due);
    boolean drawn =
        shape == Write.Shape.BULK
            || ThreadLocalRandom.current().nextDouble() * timedRate() < SAMPLES_PER_SECOND;
    if (due - run.schedule().origin() < 0 || !(drawn || slowest.isSlow(second, freshMs))) {
      return;
    }
    ChangeTrace trace;
    try {
      trace = run.testbed().admin().trace(collection, change);
    } catch (TidemarkException _) {
      run.tally().count("traces missing");
      return;
    }
    var slow =
        new Stages.Slow(
            shape.label(), second, (savedAt - due) / 1e6, freshMs, lastEntry, setbacks, trace);
    synchronized (this) {
      slowest = slowest.plus(new Stages(List.of(), List.of(slow)));
      if (drawn) {
        samples.add(Stages.Sample.of(shape.label(), freshMs, trace));
      }
    }
  }

  /** How many writes a second have their freshness taken. */
  private double timedRate() {
    Workload workload = run.plan().workload();
    Workload.Prices prices = workload.prices();
    return Math.min(
        workload.seals().rate(), prices == null ? Double.MAX_VALUE : prices.probeRate());
  }

  synchronized Stages stages() {
    return new Stages(List.copyOf(samples), slowest.slowest());
  }
}
