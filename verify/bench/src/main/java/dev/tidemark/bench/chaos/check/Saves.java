package dev.tidemark.bench.chaos.check;

import dev.tidemark.bench.chaos.history.Event.Save;
import dev.tidemark.bench.chaos.history.Event.Written;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Works out which change each batch became, and checks that it became only one. */
final class Saves {
  /** Concurrent batches may share a change, if their rows differ. */
  private final NavigableMap<Long, List<Written>> byChange = new TreeMap<>();

  private final Map<Integer, Long> changes = new HashMap<>();
  private long doubtFromUs = Long.MAX_VALUE;

  Saves(Trace trace, Findings findings) {
    var acknowledged = new Floor();
    for (Save save : trace.saves()) {
      long time = save.exchange().doneUs();
      String name = "batch " + save.batch() + " of " + trace.collection();
      if (!save.exchange().succeeded()) {
        continue;
      }
      Long first = changes.putIfAbsent(save.batch(), save.change());
      acknowledged.add(time, save.change());
      findings.count(first == null ? "batches saved" : "batches acknowledged again");
      if (save.altered()) {
        findings.breach(
            Rule.EXACTLY_ONCE, time, "the key of " + name + " was taken with another body");
      } else if (first != null && first != save.change()) {
        findings.breach(
            Rule.EXACTLY_ONCE, time, name + " was saved as " + first + " and as " + save.change());
      }
    }
    var numbers = Set.copyOf(changes.values());
    for (Written batch : trace.batches()) {
      String name = "batch " + batch.batch() + " of " + trace.collection();
      Long change = changes.get(batch.batch());
      if (change == null) {
        doubtFromUs = Math.min(doubtFromUs, batch.timeUs());
        findings.breach(Rule.DEADLINE, batch.timeUs(), name + " was never acknowledged");
        continue;
      }
      byChange.computeIfAbsent(change, _ -> new ArrayList<>()).add(batch);
      long earlier = acknowledged.before(batch.timeUs());
      if (numbers.contains(change - 1) && earlier < change - 1) {
        findings.count("racing batches");
      }
      if (change <= earlier) {
        findings.breach(
            Rule.EXACTLY_ONCE,
            batch.timeUs(),
            name
                + " was saved as "
                + change
                + ", although "
                + earlier
                + " had been given out before it was sent");
      }
    }
    checkShared(trace, findings);
  }

  private void checkShared(Trace trace, Findings findings) {
    Map<Integer, Long> sendings =
        trace.saves().stream()
            .filter(save -> !save.altered())
            .collect(Collectors.groupingBy(Save::batch, Collectors.counting()));
    List<List<Written>> shared = byChange.values().stream().filter(it -> it.size() > 1).toList();
    List<Written> sharers = shared.stream().flatMap(List::stream).toList();
    findings.count("shared changes", shared.size());
    findings.count("shared changes' batches", sharers.size());
    findings.count(
        "shared changes' batches that were sent more than once",
        sharers.stream().filter(batch -> sendings.getOrDefault(batch.batch(), 0L) > 1).count());
    for (List<Written> batches : shared) {
      List<Integer> rows =
          batches.stream()
              .flatMap(batch -> Stream.concat(batch.puts().stream(), batch.deletes().stream()))
              .toList();
      if (Set.copyOf(rows).size() < rows.size()) {
        findings.breach(
            Rule.WHOLE_VERSION,
            batches.getLast().timeUs(),
            "one change has a row twice, so neither is the latest: " + batches);
      }
    }
  }

  NavigableMap<Long, List<Written>> byChange() {
    return byChange;
  }

  long newest() {
    return byChange.isEmpty() ? 0 : byChange.lastKey();
  }

  /** The newest change among the batches that had been made by then. */
  long newestOfThoseMadeBy(long timeUs) {
    for (var change : byChange.descendingMap().entrySet()) {
      if (change.getValue().stream().anyMatch(batch -> batch.timeUs() <= timeUs)) {
        return change.getKey();
      }
    }
    return 0;
  }

  /** From when a batch that was never acknowledged makes the right answers unknowable. */
  long doubtFromUs() {
    return doubtFromUs;
  }
}
