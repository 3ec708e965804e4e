package dev.tidemark.sim;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Receipts;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CallToken;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.KeySequence;
import dev.tidemark.model.WriteToken;
import dev.tidemark.sim.CommandCheck.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seed of the way from client to node to worker to catalog. Clients with and without tokens
 * write, drop, create and change settings, while the nodes and workers on that way are paused for
 * longer than receipts are kept, and the network holds messages back and repeats them. Every other
 * write has a numbered key.
 */
final class CallsRun {
  private static final long MB = 1 << 20;
  private static final long EPOCH_MS = 2_000;
  private static final List<String> NAMES = List.of("ca", "cb");

  final Simulation sim;
  private final Dice dice;
  private final List<SimSealer> sealers = new ArrayList<>();
  private final List<SimRelay> relays = new ArrayList<>();
  private final Map<String, WriteToken> tokens = new HashMap<>();
  private final KeySequence keys = new KeySequence(() -> 0);
  private final double withToken;
  private final boolean tails;
  private boolean healed;

  CallsRun(long seed, boolean tails) {
    this.tails = tails;
    dice = new Dice(seed);
    withToken = dice.pick(List.of(0.0, 0.5, 1.0));
    sim = new Simulation(dice, new PlannerSettings(10_000, EPOCH_MS, 512 * MB));
  }

  void run() {
    for (int i = 1; i <= 2; i++) {
      sim.addNode(1_024 * MB);
      sealers.add(sim.join(new SimSealer(sim, "sealer" + i)));
      relays.add(sim.join(new SimRelay(sim, "relay" + i, sealers, tails)));
    }
    sim.addWorker();
    sim.clock.run(300);
    var faults = new Faults(sim);
    var traffic = new Traffic(sim);
    traffic.start(300, () -> dice.pick(NAMES));
    // Some seeds leave out writes or definitions, so that the faults of one cannot hide the
    // other's.
    int mix = dice.between(0, 2);
    NAMES.forEach(name -> sim.call(new Call.Create(Client.spec(name, 2, 1), 0)));
    if (mix != 0) {
      repeat(dice.spread(50, 500), this::write);
    }
    if (mix != 1) {
      repeat(dice.spread(300, 3_000), this::define);
    }
    repeat(dice.spread(2_000, 10_000), this::disturb);
    repeat(15_000, () -> faults.inject(dice.pick(List.of(Faults.Kind.values()))));
    sim.network.stragglers = dice.pick(List.of(0.0, 0.02));
    sim.network.repeats = dice.pick(List.of(0.0, 0.02));
    sim.clock.run(dice.between(20_000, 90_000));
    healed = true;
    traffic.stop();
    faults.heal();
    way().forEach(SimProcess::resume);
    sim.clock.run(20_000);
    sim.convergence.require();
  }

  private List<Peer> way() {
    return Stream.<Peer>concat(sealers.stream(), relays.stream()).toList();
  }

  private void disturb() {
    Peer victim = dice.pick(way());
    if (dice.chance(0.15)) {
      victim.kill();
      victim.start();
    } else if (victim.running()) {
      victim.pause();
      sim.clock.after(dice.spread(1_000, 2 * Receipts.KEPT_EPOCHS * EPOCH_MS), victim::resume);
    }
  }

  private void write() {
    String name = dice.pick(NAMES);
    for (int burst = dice.chance(0.2) ? 4 : 1; burst > 0; burst--) {
      long bytes = dice.chance(0.05) ? MB : Row.BYTES;
      List<Row> rows = sim.client.rows(IntStream.of(dice.between(0, 15)), bytes, dice.chance(0.2));
      long write = rows.getFirst().write();
      sim.history.offered(rows);
      KeySequence.Ticket ticket = keys.begin();
      String key = write % 2 == 0 ? ticket.key() : "write-" + write;
      CommandCheck.Command command = sim.commands.beginWrite(name, write, key);
      new Errand<Call.Saved>(
              sim,
              relays,
              token(tokens.getOrDefault(name, WriteToken.NONE)),
              () -> command,
              (node, arrival, outcome) -> node.write(name, rows, arrival, outcome),
              (node, saved) -> {
                sim.history.acknowledged(write, saved.change());
                tokens.put(name, node.latest());
              })
          .atEnd(() -> keys.end(ticket, true))
          .start(patienceMs());
    }
  }

  private void define() {
    String name = dice.pick(NAMES);
    var create = new Call.Create(Client.spec(name, 2, dice.between(1, 2)), 0);
    var settings = new IndexSettings.Text(dice.pick(List.of("standard", "english")));
    switch (dice.between(0, 3)) {
      case 0 -> change(name, Kind.CREATE, create, () -> {});
      case 1 ->
          change(
              name,
              Kind.DROP,
              new Call.Drop(name),
              () -> change(name, Kind.CREATE, create, () -> {}));
      case 2 ->
          change(name, Kind.SETTINGS, new Call.SetIndex(name, Client.TEXT, settings), () -> {});
      default ->
          change(name, Kind.SETTINGS, new Call.SetCopies(name, dice.between(1, 2)), () -> {});
    }
  }

  private <R> void change(String name, Kind kind, Call<R> call, Runnable then) {
    CallToken token = token(WriteToken.NONE);
    CommandCheck.Command whole = sim.commands.begin(name, kind);
    new Errand<R>(
            sim,
            relays,
            token,
            () -> token != null ? whole : sim.commands.begin(name, kind),
            (node, arrival, outcome) -> node.change(call, arrival, outcome),
            (_, _) -> then.run())
        .start(patienceMs());
  }

  private @Nullable CallToken token(WriteToken known) {
    return dice.chance(withToken) ? new CallToken(known) : null;
  }

  /** Within the time for which a key is promised to make a retry the same change. */
  private long patienceMs() {
    return dice.spread(300, Catalog.OPEN_EPOCHS * EPOCH_MS / 2);
  }

  private void repeat(long meanGapMs, Runnable action) {
    sim.repeatUntil(() -> healed, meanGapMs, action);
  }
}
