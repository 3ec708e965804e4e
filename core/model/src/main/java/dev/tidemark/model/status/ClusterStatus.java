package dev.tidemark.model.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.FeatureLevels;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The control plane at a glance. With several cells the counts are sums, and the coordinators are
 * those of the first cell that answered.
 *
 * @param leader the id of the leading coordinator
 * @param term rises each time a planner starts, and fences its commands
 * @param crowded the collections with a shard whose copies share a machine or zone, although the
 *     cluster has others
 * @param cells those that answered, or none for a cluster on its own
 * @param releases the ids of the running processes, by their release
 * @param warnings what they say needs an operator, each beginning with a process's id
 * @param newestFeatureLevel above {@code featureLevel} while an upgrade has yet to be finalized
 * @param archiveLagMs the age of the oldest change that the archive in the store lacks, in any cell
 */
public record ClusterStatus(
    String leader,
    long term,
    List<Member> coordinators,
    int nodesUp,
    int nodesDown,
    int workers,
    int collections,
    int rolling,
    int blocked,
    int crowded,
    Freshness freshness,
    RecentFreshness recentFreshness,
    ClusterHealth health,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Cell> cells,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Unreachable> unreachable,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> releases,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings,
    int featureLevel,
    int newestFeatureLevel,
    long archiveLagMs) {
  public ClusterStatus {
    releases = Objects.requireNonNullElse(releases, Map.of());
    warnings = Objects.requireNonNullElse(warnings, List.of());
    cells = Objects.requireNonNullElse(cells, List.of());
    unreachable = Objects.requireNonNullElse(unreachable, List.of());
  }

  /** The status of one cell. */
  public ClusterStatus(
      String leader,
      long term,
      List<Member> coordinators,
      int nodesUp,
      int nodesDown,
      int workers,
      int collections,
      int rolling,
      int blocked,
      int crowded,
      Freshness freshness,
      ClusterHealth health) {
    this(
        leader,
        term,
        coordinators,
        nodesUp,
        nodesDown,
        workers,
        collections,
        rolling,
        blocked,
        crowded,
        freshness,
        RecentFreshness.NONE,
        health,
        List.of(),
        List.of(),
        Map.of(),
        List.of(),
        FeatureLevels.SUPPORTED.lowest(),
        FeatureLevels.SUPPORTED.lowest(),
        0);
  }

  /** With what the planner does not know, and its process does. */
  public ClusterStatus seenBy(
      String self,
      List<Member> members,
      Map<String, List<String>> byRelease,
      List<String> allWarnings,
      RecentFreshness recent,
      ClusterHealth more,
      UpgradeStatus upgrade) {
    return new ClusterStatus(
        self,
        term,
        members,
        nodesUp,
        nodesDown,
        workers,
        collections,
        rolling,
        blocked,
        crowded,
        freshness,
        recent,
        health.plus(more),
        cells,
        unreachable,
        byRelease,
        allWarnings,
        upgrade.level(),
        upgrade.newestLevel(),
        archiveLagMs);
  }

  public ClusterStatus withArchive(long lagMs, List<Problem> problems) {
    return new ClusterStatus(
        leader,
        term,
        coordinators,
        nodesUp,
        nodesDown,
        workers,
        collections,
        rolling,
        blocked,
        crowded,
        freshness,
        recentFreshness,
        health.plus(ClusterHealth.of(problems.stream())),
        cells,
        unreachable,
        releases,
        warnings,
        featureLevel,
        newestFeatureLevel,
        lagMs);
  }

  /** The status of a service, of which at least one cell has answered. */
  public static ClusterStatus of(Map<String, ClusterStatus> cells, List<Unreachable> unreachable) {
    List<ClusterStatus> all = List.copyOf(cells.values());
    ClusterStatus first = all.getFirst();
    var releases = new TreeMap<String, List<String>>();
    var warnings = new ArrayList<String>();
    cells.forEach(
        (name, cell) -> {
          cell.releases.forEach(
              (release, ids) ->
                  ids.forEach(
                      id ->
                          releases
                              .computeIfAbsent(release, any -> new ArrayList<>())
                              .add(name + "/" + id)));
          cell.warnings.forEach(warning -> warnings.add(name + "/" + warning));
        });
    return new ClusterStatus(
        first.leader,
        first.term,
        first.coordinators,
        all.stream().mapToInt(ClusterStatus::nodesUp).sum(),
        all.stream().mapToInt(ClusterStatus::nodesDown).sum(),
        all.stream().mapToInt(ClusterStatus::workers).sum(),
        all.stream().mapToInt(ClusterStatus::collections).sum(),
        all.stream().mapToInt(ClusterStatus::rolling).sum(),
        all.stream().mapToInt(ClusterStatus::blocked).sum(),
        all.stream().mapToInt(ClusterStatus::crowded).sum(),
        all.stream().map(ClusterStatus::freshness).reduce(Freshness.NONE, Freshness::merge),
        all.stream()
            .map(ClusterStatus::recentFreshness)
            .reduce(RecentFreshness.NONE, RecentFreshness::merge),
        cells.entrySet().stream()
            .map(cell -> cell.getValue().health().in(cell.getKey()))
            .reduce(
                ClusterHealth.of(unreachable.stream().map(Unreachable::problem)),
                ClusterHealth::plus),
        cells.entrySet().stream().map(cell -> cell.getValue().asCell(cell.getKey())).toList(),
        unreachable,
        releases,
        warnings,
        all.stream().mapToInt(ClusterStatus::featureLevel).min().orElseThrow(),
        all.stream().mapToInt(ClusterStatus::newestFeatureLevel).max().orElseThrow(),
        all.stream().mapToLong(ClusterStatus::archiveLagMs).max().orElseThrow());
  }

  public Cell asCell(String name) {
    return new Cell(name, leader, term, coordinators, nodesUp, nodesDown, workers, collections);
  }

  /** One cell's own figures. */
  public record Cell(
      String name,
      String leader,
      long term,
      List<Member> coordinators,
      int nodesUp,
      int nodesDown,
      int workers,
      int collections) {}

  /** A member of the coordinator group. */
  public record Member(String id, String address, boolean up) {}
}
