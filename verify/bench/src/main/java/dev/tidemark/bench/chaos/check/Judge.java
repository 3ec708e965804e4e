package dev.tidemark.bench.chaos.check;

import dev.tidemark.bench.chaos.history.Event.Calm;
import dev.tidemark.bench.chaos.history.Event.Created;
import dev.tidemark.bench.chaos.history.Event.Fault;
import dev.tidemark.bench.chaos.history.History;
import java.time.Duration;

/** Checks a history against every {@link Rule}. */
public final class Judge {
  private Judge() {}

  /** Gives the verdict. The machines' clocks may differ by as much as {@code skew}. */
  public static Verdict of(History history, Duration skew) {
    var findings = new Findings();
    var memory = new MemoryCheck(history, skew, findings);
    var deadlines = new DeadlineCheck(history, findings);
    for (Created created : history.all(Created.class)) {
      var trace = Trace.of(history, created);
      var saves = new Saves(trace, findings);
      new AnswerCheck(saves, findings).check(trace);
      new VersionCheck(trace, findings).check();
      memory.check(trace);
      deadlines.check(trace, saves);
      if (trace.answered().isEmpty() || saves.newest() == 0) {
        findings.breach(Rule.EVIDENCE, 0, created.collection() + " was never written and read");
      }
    }
    new RefusalCheck(history, findings).check();
    CommandCheck.check(history, findings);
    ProcessCheck.check(history, findings);
    EditionCheck.check(history, findings);
    SleepCheck.check(history, findings);
    history.all(Fault.class).stream().filter(Fault::begins).forEach(_ -> findings.count("faults"));
    if (history.all(Calm.class).isEmpty()) {
      findings.breach(Rule.EVIDENCE, 0, "no run in this history got as far as healing");
    }
    return findings.verdict();
  }
}
