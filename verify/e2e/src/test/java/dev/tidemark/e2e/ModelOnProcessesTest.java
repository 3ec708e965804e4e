package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.sim.reference.Feature;
import dev.tidemark.sim.reference.Verdict;
import dev.tidemark.tools.model.ProcessRun;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A quick run of the model-based test on real processes. {@code tidemark model} runs more. */
class ModelOnProcessesTest {
  @Test
  void everyReplyIsOneThatTheModelAllows() throws Exception {
    var run =
        new ProcessRun(
            ProcessRun.ownLauncher(),
            Clusters.emptyDir("model"),
            EnumSet.allOf(Feature.class),
            Duration.ofMinutes(2));
    List<Verdict> verdicts = run.run(0, 12);

    assertThat(verdicts).extracting(Verdict::failure).containsOnlyNulls();
    assertThat(verdicts.stream().flatMap(verdict -> verdict.calls().keySet().stream()))
        .contains("Publish DONE", "Rollback DONE", "DeleteWhere DONE", "Restore DONE");
  }
}
