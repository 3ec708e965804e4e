package dev.tidemark.coordinator.group;

import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides when a leader passes its lead to a member that would clearly do better. Raft keeps a
 * leader for as long as its heartbeats arrive, however slow its disk is and whether or not it
 * reaches any node. This has no clock and no I/O, and one thread uses it.
 *
 * <p>The leader keeps an account of the time that it has cost. Each round of polls in which a
 * follower is better adds to it, and each other round takes from it. It gives way once the account
 * is full, so a hiccup changes nothing, and a disk that is slow most of the time does.
 */
public final class GivingWay {
  static final long PATIENCE_MS = 1_500;

  /** One round counts for no more, so that a leader's own pause cannot fill the account. */
  private static final long LONGEST_ROUND_MS = PATIENCE_MS / 2;

  /**
   * It may be the load of leading that slows a member, and then the lead would go round for ever.
   * So the patience doubles each time that a member gives way, until it has been left alone this
   * long.
   */
  static final long CALM_MS = 60_000;

  private long reviewedAtMs;
  private long waitedMs;
  private long costMs;
  private long patienceMs = PATIENCE_MS;
  private long calmAtMs;

  public GivingWay(long nowMs) {
    reviewedAtMs = nowMs;
    calmAtMs = nowMs;
  }

  /**
   * Takes one round of polls, and returns the members of which one should lead from now on, if any.
   *
   * @param followers those that could take over, which are none unless this member leads
   */
  public Set<String> review(long nowMs, Fitness own, Map<String, Fitness> followers, int seats) {
    long roundMs = Math.min(nowMs - reviewedAtMs, LONGEST_ROUND_MS);
    long syncingMs = Math.min(own.waitedMs() - waitedMs, roundMs);
    reviewedAtMs = nowMs;
    waitedMs = own.waitedMs();
    if (nowMs >= calmAtMs && costMs == 0) {
      patienceMs = PATIENCE_MS;
    }

    Set<String> better = betterConnected(own, followers);
    if (!better.isEmpty()) {
      costMs += roundMs;
    } else {
      better = withQuickerDisks(own, followers, seats);
      costMs = better.isEmpty() ? Math.max(0, costMs - roundMs) : costMs + syncingMs;
    }
    if (costMs < patienceMs) {
      return Set.of();
    }
    costMs = 0;
    patienceMs *= 2;
    calmAtMs = nowMs + CALM_MS + seats * patienceMs;
    return better;
  }

  /** The followers to choose from at a planned stop: those that none of the others would beat. */
  public static Set<String> fittest(Map<String, Fitness> followers) {
    Set<String> unbeaten =
        select(
            followers,
            each ->
                followers.values().stream()
                    .noneMatch(other -> isBetterConnected(other, each) || isQuicker(other, each)));
    return unbeaten.isEmpty() ? followers.keySet() : unbeaten;
  }

  private static Set<String> betterConnected(Fitness own, Map<String, Fitness> followers) {
    return select(followers, each -> isBetterConnected(each, own));
  }

  /** A commit waits for a majority, so one quick disk among slow ones gains nothing. */
  private static Set<String> withQuickerDisks(
      Fitness own, Map<String, Fitness> followers, int seats) {
    return select(followers, own::syncsSlowerThan).size() > seats / 2
        ? select(followers, each -> isQuicker(each, own))
        : Set.of();
  }

  // A disk that hangs is worse than lost links, and those are worse than a slow disk.

  private static boolean isBetterConnected(Fitness one, Fitness than) {
    return than.reachesFewerThan(one) && !one.reachesFewerThan(than) && !one.hangs();
  }

  private static boolean isQuicker(Fitness one, Fitness than) {
    return than.syncsSlowerThan(one) && (than.hangs() || !one.reachesFewerThan(than));
  }

  private static Set<String> select(Map<String, Fitness> members, Predicate<Fitness> test) {
    return members.entrySet().stream()
        .filter(each -> test.test(each.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
