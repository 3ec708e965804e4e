package dev.tidemark.core.planner.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.output.OutputBuffer;
import dev.tidemark.model.CollectionSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AgendaTest {
  private final PlannerState planner =
      new PlannerState(
          new Catalog(), PlannerSettings.DEFAULTS, new OutputBuffer(null, new Catalog()), _ -> {});
  private final Agenda agenda = planner.agenda();

  private ReplicaSet create(String name) {
    planner.record(
        new CatalogRecord.Created(new CollectionSpec(name, 0, 1, 1, List.of(), Map.of())));
    return new ReplicaSet(planner, name);
  }

  @Test
  void aTickLeavesSomeOfVeryManyCollectionsToTheNext() {
    IntStream.range(0, 2_500).forEach(i -> create("shop" + i).wakeAtNextTick());
    var passes = new ArrayList<Long>();
    for (int tick = 0; tick < 4; tick++) {
      agenda.tick();
      passes.add(Stream.generate(agenda::poll).takeWhile(Objects::nonNull).count());
    }
    assertThat(passes).containsExactly(0L, 1_000L, 1_000L, 500L);
  }

  @Test
  void aTurnEndsThoughTwoCollectionsKeepWakingEachOther() {
    ReplicaSet one = create("one");
    ReplicaSet other = create("other");
    one.wake();
    int passes = 0;
    for (ReplicaSet due = agenda.poll(); due != null && passes < 1_000; due = agenda.poll()) {
      passes++;
      (due.equals(one) ? other : one).wake();
    }
    assertThat(passes).isEqualTo(16);

    agenda.tick();
    agenda.turn(0, false);
    agenda.takeTicked();
    assertThat(agenda.poll()).as("the pass that was put off").isEqualTo(one);
  }
}
