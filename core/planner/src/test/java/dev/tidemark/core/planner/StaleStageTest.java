package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A refused rollback leaves a stage, which serves a later one only if that would make the same. */
class StaleStageTest {
  private Rig rig = new Rig();
  private int keys;

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void aRollbackBringsBackTheCheckpointThatHasTheNameNow(boolean deletes, boolean failsOver) {
    rig.addNodes(1, 1_000 * MB);
    rig.create("shop", 20, 1);
    rig.create("other", 50, 1);
    rig.write("shop", 10 * MB);
    rig.write("shop", 10 * MB);
    answerTo(new Call.SetCheckpoint("shop", "good", true));
    rig.write("other", 10 * MB);
    rig.restart("n1", 800 * MB);
    assertThat(answerTo(new Call.Rollback("shop", "good"))).isInstanceOf(TidemarkException.class);
    assertThat(rig.log.draftsOf("shop")).singleElement().asString().endsWith("+");

    rig.restart("n1", 4_000 * MB);
    var colour = Field.of("colour", FieldType.LONG);
    rig.call(new Call.AddField("shop", colour, null));
    if (deletes) {
      answerTo(new Call.SetCheckpoint("shop", "good", false));
    }
    answerTo(new Call.SetCheckpoint("shop", "good", true));
    if (failsOver) {
      rig = new Rig(rig.log);
      rig.addNodes(1, 4_000 * MB);
    }

    assertThat(answerTo(new Call.Rollback("shop", "good"))).isInstanceOf(Call.Saved.class);
    assertThat(rig.state("shop").newestSpec().fields()).contains(colour);
  }

  private <R> Object answerTo(Call<R> call) {
    var answers = new ArrayList<Object>();
    rig.offer(
        new Call.Guarded<>(call, "key" + ++keys, rig.log.token()), answers::add, answers::add);
    rig.pass(3_000);
    return answers.getFirst();
  }
}
