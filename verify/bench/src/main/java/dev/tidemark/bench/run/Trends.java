package dev.tidemark.bench.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Figures that could creep, sampled at even intervals. Logs, heaps and stores all grow and shrink
 * in cycles, so each is judged by its lowest sample in a quarter of the time.
 */
public final class Trends {
  private final Map<String, List<Double>> byName = new LinkedHashMap<>();
  private final Map<String, Double> slacks = new HashMap<>();

  /** For a figure that may swing by {@code slack}, more slowly than in a quarter of the time. */
  void add(String name, double sample, double slack) {
    slacks.put(name, slack);
    add(name, sample);
  }

  public void add(String name, double sample) {
    byName.computeIfAbsent(name, _ -> new ArrayList<>()).add(sample);
  }

  /**
   * Requires each one's last quarter to be at most {@code growth} times its second, plus the slack
   * that it was added with.
   */
  public void conclude(Tally tally, double growth) {
    byName.forEach(
        (name, samples) -> {
          var lows = new double[4];
          for (int quarter = 0; quarter < lows.length; quarter++) {
            int from = quarter * samples.size() / 4;
            int to = Math.ceilDiv((quarter + 1) * samples.size(), 4);
            lows[quarter] = Collections.min(samples.subList(from, to));
            tally.figure("%s, lowest in quarter %d".formatted(name, quarter + 1), lows[quarter]);
          }
          double most = growth * lows[1] + slacks.getOrDefault(name, 0.0);
          tally.require(name + " stay flat", lows[3] <= most, Arrays.toString(lows));
        });
  }
}
