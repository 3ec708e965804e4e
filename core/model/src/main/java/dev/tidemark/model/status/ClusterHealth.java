package dev.tidemark.model.status;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * All that is wrong with a cluster. It stays small when a thousand collections share one trouble.
 *
 * @param counts how many problems there are, by the code of each kind that has any
 * @param problems the first {@link #LISTED} of each kind, the most serious kind first
 */
public record ClusterHealth(Map<String, Integer> counts, List<Problem> problems) {

  public static final int LISTED = 10;
  public static final ClusterHealth SOUND = new ClusterHealth(Map.of(), List.of());

  public static ClusterHealth of(Stream<Problem> problems) {
    List<Problem> all = problems.toList();
    var counts = new TreeMap<String, Integer>();
    all.forEach(problem -> counts.merge(problem.kind().code(), 1, Integer::sum));
    return new ClusterHealth(counts, listed(all.stream()));
  }

  public int count(Problem.Kind kind) {
    return counts.getOrDefault(kind.code(), 0);
  }

  ClusterHealth plus(ClusterHealth other) {
    var sums = new TreeMap<>(counts);
    other.counts.forEach((kind, count) -> sums.merge(kind, count, Integer::sum));
    return new ClusterHealth(
        sums, listed(Stream.concat(problems.stream(), other.problems.stream())));
  }

  ClusterHealth in(String cell) {
    return new ClusterHealth(counts, problems.stream().map(each -> each.in(cell)).toList());
  }

  private static List<Problem> listed(Stream<Problem> all) {
    var byKind = new EnumMap<Problem.Kind, List<Problem>>(Problem.Kind.class);
    all.forEach(each -> byKind.computeIfAbsent(each.kind(), _ -> new ArrayList<>()).add(each));
    return byKind.values().stream().flatMap(its -> its.stream().limit(LISTED)).toList();
  }
}
