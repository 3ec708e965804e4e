package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.FileUse;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Piece;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  /**
   * A stage leaves out what the nodes hold for the collection, which may give that up meanwhile.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRollbackIsSavedOnlyWhileTheNodesHoldAllItsFiles(boolean isCompactedMeanwhile) {
    rig.addNodes(1, 1_000 * MB);
    rig.create("shop", 1, 1);
    rig.write("shop", MB);
    rig.write("shop", MB);
    answerTo(new Call.SetCheckpoint("shop", "good", true));
    SavedRows good = rig.state("shop").checkpoint("good").orElseThrow().rows();
    replace(good.pieces().getFirst());
    var stagesBegun = new ArrayList<Boolean>();
    var heldAtSave = new HashSet<String>();
    rig.onRecord =
        record -> {
          if (record instanceof CatalogRecord.Staged staged) {
            stagesBegun.add(staged.whole());
          } else if (record instanceof CatalogRecord.RolledBack) {
            FileUse.kin(rig.log, "shop").stream()
                .flatMap(state -> state.current().pieces().stream())
                .forEach(piece -> heldAtSave.add(piece.content().rows().file()));
          }
        };

    Set<String> loading = rig.nodes.get("n1").neverOpensNextOf;
    loading.add(DraftName.stage("shop", "good", good.through()));
    var answers = new ArrayList<Object>();
    var rollback = new Call.Guarded<>(new Call.Rollback("shop", "good"), "back", rig.log.token());
    rig.offer(rollback, answers::add, answers::add);
    rig.pass(500);
    if (isCompactedMeanwhile) {
      replace(good.pieces().getLast());
    }
    assertThat(answers).isEmpty();
    loading.clear();
    rig.nodes.get("n1").touchAll();
    rig.pass(5_000);

    assertThat(answers).singleElement().isInstanceOf(Call.Saved.class);
    assertThat(heldAtSave)
        .containsAll(good.pieces().stream().map(it -> it.content().rows().file()).toList());
    assertThat(stagesBegun).isEqualTo(isCompactedMeanwhile ? List.of(false, true) : List.of(false));
  }

  private void replace(Piece piece) {
    Content output = rig.content("shop", piece.shards(), 100, MB);
    var input = new Change.Input(piece.id(), piece.shards());
    rig.call(rig.submit("shop", new Change.Compact(List.of(input), List.of(output), false)));
    rig.pass(1_000);
    assertThat(rig.state("shop").current().pieces()).doesNotContain(piece);
  }

  private <R> Object answerTo(Call<R> call) {
    var answers = new ArrayList<Object>();
    rig.offer(
        new Call.Guarded<>(call, "key" + ++keys, rig.log.token()), answers::add, answers::add);
    rig.pass(3_000);
    return answers.getFirst();
  }
}
