package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.sim.reference.Feature;
import dev.tidemark.sim.reference.Verdict;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A quick run of the model-based test in the simulator. {@code tidemark model} runs more. */
class ModelTest {
  @Test
  void everyReplyIsOneThatTheModelAllows() {
    List<Verdict> verdicts = LongStream.range(0, 100).parallel().mapToObj(ModelTest::run).toList();

    assertThat(verdicts).extracting(Verdict::failure).containsOnlyNulls();
    assertThat(verdicts.stream().flatMap(verdict -> verdict.calls().keySet().stream()))
        .contains("Publish DONE", "Publish CONFLICT", "Rollback DONE", "Merge DONE", "Swap DONE")
        .contains("Write DUPLICATE", "AddField DONE", "Drop DONE", "AwaitLost CONFLICT");
  }

  @Test
  void soIsEveryReplyAboutACollectionThatKeepsFallingAsleep() {
    assertThat(
            LongStream.range(0, 30).parallel().mapToObj(seed -> ModelRun.runOnDemand(seed, null)))
        .extracting(Verdict::failure)
        .containsOnlyNulls();
  }

  @Test
  void andEveryReplyAfterABreakThatNodesWorkersAndClientsRunThrough() {
    assertThat(
            LongStream.range(0, 50)
                .parallel()
                .mapToObj(seed -> ModelRun.runThroughBreak(seed, null)))
        .extracting(Verdict::failure)
        .containsOnlyNulls();
  }

  @Test
  void aSeedReplays() {
    assertThat(run(7)).isEqualTo(run(7));
  }

  private static Verdict run(long seed) {
    return ModelRun.run(seed, EnumSet.allOf(Feature.class), null);
  }
}
