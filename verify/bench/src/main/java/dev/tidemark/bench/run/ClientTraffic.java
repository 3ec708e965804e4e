package dev.tidemark.bench.run;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.check.Checker;
import dev.tidemark.bench.check.Question;
import dev.tidemark.bench.workload.Part;
import dev.tidemark.bench.workload.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The load of most workloads, which goes through the Java client with a thread for each call. */
record ClientTraffic(Run run, Searcher searcher) implements OfferedTraffic {
  @Override
  public List<Runnable> tasks() {
    var tasks = new ArrayList<Runnable>(List.of(this::offerSearches, this::offerWrites));
    Plan plan = run.plan();
    int rebuilds =
        (int)
            IntStream.range(0, plan.workload().rebuilds().atOnce())
                .filter(plan.part()::owns)
                .count();
    for (int i = 1; i <= rebuilds; i++) {
      List<Subject> share = new Part(i, rebuilds).of(run.subjects());
      tasks.add(
          () -> {
            Clock.sleepUntil(run.schedule().start());
            run.rebuilder().keepRebuilding(share);
          });
    }
    return tasks;
  }

  @Override
  public void checkContent() {
    Parallel.forEach(
        run.subjects(), 4, subject -> run.requireAnswers(subject.name(), () -> census(subject)));
  }

  private void offerSearches() {
    new OpenLoop(run.plan(), run.schedule())
        .searches(
            (number, due, random) ->
                run.tally().guarded(() -> searcher.search(subject(number), due, random)).run(),
            (number, due) -> searcher.shed(subject(number), due));
  }

  private void offerWrites() {
    Writer writer = run.writer();
    new OpenLoop(run.plan(), run.schedule())
        .writes(
            (number, due, random) ->
                run.tally().guarded(() -> writer.drawAndWrite(subject(number), due, random)).run(),
            (number, due) -> writer.shed(subject(number), due));
  }

  private Subject subject(int number) {
    return run.subjects().get(number / run.plan().part().count());
  }

  private void census(Subject subject) {
    Checker checker = subject.checker();
    Question question = checker.ask(Query.census()).including(checker.writes().newestChange());
    SearchRequest.Builder request = question.query().request(subject.dataset());
    request.minVersion(question.floor()).minChange(question.minChange());
    SearchResponse answer = run.testbed().client().search(subject.name(), request.build());
    run.auditor().scanNow(checker, question, answer);
  }
}
