package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.tidemark.core.catalog.*;
import dev.tidemark.core.protocol.*;
import dev.tidemark.model.*;
import org.junit.jupiter.api.Test;

/** What becomes of the copies when a draft is published. */
class PublishedCopiesTest {
  private final Rig rig = new Rig();
  private int calls;

  private void draft(int shards) {
    rig.addNodes(2, 1_000 * MB);
    rig.create("shop", 2, 2);
    guarded(new Call.CreateDraft("shop", "shop/new", DraftLayout.ofShards(shards), false, false));
    rig.write("shop/new", MB);
  }

  private void guarded(Call<?> call) {
    rig.offer(
        new Call.Guarded<>(call, "key" + ++calls, rig.log.token()),
        _ -> {},
        why -> fail(why.getMessage()));
    rig.pass(Timing.TICK_MS);
  }

  private void publish() {
    guarded(new Call.Publish("shop", "shop/new", null, 0.0, true, true));
    for (int ticks = 0; rig.state("shop").spec().edition() == 0; ticks++) {
      assertThat(ticks).isLessThan(50);
      rig.pass(Timing.TICK_MS);
    }
  }

  @Test
  void noSearchIsSentToAFollowerThatHasYetToLoadTheNewRows() {
    draft(2);
    rig.nodes.get("n2").loadsBefore = rig.state("shop").current().number() + 1;
    publish();
    assertThat(rig.nodes.get("n1").routes.get("shop").copies())
        .extracting(Copy::node)
        .containsExactly("n1");
  }

  @Test
  void aDrainedNodeKeepsItsOldShardsWhileASearchMayStillAskForThem() {
    draft(4);
    long old = rig.state("shop").current().number();
    rig.nodes.get("n2").pin("shop");
    rig.report(rig.nodes.get("n2"));
    publish();
    rig.addNodes(1, 1_000 * MB);
    rig.call(new Call.Drain("n1", true));
    rig.pass(1_000);
    assertThat(rig.state("shop").placement().entries()).doesNotContain("n1");
    assertThat(rig.nodes.get("n1").versions("shop")).contains(old);
  }
}
