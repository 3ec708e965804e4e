package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardLines;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A draft that follows gets the small writes that were saved while a switch was waiting. */
class WritesBeforeASwitchTest {
  private static final String FOLLOWER = "shop/follower";

  private final Rig rig = new Rig();
  private final List<Object> answers = new ArrayList<>();
  private int keys;

  @Test
  void theyReachItBeforeTheSwitchIsSaved() {
    rig.addNodes(1, 1_000 * MB);
    rig.create("shop", 1, 1);
    rig.write("shop", MB);
    offer(new Call.SetCheckpoint("shop", "good", true));
    long good = rig.state("shop").current().through();
    Piece old = rig.state("shop").current().pieces().getFirst();
    var input = List.of(new Change.Input(old.id(), old.shards()));
    var output = List.of(rig.content("shop", old.shards(), 100, MB));
    rig.call(rig.submit("shop", new Change.Compact(input, output, false)));
    offer(new Call.CreateDraft("shop", FOLLOWER, null, true, true));
    rig.pass(1_000);

    Set<String> loading = rig.nodes.get("n1").neverOpensNextOf;
    loading.add(DraftName.stage("shop", "good", good));
    answers.clear();
    offer(new Call.Rollback("shop", "good"));
    rig.pass(500);
    assertThat(answers).isEmpty();

    var lines = List.of(new ShardLines(0, new byte[10], 1, 0, 0, 0));
    var write = new Call.Write("last", 0, rig.log.token());
    long last = rig.call(Call.Append.of(rig.state("shop").newestSpec(), write, lines)).change();
    loading.clear();
    rig.nodes.get("n1").touchAll();
    rig.report(rig.nodes.get("n1"));
    rig.settle();

    assertThat(answers).singleElement().isNotInstanceOf(Exception.class);
    assertThat(rig.state(FOLLOWER).sinceFork().orElseThrow().through()).isEqualTo(last);
  }

  private void offer(Call<?> call) {
    rig.offer(
        new Call.Guarded<>(call, "key" + ++keys, rig.log.token()), answers::add, answers::add);
  }
}
