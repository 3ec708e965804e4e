package dev.tidemark.cli;

import dev.tidemark.model.status.ClusterHealth;
import dev.tidemark.model.status.Problem;
import java.util.List;
import java.util.stream.Collectors;

/** Problems, for people. */
final class HealthText {

  /** Of one kind. A node that dies takes a copy from dozens of collections. */
  private static final int SHOWN = 3;

  private HealthText() {}

  static String of(ClusterHealth health) {
    if (health.problems().isEmpty()) {
      return "No problems.\n";
    }
    var text = new StringBuilder("Problems:\n");
    for (Problem.Kind kind : Problem.Kind.values()) {
      List<Problem> shown =
          health.problems().stream().filter(each -> each.kind() == kind).limit(SHOWN).toList();
      text.append(of(shown));
      if (health.count(kind) > shown.size()) {
        text.append("- and %d more of this kind\n".formatted(health.count(kind) - shown.size()));
      }
    }
    return text.toString();
  }

  static String of(List<Problem> problems) {
    return problems.stream()
        .map(each -> "- %s\n  What would help: %s\n".formatted(each.message(), each.remedy()))
        .collect(Collectors.joining());
  }

  static boolean refusesWrites(List<Problem> problems) {
    return problems.stream().anyMatch(each -> each.kind().refusesWrites());
  }
}
