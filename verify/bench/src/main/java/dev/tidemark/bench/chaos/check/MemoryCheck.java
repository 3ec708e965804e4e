package dev.tidemark.bench.chaos.check;

import dev.tidemark.bench.chaos.check.Trace.Answered;
import dev.tidemark.bench.chaos.history.Answer;
import dev.tidemark.bench.chaos.history.Event.Calm;
import dev.tidemark.bench.chaos.history.Event.Node;
import dev.tidemark.bench.chaos.history.Event.Nodes;
import dev.tidemark.bench.chaos.history.Event.Search;
import dev.tidemark.bench.chaos.history.Event.Status;
import dev.tidemark.bench.chaos.history.Exchange;
import dev.tidemark.bench.chaos.history.History;
import dev.tidemark.wire.NodeEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Holds what answers and status said against what the nodes loaded and freed. */
final class MemoryCheck {
  private final Findings findings;
  private final long skewMs;
  private final Map<String, Holdings> nodes = new HashMap<>();
  private final List<Search> pinnedPages;

  MemoryCheck(History history, Duration skew, Findings findings) {
    this.findings = findings;
    this.skewMs = skew.toMillis();
    this.pinnedPages =
        history.all(Search.class).stream().filter(it -> it.ask().pinnedAt() != 0).toList();
    var budgets = new TreeMap<String, Long>();
    for (Nodes sample : history.all(Nodes.class)) {
      for (Node node : sample.nodes()) {
        budgets.merge(node.id(), node.budgetBytes(), Math::max);
        if (node.residentBytes() > node.budgetBytes()) {
          findings.breach(Rule.BUDGET, sample.exchange().doneUs(), node.toString());
        }
      }
    }
    budgets.forEach(
        (node, budget) -> {
          List<NodeEvent> log = history.nodeLogs().get(node);
          if (log == null) {
            findings.count("nodes without an event log, whose loads and frees are unchecked");
          } else {
            nodes.put(node, new Holdings(node, budget, log, findings));
          }
        });
    for (Calm calm : history.all(Calm.class)) {
      history.all(Nodes.class).stream()
          .filter(
              sample ->
                  sample.exchange().sentUs() >= calm.healedUs()
                      && sample.exchange().doneUs() <= calm.untilUs())
          .reduce((_, later) -> later)
          .filter(Nodes::areClean)
          .ifPresent(this::checkAtRest);
    }
  }

  /** A report may be a heartbeat old, so only a cluster at rest must count to the byte. */
  private void checkAtRest(Nodes sample) {
    findings.measure("% of all budgets in use at rest", 100 * sample.share());
    for (Node node : sample.nodes()) {
      long held =
          heldThroughout(node.id(), sample.exchange(), 1_000).values().stream()
              .mapToLong(bytes -> bytes)
              .sum();
      if (held > node.residentBytes()) {
        findings.breach(
            Rule.HONEST_STATUS, sample.exchange().doneUs(), node + " held " + held + " bytes");
      }
    }
  }

  void check(Trace trace) {
    var firstVersions = new HashMap<String, Long>();
    for (Answered answered : trace.answered()) {
      Answer.Reading read = answered.answer().read();
      if (read != null) {
        read.objects()
            .forEach(
                (node, objects) -> {
                  objects.forEach(
                      object ->
                          firstVersions.merge(object, answered.answer().version(), Math::min));
                  checkRead(answered, node, objects);
                });
      }
    }
    for (Status status : trace.statuses()) {
      if (status.settled() && status.through() != status.saved()) {
        findings.breach(
            Rule.HONEST_STATUS, status.exchange().doneUs(), "a seal waits behind " + status);
      }
      Set<String> current = status.objects();
      if (current != null) {
        current.forEach(object -> firstVersions.merge(object, status.version(), Math::min));
        checkSettled(
            status,
            object ->
                firstVersions.getOrDefault(object, Long.MAX_VALUE) < status.version()
                    && !current.contains(object));
      }
    }
  }

  private void checkRead(Answered answered, String node, Set<String> objects) {
    Holdings holdings = nodes.get(node);
    for (String object : objects) {
      if (holdings != null
          && !holdings.couldRead(
              object, answered.sentUs() / 1_000 - skewMs, answered.doneUs() / 1_000 + skewMs)) {
        findings.breach(
            Rule.FREED_IN_USE,
            answered.doneUs(),
            answered + " from " + object + ", which " + node + " did not hold");
      }
    }
  }

  private void checkSettled(Status status, Predicate<String> superseded) {
    findings.count("claims to be settled");
    for (String node : status.inSync()) {
      List<String> kept =
          heldThroughout(node, status.exchange(), 0).keySet().stream()
              .filter(superseded)
              .filter(object -> !isHeldForAPin(node, object, status))
              .toList();
      if (!kept.isEmpty()) {
        findings.breach(
            Rule.HONEST_STATUS,
            status.exchange().doneUs(),
            "%s was settled at version %d while %s held %s"
                .formatted(status.collection(), status.version(), node, kept));
      }
    }
  }

  /**
   * Status does not count what a node keeps open for a pinned cursor, or loads from disk for its
   * page. Either must end within promise 5's minute of the last page, or of when it was kept.
   */
  private boolean isHeldForAPin(String node, String object, Status status) {
    Holdings holdings = nodes.get(node);
    Exchange now = status.exchange();
    List<Exchange> pages =
        pinnedPages.stream()
            .filter(page -> page.collection().equals(status.collection()))
            .filter(page -> page.ask().pinnedAt() < status.version())
            .map(Search::exchange)
            .filter(page -> page.sentUs() <= now.doneUs())
            .toList();
    if (holdings == null) {
      return false;
    }
    boolean read =
        pages.stream().anyMatch(page -> now.sentUs() <= page.doneUs() + DeadlineCheck.FREE_US);
    Optional<Long> keptMs = holdings.lastKept(object, now.sentUs() / 1_000 + skewMs);
    if (keptMs.isPresent()) {
      return read || now.sentUs() <= keptMs.get() * 1_000 + DeadlineCheck.FREE_US;
    }
    return read
        && holdings.wasLent(
            object,
            now.sentUs() / 1_000,
            loadMs ->
                pages.stream()
                    .anyMatch(
                        page ->
                            page.sentUs() / 1_000 - skewMs <= loadMs
                                && loadMs <= page.doneUs() / 1_000 + skewMs));
  }

  private Map<String, Long> heldThroughout(String node, Exchange exchange, long earlierMs) {
    Holdings holdings = nodes.get(node);
    return holdings == null
        ? Map.of()
        : holdings.heldThroughout(
            exchange.sentUs() / 1_000 - earlierMs - skewMs, exchange.doneUs() / 1_000 + skewMs);
  }
}
