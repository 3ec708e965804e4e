package dev.tidemark.bench.chaos.check;

import dev.tidemark.bench.chaos.check.Trace.Answered;
import dev.tidemark.bench.chaos.history.Answer;
import dev.tidemark.bench.chaos.history.Event.Caller;
import dev.tidemark.bench.chaos.history.Event.Calm;
import dev.tidemark.bench.chaos.history.Event.Nodes;
import dev.tidemark.bench.chaos.history.Event.Repair;
import dev.tidemark.bench.chaos.history.Event.Restored;
import dev.tidemark.bench.chaos.history.Event.Search;
import dev.tidemark.bench.chaos.history.Event.Status;
import dev.tidemark.bench.chaos.history.Exchange;
import dev.tidemark.bench.chaos.history.History;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Checks promise 5 for every time that the faults were healed. */
final class DeadlineCheck {
  static final long ARRIVE_US = 120_000_000;
  static final long FREE_US = 60_000_000;

  private final Findings findings;
  private final List<Calm> calms;

  DeadlineCheck(History history, Findings findings) {
    this.findings = findings;
    this.calms = history.all(Calm.class);
    for (Calm calm : calms) {
      findings.count("healings");
      long limit = Math.min(calm.untilUs(), calm.healedUs() + ARRIVE_US + FREE_US);
      if (history.all(Nodes.class).stream()
          .noneMatch(
              sample -> sample.areClean() && isWithin(sample.exchange(), calm.healedUs(), limit))) {
        findings.breach(
            Rule.DEADLINE, calm.healedUs(), "some node stayed down or kept superseded data");
      } else {
        checkNodesFree(history, calm);
      }
    }
    for (Restored restored : history.all(Restored.class)) {
      findings.count("restores from the archive");
      if (restored.failure() != null) {
        findings.breach(Rule.RESTORABLE, restored.timeUs(), restored.failure());
      }
    }
    for (Repair repair : history.all(Repair.class)) {
      findings.count("lost objects");
      findings.measure(
          "s at most to get over a lost object", (repair.untilUs() - repair.fromUs()) / 1e6);
      if (!repair.repaired() || repair.untilUs() - repair.fromUs() > ARRIVE_US) {
        findings.breach(Rule.DEADLINE, repair.fromUs(), "not repaired in time: " + repair.what());
      }
    }
  }

  /**
   * A collection is settled although nodes keep its pinned versions open, so its status does not
   * show that those have gone. They get the same minute, from the last arrival or pinned page.
   */
  private void checkNodesFree(History history, Calm calm) {
    long quietUs = calm.healedUs();
    var latest = new HashMap<String, Status>();
    for (Status status : history.all(Status.class)) {
      if (isWithin(status.exchange(), calm.healedUs(), calm.untilUs())) {
        Status before = latest.put(status.collection(), status);
        if (before == null || !before.hasArrived() || before.version() != status.version()) {
          quietUs = Math.max(quietUs, doneUs(status));
        }
      }
    }
    for (Search page : history.all(Search.class)) {
      if (page.ask().pinnedAt() != 0 && page.exchange().doneUs() <= calm.untilUs()) {
        quietUs = Math.max(quietUs, page.exchange().doneUs());
      }
    }
    for (Nodes sample : history.all(Nodes.class)) {
      if (isWithin(sample.exchange(), quietUs, calm.untilUs())) {
        if (sample.areClean()) {
          return;
        } else if (sample.areUp() && sample.exchange().sentUs() > quietUs + FREE_US) {
          findings.breach(Rule.DEADLINE, quietUs, "not freed within 60 s: " + sample.nodes());
          return;
        }
      }
    }
  }

  void check(Trace trace, Saves saves) {
    for (Calm calm : calms) {
      if (calm.collections().contains(trace.collection())) {
        check(trace, calm, saves.newestOfThoseMadeBy(calm.untilUs()));
      }
    }
  }

  private void check(Trace trace, Calm calm, long newest) {
    List<Status> samples =
        trace.statuses().stream()
            .filter(status -> isWithin(status.exchange(), calm.healedUs(), calm.untilUs()))
            .toList();
    String last =
        samples.isEmpty() ? "its writers were still waiting" : "at last " + samples.getLast();
    // Work may follow a version that seemed the newest, so the last arrival is the one that counts.
    List<Status> arrived =
        samples.reversed().stream()
            .takeWhile(status -> status.hasArrived() && status.through() >= newest)
            .toList()
            .reversed();
    if (arrived.isEmpty() || doneUs(arrived.getFirst()) - calm.healedUs() > ARRIVE_US) {
      findings.breach(
          Rule.DEADLINE,
          calm.healedUs(),
          trace.collection() + " did not reach change " + newest + " everywhere in 120 s; " + last);
      return;
    }
    long arrivedUs = doneUs(arrived.getFirst());
    findings.measure(
        "s at most from healing to the newest version", (arrivedUs - calm.healedUs()) / 1e6);
    Optional<Status> settled = arrived.stream().filter(Status::settled).findFirst();
    if (settled.isEmpty() || doneUs(settled.get()) - arrivedUs > FREE_US) {
      findings.breach(
          Rule.DEADLINE, arrivedUs, trace.collection() + " did not free within 60 s; " + last);
      return;
    }
    findings.measure(
        "s at most from then until all was freed", (doneUs(settled.get()) - arrivedUs) / 1e6);
    checkAudit(trace, calm, settled.get(), newest);
  }

  /** What status claimed, searches must bear out. */
  private void checkAudit(Trace trace, Calm calm, Status settled, long newest) {
    List<Answered> audit =
        trace.answered().stream()
            .filter(each -> each.search().caller() == Caller.AUDIT)
            .filter(each -> isWithin(each.search().exchange(), calm.healedUs(), calm.untilUs()))
            .toList();
    if (audit.isEmpty()) {
      findings.breach(
          Rule.EVIDENCE, calm.untilUs(), trace.collection() + " was not read after healing");
    }
    for (Answered answered : audit) {
      Answer.Reading read = answered.answer().read();
      if (answered.answer().through() < newest) {
        findings.breach(
            Rule.HONEST_STATUS, answered.doneUs(), answered + ", without change " + newest);
      } else if (read != null && !Set.of(settled.analyzer()).containsAll(read.analyzers())) {
        findings.breach(
            Rule.HONEST_STATUS,
            answered.doneUs(),
            answered + " with " + read.analyzers() + ", not " + settled.analyzer());
      }
    }
  }

  private static long doneUs(Status status) {
    return status.exchange().doneUs();
  }

  private static boolean isWithin(Exchange exchange, long fromUs, long untilUs) {
    return exchange.sentUs() >= fromUs && exchange.doneUs() <= untilUs;
  }
}
