package dev.tidemark.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** What happened in a run. */
final class Tally {
  long seals;
  long patches;
  long compactions;
  long swaps;
  long folds;
  long lengths;
  long ceilings;
  long flushes;
  long mergedFlushes;
  long publishes;
  long reshards;
  long rollbacks;
  long promotions;
  long abandonedNexts;
  long terms;
  long answers;
  long refusals;
  long refusedWrites;
  long loadedBytes;
  long failedFrees;
  long failedJobs;

  /** The simulated CPU time of all opens. */
  long openMicros;

  /** That of all searches which have a price. */
  long searchMicros;

  /** Real time spent inside the planner. Nothing in the run depends on it. */
  long plannerNanos;

  /** For each seal in service, the time from its offer until a version with it became current. */
  final List<Long> freshnessMs = new ArrayList<>();

  long freshnessMs(double quantile) {
    List<Long> sorted = freshnessMs.stream().sorted().toList();
    return sorted.isEmpty() ? 0 : sorted.get((int) ((sorted.size() - 1) * quantile));
  }

  @Override
  public String toString() {
    return String.format(
            Locale.ROOT,
            "%d seals (%d refused), %d compactions, %d swaps, %d folds, %d flushes, %d lengths, %d promotions, %d nexts"
                + " abandoned, %d terms, %d answers, %d refusals",
            seals,
            refusedWrites,
            compactions,
            swaps,
            folds,
            flushes,
            lengths,
            promotions,
            abandonedNexts,
            terms,
            answers,
            refusals)
        + (patches == 0 ? "" : ", " + patches + " patches")
        + (mergedFlushes == 0 ? "" : ", " + mergedFlushes + " merged flushes")
        + (publishes + rollbacks == 0
            ? ""
            : ", %d publishes (%d to other shards), %d rollbacks"
                .formatted(publishes, reshards, rollbacks));
  }
}
