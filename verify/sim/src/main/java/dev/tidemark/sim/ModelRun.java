package dev.tidemark.sim;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.InPlaceRestore;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.entry.Read;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Residency;
import dev.tidemark.sim.reference.Feature;
import dev.tidemark.sim.reference.Request;
import dev.tidemark.sim.reference.Trial;
import dev.tidemark.sim.reference.Verdict;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One trial of the model-based test in the simulator: a round under faults with a backup in it, a
 * restore, and a shorter round.
 */
public final class ModelRun {
  /**
   * What cannot exist here. A model row has no values, so nothing filters it, and it stands for
   * many real rows, so no share of rows can be foretold. Its revision never expires.
   */
  private static final Set<Feature> ABSENT =
      Set.of(Feature.CONDITIONS, Feature.ADDED_VALUES, Feature.ROW_SHARES, Feature.NIGHTS);

  /** All but the loss of objects, which only an operator can mend. */
  private static final List<Faults.Kind> FAULTS =
      List.copyOf(
          EnumSet.complementOf(EnumSet.of(Faults.Kind.LOST_OBJECT, Faults.Kind.CLOCK_JUMP)));

  private static final long MB = 1 << 20;
  private static final long STARTED_AT_UNIX_MS = 1_800_000_000_000L;
  private static final long FAULTY_MS = 20_000;
  private static final long ROUND_LIMIT_MS = 600_000;

  private static final List<String> RIVALS = List.of("rival1", "rival2");

  private final long seed;
  private final Dice dice;
  private final Simulation sim;
  private final Trial trial;
  private final SimDriver driver;
  private final Faults faults;
  private CatalogImage backup = new Catalog().image();
  private int backUpAtCall;
  private boolean processesRunOn;

  private ModelRun(long seed, Set<Feature> features) {
    this.seed = seed;
    dice = new Dice(seed);
    sim = new Simulation(dice, PlannerSettings.DEFAULTS);
    var possible = EnumSet.allOf(Feature.class);
    possible.removeIf(feature -> !features.contains(feature) || ABSENT.contains(feature));
    trial = new Trial(seed, possible);
    driver = new SimDriver(sim, trial);
    faults = new Faults(sim);
  }

  /** Runs one seed. {@code tracer}, if there is one, is given a line for all that happens. */
  public static Verdict run(long seed, Set<Feature> features, @Nullable Consumer<String> tracer) {
    return run(new ModelRun(seed, features), tracer);
  }

  /** The same for an on-demand collection, which two large ones keep putting to sleep. */
  static Verdict runOnDemand(long seed, @Nullable Consumer<String> tracer) {
    var run = new ModelRun(seed, EnumSet.allOf(Feature.class));
    run.driver.residency = Residency.ON_DEMAND;
    return run(run, tracer);
  }

  /** The same with a break in place of the restore, through which all but the coordinators run. */
  static Verdict runThroughBreak(long seed, @Nullable Consumer<String> tracer) {
    var run = new ModelRun(seed, EnumSet.allOf(Feature.class));
    run.processesRunOn = true;
    return run(run, tracer);
  }

  private static Verdict run(ModelRun run, @Nullable Consumer<String> tracer) {
    run.sim.tracer = tracer;
    try {
      run.run();
    } catch (RuntimeException | AssertionError e) {
      var trace = new StringWriter();
      e.printStackTrace(new PrintWriter(trace));
      return run.trial.abandon(String.join("\n", trace.toString().lines().limit(6).toList()));
    }
    return run.trial.check(SimReads::shown);
  }

  private void run() {
    for (int nodes = dice.between(2, 4); nodes > 0; nodes--) {
      sim.addNode(256 * MB);
    }
    sim.addWorker();
    sim.store.slow = dice.chance(0.5);
    sim.clock.run(300);
    if (driver.residency != null) {
      RIVALS.forEach(this::addRival);
    }
    backUpAtCall = dice.between(5, 45);
    round(Trial.FIRST_BURSTS);
    if (processesRunOn) {
      goBack();
    } else {
      restore();
    }
    round(Trial.LATER_BURSTS);
  }

  private void addRival(String name) {
    sim.call(
        new Call.Create(
            Client.spec(name, 1, sim.nodes.size()).withResidency(Residency.ON_DEMAND), 0));
    new PatientWriter(sim).save(name, () -> IntStream.range(0, 40), 4 * MB);
  }

  private void searchRival() {
    var search =
        new SimSearch(
            sim, dice.pick(sim.nodes), dice.pick(RIVALS), new Read.Current(null, 0, false));
    search.start();
  }

