package dev.tidemark.coordinator;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.status.ClusterHealth;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.WriteTrouble;
import dev.tidemark.wire.Health;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the query nodes say that writers meet, as one problem for each collection. */
final class WriteProblems {
  private final Map<String, Problem> byCollection = new TreeMap<>();

  /** Takes each process's report, by its id. */
  WriteProblems(Map<String, Health.Report> reports) {
    var sums = new HashMap<String, WriteTrouble>();
    var witnesses = new HashMap<String, String>();
    new TreeMap<>(reports)
        .forEach(
            (node, report) -> {
              for (WriteTrouble trouble : report.writes()) {
                WriteTrouble before = sums.get(trouble.collection());
                WriteTrouble sum = sums.merge(trouble.collection(), trouble, WriteTrouble::plus);
                if (before == null || before.kind() != sum.kind()) {
                  witnesses.put(trouble.collection(), node);
                }
              }
            });
    witnesses.forEach(
        (name, node) ->
            byCollection.put(name, Objects.requireNonNull(sums.get(name)).toProblem(node)));
  }

  /** Those that the planner's account cannot already have. */
  Stream<Problem> beyond(ClusterHealth known) {
    return byCollection.values().stream()
        .filter(each -> known.count(each.kind()) <= ClusterHealth.LISTED)
        .filter(each -> isNew(each, known.problems()));
  }

  Call.Summaries addTo(Call.Summaries listing) {
    return new Call.Summaries(
        listing.collections().stream()
            .map(each -> each.withProblems(plus(each.problems(), each.name())))
            .toList());
  }

  CollectionStatus addTo(CollectionStatus status) {
    return status.withHealth(status.quotaBytes(), plus(status.problems(), status.name()));
  }

  private List<Problem> plus(List<Problem> known, String collection) {
    Stream<Problem> own = Stream.ofNullable(byCollection.get(collection));
    return Stream.concat(known.stream(), own.filter(each -> isNew(each, known)))
        .sorted(Comparator.comparing(Problem::kind))
        .toList();
  }

  private static boolean isNew(Problem problem, List<Problem> known) {
    return known.stream()
        .noneMatch(
            each -> each.kind() == problem.kind() && each.subject().equals(problem.subject()));
  }
}
