package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.status.ClusterHealth;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.Problem.Kind;
import dev.tidemark.model.status.WriteTrouble;
import dev.tidemark.wire.Health;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WriteProblemsTest {
  private static Health.Report report(Kind kind, long writes, String why) {
    return new Health.Report(
        "", List.of(), List.of(new WriteTrouble("shop", kind, writes, why)), true);
  }

  @Test
  void aCollectionHasOneProblemWithTheWorstThatAnyNodeSaw() {
    var problems =
        new WriteProblems(
            Map.of(
                "n1", report(Kind.WRITES_UNANSWERED, 9, ""),
                "n2", report(Kind.WRITES_FAILING, 2, "no worker answers"),
                "n3", report(Kind.WRITES_FAILING, 3, "the store fails")));

    assertThat(problems.beyond(ClusterHealth.SOUND))
        .extracting(Problem::message)
        .containsExactly("writes to shop are failing: 5 so far, as at node n2: no worker answers");
    assertThat(problems.addTo(CollectionStatus.dropped("shop")).problems()).hasSize(1);
    assertThat(problems.addTo(CollectionStatus.dropped("other")).problems()).isEmpty();
  }

  @Test
  void aBacklogThatThePlannerShowsIsNotCountedTwice() {
    var problems = new WriteProblems(Map.of("n1", report(Kind.BACKLOG, 1, "wait")));
    ClusterHealth known = ClusterHealth.of(Stream.of(new Problem(Kind.BACKLOG, "shop", "", "")));
    assertThat(problems.beyond(known)).isEmpty();
  }
}
