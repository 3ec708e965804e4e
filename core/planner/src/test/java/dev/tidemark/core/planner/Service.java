package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.InheritedKeys;
import dev.tidemark.core.catalog.calls.Fences;
import dev.tidemark.core.catalog.history.SavedCollection;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.CellReport;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FileName;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;

/** Three cells' planners, with what their heartbeats, nodes and commands carry between them. */
final class Service {
  static final List<String> CELLS = List.of("first", "east", "west");
  private static final long BASE = 1L << 40;
  private static final long EPOCH_MS = PlannerSettings.DEFAULTS.epochMs();

  private final Map<String, Rig> rigs = new LinkedHashMap<>();

  /** What the cells have said to each other, which may arrive again. */
  private final List<Runnable> carried = new ArrayList<>();

  /** Draws the faults of calls between cells, if they are to have any. */
  Random faults;

  private long timeOfDayMs = 43_200_000;

  /** Each cell is {@code epochsApart} older than the one before it. */
  Service(int epochsApart) {

    for (String name : CELLS) {
      var log = new Catalog();
      for (int epoch = 0; epoch < rigs.size() * epochsApart; epoch++) {
        log.replay(new CatalogRecord.EpochStarted());
      }

      var rig = new Rig(log);
      rig.addNodes(1, 1_000 * Rig.MB);
      if (!rigs.isEmpty()) {
        rig.call(new Call.Enrol(new CellId(name, rigs.size(), 0)));
      }
      rigs.put(name, rig);
    }
    beat();
  }

  Rig cell(String name) {
    return rigs.get(name);
  }

  /** A new planner takes over, and knows only what was committed. */
  void failOver(String cell) {
    var rig = new Rig(cell(cell).log);
    rig.files = cell(cell).files;
    rig.addNodes(1, 1_000 * Rig.MB);
    rigs.put(cell, rig);
  }

  /** Gives nothing if the cell's leader dies with the call in hand, before or after its commit. */
  private <R> Optional<R> carry(String cell, Call<R> call) {
    if (faults == null) {
      return Optional.of(cell(cell).call(call));
    }
    if (!carried.isEmpty() && faults.nextInt(4) == 0) {
      carried.get(carried.size() - 1 - faults.nextInt(Math.min(20, carried.size()))).run();
    }
    Runnable unanswered =
        () -> {
          cell(cell).offer(call, _ -> {}, _ -> {});
          cell(cell).settle();
        };
    carried.add(unanswered);
    if (faults.nextInt(12) > 0) {
      return Optional.of(cell(cell).call(call));
    }
    cell(cell).logStalls = faults.nextBoolean();
    unanswered.run();
    failOver(cell);
    return Optional.empty();
  }

  void beat() {
    for (String name : CELLS.subList(1, CELLS.size())) {
      carry(name, new Call.ReportCell(name, null, true))
          .flatMap(
              report ->
                  carry("first", new Call.Join(report.from(group(name)), BASE, group("first"))))
          .ifPresent(heard -> carry(name, new Call.ReportCell(name, heard, false)));
    }
  }

  /** A cell's report as it is now, which arrives when it is run. */
  Runnable delayedReport(String name) {
    CellReport report = cell(name).call(new Call.ReportCell(name, null, true));
    return () -> cell("first").call(new Call.Join(report.from(group(name)), BASE, group("first")));
  }

  private static Coordinators group(String cell) {
    return new Coordinators(CELLS.indexOf(cell) + 1L, List.of(cell + ":7100"));
  }

  void passEpochs(int epochs) {
    for (Rig rig : rigs.values()) {
      rig.pass(epochs * PlannerSettings.DEFAULTS.epochMs());
    }
    beat();
  }

