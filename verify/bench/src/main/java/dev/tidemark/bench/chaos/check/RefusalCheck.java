package dev.tidemark.bench.chaos.check;

import dev.tidemark.bench.chaos.history.Event;
import dev.tidemark.bench.chaos.history.Event.Caller;
import dev.tidemark.bench.chaos.history.Event.Operation;
import dev.tidemark.bench.chaos.history.Event.Outage;
import dev.tidemark.bench.chaos.history.Event.Save;
import dev.tidemark.bench.chaos.history.Event.Search;
import dev.tidemark.bench.chaos.history.Exchange;
import dev.tidemark.bench.chaos.history.History;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that each refusal was of a kind that is promised, at a time when one may be. */
final class RefusalCheck {
  private final History history;
  private final Findings findings;
  private final List<Outage> outages;

  private final List<Event.Break> breaks;
  private final Set<String> onDemand;

  /** By collection, how many of its drafts a break has cost. */
  private final Map<String, Integer> lostDrafts = new HashMap<>();

  /** By path, when the first attempt was sent to make its latest draft. */
  private final Map<String, Long> begunUs = new HashMap<>();

  private final Set<String> beginning = new HashSet<>();

  RefusalCheck(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    this.outages = history.all(Outage.class);
    this.onDemand =
        history.all(Event.OnDemand.class).stream()
            .map(Event.OnDemand::collection)
            .collect(Collectors.toSet());
    this.breaks = history.all(Event.Break.class);
  }

  void check() {
    for (Event event : history.events()) {
      switch (event) {
        case Search search -> checkSearch(search);
        case Save save when !(save.altered() && save.exchange().status() == 409) ->
            checkKind("a save to " + save.collection(), save.exchange());
        case Operation operation -> checkOperation(operation);
        default -> {}
      }
    }
  }

  private void checkOperation(Operation operation) {
    if (operation.what().matches("PUT .*/drafts/[^/]*")) {
      String draft = draftOf(operation);
      if (beginning.add(draft)) {
        begunUs.put(draft, operation.exchange().sentUs());
      }
      if (operation.exchange().succeeded()) {
        beginning.remove(draft);
      }
    }
    if (!isCostOfABreak(operation)) {
      checkKind(operation.what(), operation.exchange());
    }
  }

  private static String draftOf(Operation operation) {
    return operation.what().replaceFirst("\\S+ (.*/drafts/[^/]*).*", "$1");
  }

  /**
   * Each break may cost a collection the one draft that it had open, and only afterwards. No
   * restart of a minority may, and no failover.
   */
  private boolean isCostOfABreak(Operation operation) {
    Exchange exchange = operation.exchange();
    return exchange.refusedAsBeforeABreak()
        && breaks.stream()
            .anyMatch(
                each ->
                    each.fromUs() < exchange.doneUs()
                        && each.untilUs() > begunUs.getOrDefault(draftOf(operation), 0L))
        && lostDrafts.merge(operation.what().replaceFirst("/drafts/.*", ""), 1, Integer::sum)
            <= breaks.stream().filter(each -> each.fromUs() < exchange.doneUs()).count();
  }

  private void checkSearch(Search search) {
    Exchange exchange = search.exchange();
    if (!(search.ask().pinnedAt() != 0 && exchange.status() == 410)) {
      checkKind("a search of " + search.collection(), exchange);
    }
    if (search.caller() == Caller.AUDIT && !exchange.succeeded()) {
      findings.breach(Rule.DEADLINE, exchange.doneUs(), "a settled cluster refused " + search);
    }
    if (search.minVersion() > 0
        && search.minChange() == 0
        && isInOutage(exchange)
        && !onDemand.contains(search.collection())) {
      findings.count("searches with every coordinator down");
      // The newest version may have reached only some entries. The Java client must find one.
      boolean excused = search.caller() == Caller.PLAIN && exchange.refusedAs("behind");
      if (!exchange.succeeded() && !excused) {
        findings.breach(Rule.OUTAGE, exchange.doneUs(), search.toString());
      }
    }
  }

  private boolean isInOutage(Exchange exchange) {
    return outages.stream()
        .anyMatch(
            each -> each.fromUs() <= exchange.sentUs() && exchange.doneUs() <= each.untilUs());
  }

  private void checkKind(String what, Exchange exchange) {
    if (exchange.succeeded()) {
      return;
    }
    int status = exchange.status();
    findings.count(status == Exchange.BROKEN ? "requests without a reply" : "refusals");
    if (status != Exchange.BROKEN && !(exchange.retryable() && (status == 429 || status == 503))) {
      findings.breach(Rule.RETRYABLE, exchange.doneUs(), what + " got " + exchange);
    }
  }
}
