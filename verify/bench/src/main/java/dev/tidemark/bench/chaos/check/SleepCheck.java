package dev.tidemark.bench.chaos.check;

import dev.tidemark.bench.chaos.history.Event.Asleep;
import dev.tidemark.bench.chaos.history.Event.OnDemand;
import dev.tidemark.bench.chaos.history.Event.Search;
import dev.tidemark.bench.chaos.history.History;
import java.util.List;
import java.util.TreeMap;

/** Requires a run with on-demand collections to show that some woke, and that some fell asleep. */
final class SleepCheck {
  private SleepCheck() {}

  static void check(History history, Findings findings) {
    List<OnDemand> sleepers = history.all(OnDemand.class);
    int wakes = 0;
    int sleeps = 0;
    for (OnDemand sleeper : sleepers) {
      boolean wasAsleep = true;
      for (boolean asleep : sightings(history, sleeper.collection())) {
        wakes += wasAsleep && !asleep ? 1 : 0;
        sleeps += !wasAsleep && asleep ? 1 : 0;
        wasAsleep = asleep;
      }
    }
    findings.count("wakes", wakes);
    findings.count("sleeps after a wake", sleeps);
    if (!sleepers.isEmpty() && sleeps == 0) {
      findings.breach(Rule.EVIDENCE, 0, "no on-demand collection woke and then slept");
    }
  }

  /** In order of time, true for each status that said asleep, and false for each answer. */
  private static Iterable<Boolean> sightings(History history, String collection) {
    var byTime = new TreeMap<Long, Boolean>();
    history.all(Asleep.class).stream()
        .filter(asleep -> asleep.collection().equals(collection))
        .forEach(asleep -> byTime.put(asleep.timeUs(), true));
    history.all(Search.class).stream()
        .filter(search -> search.collection().equals(collection) && search.answer() != null)
        .forEach(search -> byTime.put(search.exchange().doneUs(), false));
    return byTime.values();
  }
}
