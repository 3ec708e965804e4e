package dev.tidemark.bench.tenants;

import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.report.Distribution;
import dev.tidemark.bench.report.Guard;
import dev.tidemark.bench.report.Stopwatch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.Wait;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Makes the run's searches and writes through the Java client, times each from when it was due with
 * all its retries, and keeps every answer. They are judged at the end, when each write's change is
 * known.
 */
final class TenantCalls {

  /** An answer of a collection that is awake may lack the writes of so long before it. */
  private static final Duration MOST_STALE = Duration.ofSeconds(15);

  private static final int EXAMPLES = 5;

  /** It must have every write that was acknowledged by {@code freshAsOf}. */
  private record Answer(Tenant tenant, int kind, long freshAsOf, long through, Tenant.Gist gist) {
    boolean isRight() {
      return through >= tenant.savedBy(freshAsOf) && gist.equals(tenant.expected(kind, through));
    }

    String describe() {
      return "%s through %d gave %s, and not %s through at least %d"
          .formatted(
              tenant.name,
              through,
              gist,
              tenant.expected(kind, through),
              tenant.savedBy(freshAsOf));
    }
  }

  private final TidemarkClient client;
  private final Stopwatch stopwatch = new Stopwatch(System.nanoTime());
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();

  TenantCalls(TidemarkClient client) {
    this.client = client;
  }

  void search(String label, Tenant tenant, long due) {
    search(label, tenant, due, due - MOST_STALE.toNanos());
  }

  /** For one that is known to be asleep, and must wake with every write that it has taken. */
  void wake(String label, Tenant tenant, long due) {
    search(label, tenant, due, due);
  }

  private void search(String label, Tenant tenant, long due, long freshAsOf) {
    int kind = Math.floorMod(Long.hashCode(due / 1_000), Tenant.KINDS.size());
    time(
        label,
        tenant,
        due,
        () -> {
          SearchResponse answer = client.search(tenant.name, Tenant.search(kind));
          answers.add(
              new Answer(tenant, kind, freshAsOf, answer.through(), Tenant.Gist.of(answer)));
        });
  }

  void write(String label, Tenant tenant, long due) {
    time(label, tenant, due, () -> tenant.write(line -> client.write(tenant.name, line)));
  }

  private void time(String label, Tenant tenant, long due, Runnable call) {
    try {
      call.run();
      stopwatch.finished("", label, due);
    } catch (TidemarkException e) {
      stopwatch.neverFinished("", label, due);
      failures.add("%s, %s: %s %s".formatted(label, tenant.name, e.getMessage(), waitsOf(tenant)));
    }
  }

  private List<String> waitsOf(Tenant tenant) {
    try {
      return client.admin().status(tenant.name).waits().stream()
          .limit(2)
          .map(Wait::message)
          .toList();
    } catch (TidemarkException e) {
      return List.of("no status: " + e.getMessage());
    }
  }

  Map<String, Distribution> times() {
    return stopwatch.timings().byKind();
  }

  List<Guard> guards() {
    List<String> wrong =
        answers.stream().filter(answer -> !answer.isRight()).map(Answer::describe).toList();
    return List.of(
        none("wrong answers among " + answers.size(), wrong),
        none("calls that failed", List.copyOf(failures)));
  }

  static Guard none(String what, List<String> found) {
    return new Guard(
        "no " + what,
        found.isEmpty(),
        found.size() + " " + found.stream().limit(EXAMPLES).toList());
  }
}
