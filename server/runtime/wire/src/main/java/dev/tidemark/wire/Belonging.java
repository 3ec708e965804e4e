package dev.tidemark.wire;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works out from the coordinators' words which cluster a process belongs to, and whether it has
 * been replaced. Only the link's event loop uses it.
 *
 * <p>One of the addresses that the process was given may have passed to another cluster, so it
 * joins the cluster that most of them name. If most are silent, it joins the one that all others
 * name.
 *
 * <p>If another cluster's coordinators take those addresses, the process is shut out, unless that
 * cluster has never had a collection. Coordinators that have lost their disks come back like that,
 * and the nodes then hold the only rows that anyone can search until the restore (LostDisksTest).
 * If that is from their own cluster's archive, they pass to the restored cluster.
 */
final class Belonging {
  private static final Logger LOG = LoggerFactory.getLogger(Belonging.class);

  /** How long silent addresses are waited for. */
  private static final long PATIENCE_MS = 2_000;

  private final Wire wire;
  private final Set<String> given;

  /** What each given address last named. */
  private final Map<String, Long> clusters = new HashMap<>();

  private final Map<String, String> refusals = new HashMap<>();

  /** Whether each other cluster has had a collection, by its own word. One that has stays so. */
  private final Map<Long, Boolean> used = new HashMap<>();

  private long successor = Wire.NO_CLUSTER;
  private long firstNamedMs;
  private long newestNamedMs;
  private volatile @Nullable String whyShutOut;
  private volatile @Nullable String whyAmongStrangers;

  Belonging(Wire wire, List<String> given) {
    this.wire = wire;
    this.given = Set.copyOf(given);
  }

  void named(String address, long cluster) {
    if (cluster != Wire.NO_CLUSTER && given.contains(address)) {
      firstNamedMs = clusters.isEmpty() ? wire.nowMs() : firstNamedMs;
      newestNamedMs = clusters.containsValue(cluster) ? newestNamedMs : wire.nowMs();
      clusters.put(address, cluster);
    }
  }

  /** Joins a cluster if it is now clear which, and says whether it did. */
  boolean join() {
    if (wire.cluster() != Wire.NO_CLUSTER) {
      return passToSuccessor();
    }
    for (long cluster : clusters.values()) {
      int votes = Collections.frequency(clusters.values(), cluster);
      if (2 * votes > given.size() || (votes == clusters.size() && hasWaited())) {
        wire.joinCluster(cluster);
        return true;
      }
    }
    return false;
  }

  private boolean passToSuccessor() {
    if (successor == wire.cluster()
        || 2 * Collections.frequency(clusters.values(), successor) <= given.size()) {
      return false;
    }
    LOG.info("{} passes to the cluster that was restored in the place of its own", wire.id());
    wire.passToCluster(successor);
    used.clear();
    return true;
  }

  private boolean hasWaited() {
    return wire.nowMs() - firstNamedMs >= PATIENCE_MS;
  }

  void heardFromStranger(long cluster, CoordinatorLink.Stranger said) {
    if (cluster == wire.cluster()) {
      return; // It has passed to that one since it asked.
    }
    used.merge(cluster, said.hasHadCollections(), Boolean::logicalOr);
    successor = said.succeeds().contains(wire.cluster()) ? cluster : successor;
  }

  void admitted(String address, @Nullable String refusal) {
    refusals.compute(address, (_, _) -> refusal);
  }

  /**
   * Decides anew whether the process is shut out.
   *
   * @param leader the address of the leader that it is in touch with, whose word alone then counts
   */
  void review(@Nullable String leader) {
    if (leader != null) {
      refusals.keySet().removeIf(address -> !address.equals(leader));
    }
    int strangers = clusters.size() - Collections.frequency(clusters.values(), wire.cluster());
    whyAmongStrangers =
        leader == null && 2 * strangers > given.size() && hasWaited()
            ? "another cluster's coordinators answer at %s; if they await a restore, leave this process running; otherwise check --coordinators, and restart it"
                .formatted(new TreeSet<>(clusters.keySet()))
            : null;
    String why =
        whyAmongStrangers != null && strangersMayHaveRows()
            ? whyAmongStrangers
            : refusals.values().stream().findAny().orElse(null);
    if (why != null && whyShutOut == null) {
      LOG.error("{} does not serve: {}", wire.id(), why);
    } else if (why == null && whyShutOut != null) {
      LOG.info("{} may serve again", wire.id());
    }
    whyShutOut = why;
  }

  /** One that does not say in time is taken to have some. */
  private boolean strangersMayHaveRows() {
    boolean allHaveSaid =
        clusters.values().stream().allMatch(it -> it == wire.cluster() || used.containsKey(it));
    return used.containsValue(true)
        || (!allHaveSaid && wire.nowMs() - newestNamedMs >= PATIENCE_MS);
  }

  /** May be asked from any thread. */
  @Nullable String whyShutOut() {
    return whyShutOut;
  }

  /** May be asked from any thread. */
  @Nullable String whyAmongStrangers() {
    return whyAmongStrangers;
  }
}
