package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Restore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  private void restore() {
    CatalogImage backup = sim.log.catalog.image();
    sim.servers().forEach(SimProcess::crash);
    run(60 * SECOND);
    sim.restored = true;
    sim.nodes.forEach(node -> node.disk.clear());
    long base = Restore.base(1_800_000_000_000L);
    var fresh = new Catalog();
    backup.nodes().forEach(node -> fresh.replay(new CatalogRecord.NodeSet(node)));
    sim.log.catalog = new Catalog(Restore.into(fresh.image(), backup, base));
    sim.servers().forEach(SimProcess::start);
  }

  @ParameterizedTest
  @CsvSource({"1, 25", "2, 25"})
  void everyCollectionIsServedAgain(int copies, int batch) {
    fill(copies, batch);
    restore();
    run(120 * SECOND);

    assertThat(NAMES).as("blocked").noneMatch(name -> status(name).blocked() != null);
  }
}