  private void round(int bursts) {
    trial.beginRound(bursts);
    long healAtMs = sim.clock.nowMs() + FAULTY_MS;
    var over = new boolean[1];
    long faultGapMs = dice.spread(200, 10_000);
    sim.repeatUntil(
        () -> over[0] || sim.clock.nowMs() >= healAtMs,
        faultGapMs,
        () -> faults.inject(dice.pick(FAULTS)));
    if (driver.residency != null) {
      sim.repeatUntil(() -> over[0] || sim.clock.nowMs() >= healAtMs, 100, this::searchRival);
    }
    int thinkMs = (int) dice.spread(1, 500);
    for (int user = 0; user < Trial.USERS; user++) {
      act(user, thinkMs);
    }
    sim.await(ROUND_LIMIT_MS, () -> trial.isRoundOver() ? null : "the calls of seed " + seed);
    over[0] = true;
    faults.heal();
  }

  private void act(int user, int thinkMs) {
    if (trial.isRoundOver()) {
      return;
    }
    Runnable later = () -> sim.clock.after(dice.between(1, thinkMs), () -> act(user, thinkMs));
    Request request = trial.next(user);
    if (request == null) {
      sim.clock.after(10, later);
      return;
    }
    if (trial.calls() >= backUpAtCall) {
      backUpAtCall = Integer.MAX_VALUE;
      Runnable end = trial.beginBackup();
      backup = Encoded.snapshot(sim.log.catalog);
      if (processesRunOn) {
        backup.collections().forEach(state -> sim.store.kept.addAll(state.files()));
        sim.workers.forEach(worker -> worker.keepsJobs = true);
      }
      end.run();
    }
    sim.trace("user", request::toString);
    driver.make(
        request,
        reply -> {
          sim.trace("user", () -> request + " -> " + reply);
          trial.end(request, reply, true);
          later.run();
        });
  }

  /** The processes start again on empty disks, with a store that has only the backup's files. */
  private void restore() {
    sim.trace("operator", () -> "restores the backup");
    sim.clock.run(1_000);
    sim.servers().forEach(SimProcess::crash);
    driver.sealer.crash();
    sim.client.crash();
    sim.clock.run(60_000);
    sim.restored = true;
    sim.nodes.forEach(node -> node.disk.clear());
    sim.store.delete(sim.store.files());
    backup.collections().stream()
        .flatMap(state -> Restore.essence(state).files().stream())
        .forEach(sim.store::restoreFile);
    long base = Restore.base(STARTED_AT_UNIX_MS + sim.clock.nowMs());
    sim.log.catalog = new Catalog(Restore.into(emptyFor(backup), backup, base));
    sim.servers().forEach(SimProcess::start);
    driver.sealer.start();
    sim.client.start();
    trial.restored();
  }

  /**
   * The coordinators go back to the backup's moment: from the archive, by force, or on older disks.
   * Some nodes hear of that only when the new history has moved on.
   */
  private void goBack() {
    sim.trace("operator", () -> "takes the coordinators back");
    sim.coordinators.forEach(SimProcess::crash);
    for (SimNode node : sim.nodes.subList(1, sim.nodes.size())) {
      node.pause();
      sim.clock.after(dice.spread(1, 20_000), node::resume);
    }
    sim.clock.run(dice.spread(100, 5_000));
    // The end of an earlier fault may have started them again, on the catalog that is to be lost.
    sim.coordinators.stream().filter(SimProcess::up).forEach(SimProcess::crash);

    sim.restored = true;
    long nowMs = STARTED_AT_UNIX_MS + sim.clock.nowMs();

    sim.log.catalog =
        switch (dice.between(0, 2)) {
          case 0 -> InPlaceRestore.into(emptyFor(backup), backup, Restore.base(nowMs));
          case 1 -> Breaks.forced(backup, Restore.base(nowMs));
          default -> {
            var old = new Catalog(backup);
            old.apply(Breaks.skip(backup, nowMs));
            yield Breaks.forced(old.image(), Restore.base(nowMs + 1)); // A node shows the loss.
          }
        };

    sim.coordinators.forEach(SimProcess::start);
    sim.workers.forEach(SimWorker::endKeptJobs);
    trial.restored();
  }

  /** Real coordinators are raised to a backup's feature level just before they take it. */
  private static CatalogImage emptyFor(CatalogImage backup) {
    var empty = new Catalog();
    empty.replay(new CatalogRecord.LevelRaised(backup.level()));
    return empty.image();
  }
}