  /** Lets the time of day pass too. The cells that are {@code down} have no leader meanwhile. */
  void passMinutes(int minutes, String... down) {
    showTimeOfDay(List.of());
    for (int minute = 0; minute < minutes; minute++) {
      timeOfDayMs += EPOCH_MS;
      CELLS.stream()
          .filter(name -> !List.of(down).contains(name))
          .forEach(name -> cell(name).pass(EPOCH_MS));
      showTimeOfDay(List.of(down));
    }
    showTimeOfDay(List.of());
    beat();
  }

  private void showTimeOfDay(List<String> down) {
    for (String name : CELLS) {
      if (!down.contains(name)) {
        cell(name).planner.setTimeOfDay(timeOfDayMs);
        cell(name).settle();
      }
    }
  }

  Call.Home bind(String name, String wanted) {
    while (true) {
      try {
        Optional<Call.Home> home = carry("first", new Call.Bind(name, wanted, 0));
        if (home.isPresent()) {
          return home.get();
        }
      } catch (TidemarkException refusal) {
        if (refusal.code() != ErrorCode.BEHIND) {
          throw refusal;
        }
        beat();
      }
    }
  }

  Rig homeOf(String name) {
    return cell(cell("first").call(new Call.LookUp(name)).cell());
  }

  boolean has(String name) {
    return !holdersOf(name).isEmpty();
  }

  List<Rig> holdersOf(String name) {
    return rigs.values().stream().filter(rig -> rig.log.collection(name).isPresent()).toList();
  }

  void fence(String name, List<String> keys) {
    var fence = new Call.Fence(name, keys.stream().flatMap(Fences::ofCaller).toList());
    if (!has(name)) {
      unlessNotFound(() -> cell("first").call(fence));
    }
    unlessNotFound(() -> homeOf(name).call(fence));
  }

  private static void unlessNotFound(Runnable call) {
    try {
      call.run();
    } catch (TidemarkException refusal) {
      if (refusal.code() != ErrorCode.NOT_FOUND) {
        throw refusal;
      }
    }
  }

  void restore(CatalogImage backup, int epochsSince, String name, String cell) {
    SavedCollection saved = SavedCollection.of(backup, name).orElseThrow();
    RestoreStep.Progress lease = take(new RestoreStep.Begin(name), cell);
    long id = lease.id();
    long takenAtMs = timeOfDayMs - epochsSince * EPOCH_MS;
    for (InheritedKeys.Legacy each :
        InheritedKeys.of(backup, saved.state(), takenAtMs, timeOfDayMs, EPOCH_MS)) {
      var keys =
          new CatalogRecord.KeysInherited(id, each.formerId(), each.receipts().get().toList());
      take(new RestoreStep.Inherit(name, keys, keys.receipts().size()), cell);
    }

    var files = new LinkedHashMap<String, String>();
    take(
        new RestoreStep.Commit(
            saved.as(
                name,
                id,
                old ->
                    files.computeIfAbsent(
                        old,
                        _ ->
                            new FileName(id, lease.uploadEpoch(), "r" + files.size()).toString()))),
        cell);
  }

  /** A late request for the name's old home fails a move, and the operator then tries again. */
  private Call.Home bindDropped(String name, String cell) {
    for (int tries = 1; ; tries++) {
      try {
        return bind(name, cell);
      } catch (TidemarkException refusal) {
        if (faults == null || refusal.code() != ErrorCode.CONFLICT || tries == 20) {
          throw refusal;
        }
      }
    }
  }

  private RestoreStep.Progress take(RestoreStep step, String cell) {
    var replies = new ArrayList<RestoreStep.Progress>();
    Call.Home home = bindDropped(step.collection(), cell);
    cell(cell)
        .planner
        .restore(
            step,
            home,
            BASE,
            new Responder<>() {
              @Override
              public void reply(RestoreStep.Progress progress) {
                replies.add(progress);
              }

              @Override
              public void refuse(TidemarkException why) {
                throw new AssertionError(why);
              }
            });
    cell(cell).settle();
    return replies.getFirst();
  }
}
