package dev.tidemark.bench.chaos.check;

import dev.tidemark.bench.chaos.history.Event;
import dev.tidemark.bench.chaos.history.History;
import dev.tidemark.bench.chaos.history.Turn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** Checks that every answer is wholly before or wholly after each publish and rollback. */
final class EditionCheck {
  private final Findings findings;
  private final TreeMap<Long, Map<Integer, List<Integer>>> byChange =
      new TreeMap<>(Map.of(0L, Map.of()));
  private final Map<String, Map<Integer, List<Integer>>> checkpoints = new HashMap<>();
  private Map<Integer, List<Integer>> rows = new HashMap<>();
  private Map<Integer, List<Integer>> draft = new HashMap<>();
  private boolean mirrors;

  /** What the collection's writes since the draft began do to it at its publish. */
  private final List<Consumer<Map<Integer, List<Integer>>>> owed = new ArrayList<>();

  private long newestVersion;

  private EditionCheck(Findings findings) {
    this.findings = findings;
  }

  static void check(History history, Findings findings) {
    Map<String, EditionCheck> checks = new HashMap<>();
    Function<String, EditionCheck> of =
        name -> checks.computeIfAbsent(name, _ -> new EditionCheck(findings));
    history.all(Event.Turned.class).forEach(turned -> of.apply(turned.collection()).apply(turned));
    history.all(Event.Viewed.class).forEach(viewed -> of.apply(viewed.collection()).check(viewed));
  }

  private void apply(Event.Turned turned) {
    switch (turned.turn()) {
      case Turn.Put(int row, int value, boolean inDraft) when inDraft ->
          draft.put(row, List.of(value, value));
      case Turn.Put(int row, int value, boolean _) ->
          write(each -> each.put(row, List.of(value, value)));
      case Turn.Patch(int row, int value) -> {
        if (rows.containsKey(row)) {
          write(each -> each.computeIfPresent(row, (_, old) -> List.of(old.getFirst(), value)));
        }
        findings.count("patches");
      }
      case Turn.Draft made -> {
        draft = new HashMap<>(made.fromCurrent() ? rows : Map.of());
        mirrors = made.fromCurrent() && made.follow();
        owed.clear();
      }
      case Turn.Publish _ -> {
        rows = new HashMap<>(draft);
        owed.forEach(write -> write.accept(rows));
        findings.count("publishes");
      }
      case Turn.Checkpoint(String name) -> checkpoints.put(name, Map.copyOf(rows));
      case Turn.Rollback(String name) -> {
        rows = new HashMap<>(Objects.requireNonNull(checkpoints.get(name)));
        findings.count("rollbacks");
      }
    }
    if (turned.change() != 0) {
      byChange.put(turned.change(), Map.copyOf(rows));
    }
  }

  private void write(Consumer<Map<Integer, List<Integer>>> write) {
    write.accept(rows);
    if (mirrors) {
      write.accept(draft);
    } else {
      owed.add(write);
    }
  }

  private void check(Event.Viewed viewed) {
    if (viewed.version() < newestVersion) {
      findings.breach(Rule.MONOTONIC, viewed.timeUs(), viewed + " follows " + newestVersion);
    }
    newestVersion = Math.max(newestVersion, viewed.version());
    // A later one is of a turn that was still unacknowledged when the run ended.
    if (viewed.through() <= byChange.lastKey()
        && !viewed.rows().equals(byChange.get(viewed.through()))) {
      findings.breach(
          Rule.WHOLE_VERSION,
          viewed.timeUs(),
          viewed + " should have " + byChange.get(viewed.through()));
    }
    findings.count("views across publishes and rollbacks");
  }
}
