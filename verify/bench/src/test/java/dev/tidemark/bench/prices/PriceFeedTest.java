package dev.tidemark.bench.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.bench.workload.Workloads;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PriceFeedTest {
  private static final int WRITES = 200_000;

  private final Workload workload = Workloads.of("prices", null, Map.of());
  private final Dataset dataset = Dataset.allOf(workload, 1).getFirst();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void writesHaveTheStatedMixAndLeaveTheCollectionItsSize() {
    var feed = new PriceFeed(dataset, workload);
    var history = new WriteHistory(dataset, 0);
    var lines = new ArrayList<Class<?>>();
    for (int change = 1; change <= WRITES; change++) {
      List<RowEdit> edits = feed.draw(random);
      edits.forEach(edit -> lines.add(edit.getClass()));
      history.saved(history.sending(edits, 0), change);
    }

    assertThat((double) lines.size() / WRITES).isCloseTo(2.5, within(0.03));
    Map.of(
            RowEdit.SetPrice.class,
            0.4,
            RowEdit.SetStock.class,
            0.4,
            RowEdit.Replace.class,
            0.15,
            RowEdit.Delete.class,
            0.05)
        .forEach(
            (kind, share) ->
                assertThat((double) Collections.frequency(lines, kind) / lines.size())
                    .isCloseTo(share, within(0.003)));
    assertThat((double) history.rowsAt(WRITES).count() / dataset.rows()).isBetween(0.98, 0.995);
  }

  @Test
  void rowsHaveAKilobyteAndAQuarterOfSearchesAreQueries() {
    assertThat(dataset.upserts(IntStream.range(0, 4_000), 0).length / 4_000).isBetween(980, 1_050);
    Stream<ShopSearch> searches = Stream.generate(() -> ShopSearch.draw(dataset, random));
    assertThat(searches.limit(10_000).filter(it -> it.request().build().query() != null).count())
        .isBetween(2_400L, 2_600L);
  }

  @Test
  void theFullSizeKeepsTheMixAndTheCollections() {
    Workload full = Workloads.of("prices-full", null, Map.of());
    assertThat(full.prices()).isEqualTo(workload.prices());
    assertThat(full.data().collections()).isEqualTo(workload.data().collections()).isEqualTo(1_200);
    assertThat(full.searches().rate()).isEqualTo(40_000);
  }
}
