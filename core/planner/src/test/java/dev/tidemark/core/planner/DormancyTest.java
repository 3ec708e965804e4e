package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Residency;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sleepers that have no runtime, or have had theirs made again. */
class DormancyTest {

  private static final int SLEEPERS = 2_000;
  private static final long DORMANT_MS = 10_000;

  private final Rig rig = new Rig();

  @BeforeEach
  void sleepers() {
    rig.addNodes(2, 100 * MB);
    for (int number = 0; number < SLEEPERS; number++) {
      create("shop" + number);
    }
    rig.write("shop7", 2 * MB);
    rig.pass(DORMANT_MS);
  }

  private void create(String name) {
    rig.call(
        new Call.Create(
            new CollectionSpec(name, 0, 1, 2, List.of(), Map.of())
                .withResidency(Residency.ON_DEMAND),
            0));
  }

  private static List<CollectionSummary> listed(Rig of) {
    return of.call(new Call.ListCollections()).collections();
  }

  @Test
  void aNewPlannerListsThemAsTheLastDidWithoutLookingAtEach() {
    List<CollectionSummary> before = listed(rig);
    var next = new Rig(new Catalog(rig.log.image()));
    next.addNodes(2, 100 * MB);
    next.pass(Timing.SILENCE_MS + Timing.TICK_MS);

    var replies = new ArrayList<Call.Summaries>();
    next.offer(new Call.ListCollections(), replies::add, _ -> {});
    for (int turn = 0; turn < 5; turn++) {
      next.turn();
    }

    assertThat(replies).containsExactly(new Call.Summaries(before));
    assertThat(before).hasSize(SLEEPERS).allMatch(each -> each.state() == State.ASLEEP);
    assertThat(next.call(new Call.Cluster()).collections()).isEqualTo(SLEEPERS);
    assertThat(next.call(new Call.ListActive()).collections()).isEmpty();
  }

  @Test
  void aListingFollowsWritesAndDropsOfThoseThatWereDormant() {
    listed(rig);
    rig.write("shop8", MB);
    rig.call(new Call.Drop("shop7"));
    rig.call(new Call.Drop("shop9"));
    create("shop7");
    rig.pass(DORMANT_MS);

    assertThat(listed(rig))
        .hasSize(SLEEPERS - 1)
        .filteredOn(each -> each.bytes() > 0)
        .extracting(CollectionSummary::name)
        .containsExactly("shop8");
  }

  @Test
  void oneThatCouldNoLongerWakeIsAProblemThoughNobodyAsksForIt() {
    List.of("n1", "n2").forEach(node -> rig.restart(node, MB));
    rig.pass(DORMANT_MS);

    assertThat(rig.call(new Call.ListActive()).collections())
        .extracting(CollectionSummary::name)
        .containsExactly("shop7");
    assertThat(rig.call(new Call.Cluster()).blocked()).isOne();
  }

  @Test
  void aNewPlannerLosesNoSmallSleeperThatItSortsLater() {
    IntStream.range(0, SLEEPERS).forEach(number -> rig.write("shop" + number, 1_000));
    rig.write("shop1900", 3 * MB / 2);
    rig.write("shop1950", 5 * MB / 4);
    rig.pass(DORMANT_MS);
    var next = new Rig(new Catalog(rig.log.image()));
    next.addNodes(2, MB);

    next.call(new Call.Drop("shop7"));
    next.call(new Call.Drop("shop1900"));
    next.pass(Timing.SILENCE_MS + Timing.TICK_MS);

    assertThat(next.call(new Call.ListActive()).collections())
        .extracting(CollectionSummary::name)
        .containsExactly("shop1950");
  }
}
