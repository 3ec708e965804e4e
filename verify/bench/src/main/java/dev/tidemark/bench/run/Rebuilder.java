package dev.tidemark.bench.run;

import dev.tidemark.bench.check.Analyzers;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.client.Admin;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import java.time.Duration;
import java.util.List;

/** Changes collections' analyzers back and forth, and times freeing while it watches them roll. */
public final class Rebuilder {
  private static final Duration POLL = Duration.ofMillis(40);

  private final Run run;

  Rebuilder(Run run) {
    this.run = run;
  }

  /** Rebuilds one collection after another until the run is over. */
  void keepRebuilding(List<Subject> subjects) {
    for (int turn = 0; !subjects.isEmpty() && !run.schedule().isOver(); turn++) {
      Subject subject = subjects.get(turn % subjects.size());
      try {
        watch(subject, begin(subject));
      } catch (TidemarkException e) {
        run.tally().failed("rebuild", e);
        Clock.sleep(POLL);
      }
    }
  }

  /** Asks for the analyzer that a collection doesn't have, and returns its status then. */
  public CollectionStatus begin(Subject subject) {
    Admin admin = run.testbed().admin();
    boolean standard = Subject.analyzerOf(admin.status(subject.name())) == Analyzers.STANDARD;
    subject.checker().analyzerChanging();
    IndexSettings other = Subject.settingsOf(standard ? Analyzers.ENGLISH : Analyzers.STANDARD);
    return admin.setIndex(subject.name(), Dataset.TITLE, other);
  }

  /** Whether a rebuild is in service. From then on, answers are held to its analyzer alone. */
  public boolean isServed(Subject subject, CollectionStatus asked, CollectionStatus now) {
    boolean served = isServed(asked, now);
    if (served) {
      subject.checker().analyzerChanged(now.current().version(), Subject.analyzerOf(now));
    }
    return served;
  }

  /** Whether the index settings that were asked for are in service. */
  public static boolean isServed(CollectionStatus asked, CollectionStatus now) {
    return now.indexes().equals(asked.indexes())
        && now.outdatedIndexes() == 0
        && now.current().through() >= asked.saved();
  }

  private void watch(Subject subject, CollectionStatus asked) {
    boolean timed = !Searcher.pins(run.plan().workload().searches(), subject.dataset());
    var timer = new FreeTimer(run.meters().freeing(), asked);
    boolean served = false;
    while (!run.schedule().isOver() && !(served && timer.isIdle())) {
      Clock.sleep(POLL);
      CollectionStatus now = run.testbed().admin().status(subject.name());
      if (timed) {
        timer.observe(now, !served);
      }
      if (!served && isServed(subject, asked, now)) {
        served = true;
        run.tally().count("rebuilds");
      }
    }
  }
}
