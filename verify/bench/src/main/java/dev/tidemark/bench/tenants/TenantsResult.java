package dev.tidemark.bench.tenants;

import dev.tidemark.bench.report.Distribution;
import dev.tidemark.bench.report.Guard;
import java.util.List;
import java.util.Map;

/**
 * What a run found.
 *
 * @param times by phase and kind of call
 * @param guards without which the run does not count
 * @param targets the speeds and sizes that it is meant to reach at full size
 */
public record TenantsResult(
    TenantsPlan plan,
    Map<String, Distribution> times,
    Map<String, Double> figures,
    List<Guard> guards,
    List<Guard> targets) {

  public boolean counts() {
    return guards.stream().allMatch(Guard::passed);
  }

  public String text() {
    var text = new StringBuilder("seed " + plan.seed() + "\n");
    times.forEach((label, all) -> text.append(line(label, all)).append('\n'));
    figures.forEach((name, value) -> text.append("%s: %.1f%n".formatted(name, value)));
    guards.forEach(
        each ->
            text.append(
                each.passed()
                    ? each.name() + "\n"
                    : "FAILED: %s: %s%n".formatted(each.name(), each.seen())));
    targets.forEach(
        each ->
            text.append(
                "%s: %s: %s%n"
                    .formatted(each.passed() ? "met" : "MISSED", each.name(), each.seen())));
    return text.toString();
  }

  static String line(String label, Distribution all) {
    return "%s: %d, p50 %.1f p99 %.1f max %.0f ms"
        .formatted(label, all.count(), all.p50Ms(), all.p99Ms(), all.maxMs());
  }
}
