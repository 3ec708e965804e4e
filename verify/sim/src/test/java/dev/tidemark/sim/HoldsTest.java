package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.entry.Read;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Residency;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A caller who can never be answered, and never gives up, keeps no room from anybody else. */
class HoldsTest extends Script {

  HoldsTest() {
    cluster(1, 100 * MB);
  }

  @Test
  void searchesOfDraftsThatDoNotFitLeaveAnotherSleeperItsTurn() {
    sleeper("other", 60);
    for (String name : List.of("a", "b", "c")) {
      sleeper(name, 60);
      keepAsking(draftOf(name, 60));
    }
    run(10 * SECOND);

    until(60 * SECOND, "an answer", () -> outcome(ask("other")).answer != null);
  }

  @Test
  void searchesOfASleeperThatCannotLoadLeaveAnotherItsTurn() {
    sleeper("other", 60);
    sleeper(SHOP, 60);
    run(5 * SECOND);
    sim.nodes.getFirst().hangsOn = objects(current(SHOP))::contains;
    keepAsking(SHOP);
    run(5 * SECOND);

    until(60 * SECOND, "an answer", () -> outcome(ask("other")).answer != null);
  }

  @Test
  void aSavedWriteGetsTheRoomOfThoseWhoWaitInVain() {
    collection(SHOP, 16, 1, 0);
    for (String name : List.of("a", "b")) {
      sleeper(name, 35);
      keepAsking(draftOf(name, 75));
    }
    run(10 * SECOND);

    served(SHOP, saved(write(SHOP, IntStream.range(0, 50), MB)), 30 * SECOND);
  }

  @Test
  void aSlowLoadKeepsItsRoomForAsLongAsItTakes() {
    sleeper("other", 60);
    sleeper(SHOP, 60);
    sim.nodes.getFirst().linkBytesPerSecond = 3 * MB;
    keepAsking(SHOP);
    run(SECOND);
    long placedAt = sim.state(SHOP).placedAt();

    keepAsking("other");
    run(15 * SECOND);

    assertThat(sim.state(SHOP).isAsleep()).isFalse();
    assertThat(sim.state(SHOP).placedAt()).isEqualTo(placedAt);
  }

  private void sleeper(String name, int megabytes) {
    sim.call(new Call.Create(Client.spec(name, 16, 1).withResidency(Residency.ON_DEMAND), 0));
    saved(write(name, IntStream.range(0, megabytes), MB));
  }

  private String draftOf(String name, int megabytes) {
    var create = new Call.CreateDraft(name, name + "/new", null, false, false);
    sim.call(new Call.Guarded<>(create, "key-" + sim.nextId(), sim.log.catalog.token()));
    saved(write(create.draft(), IntStream.range(0, megabytes), MB));
    return create.draft();
  }

  private void keepAsking(String name) {
    sim.clock.repeat(
        () -> 500,
        () -> {
          ask(name);
          return true;
        });
  }

  private SimSearch ask(String name) {
    return new SimSearch(sim, sim.nodes.getFirst(), name, new Read.Current(0L, 0, false)).start();
  }
}
