package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.catalog.history.Restore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three small nodes are filled until they refuse writes, and restored into three of their size. */
class FullRestoreTest extends Script {
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");

  private void fill(int copies, int batch) {
    cluster(3, 12 * MB);
    sim.engine.sizesVary = true;
    sim.engine.halvesSeals = true;
    NAMES.forEach(name -> collection(name, 16, copies, 0));
    var open = new ArrayList<>(NAMES);
    for (int from = 0; !open.isEmpty(); from += batch) {
      String name = sim.dice.pick(open);
      Client.Write write = write(name, IntStream.range(from, from + batch), 4_000);
      until(SECOND, "an answer", write::ended);
      run(300);
      if (write.refusal != null) {
        open.remove(name);
      }
    }
    settle();
  }

  private void restore(CatalogImage backup) {
    sim.servers().forEach(SimProcess::crash);
    run(60 * SECOND);
    sim.restored = true;
    sim.nodes.forEach(node -> node.disk.clear());
    long base = Restore.base(1_800_000_000_000L);
    var fresh = new Catalog();
    fresh.replay(new CatalogRecord.LevelRaised(backup.level()));
    sim.log.catalog.nodes().forEach(node -> fresh.replay(new CatalogRecord.NodeSet(node)));
    sim.log.catalog = new Catalog(Restore.into(fresh.image(), backup, base));
    sim.servers().forEach(SimProcess::start);
  }

  @ParameterizedTest
  @CsvSource({"1, 25", "2, 25"})
  void everyCollectionIsServedAgain(int copies, int batch) {
    fill(copies, batch);
    restore(sim.log.catalog.image());

    assertNothingStaysBlocked();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void alsoWithAFourthNode(int copies) {
    restoreWithAFourthNode(copies, 12 * MB);
  }

  /** The first three could take the copies as they were, and leave the fourth empty. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void evenIfThatIsSmall(int copies) {
    restoreWithAFourthNode(copies, MB);
  }

  private void restoreWithAFourthNode(int copies, long budgetBytes) {
    fill(copies, 25);
    CatalogImage backup = sim.log.catalog.image();
    sim.addNode(budgetBytes);
    until(SECOND, "its registration", () -> sim.log.catalog.nodes().size() == 4);
    restore(backup);

    assertNothingStaysBlocked();
  }

  /** A backup of 0.4.0 does not say where the copies were. */
  @ParameterizedTest
  @CsvSource({"1, 25", "2, 25", "1, 40", "2, 40"})
  void alsoFromABackupWithoutItsPlacement(int copies, int batch) {
    fill(copies, batch);
    restoreWithoutPlacement();

    assertNothingStaysBlocked();
  }

  @Test
  void alsoIfANodeIsLateToGreetThePlanner() {
    fill(1, 25);
    restoreWithoutPlacement();
    sim.node("n3").crash();
    run(2 * SECOND);
    sim.node("n3").start();

    assertNothingStaysBlocked();
  }

  private void restoreWithoutPlacement() {
    var backup = new Catalog(sim.log.catalog.image());
    NAMES.forEach(name -> backup.replay(new CatalogRecord.Placed(name, Placement.NONE)));
    restore(backup.image());
  }

  private void assertNothingStaysBlocked() {
    run(120 * SECOND);
    assertThat(NAMES.stream().map(name -> status(name).blocked()))
        .as("blocked after the restore")
        .containsOnlyNulls();
  }
}
