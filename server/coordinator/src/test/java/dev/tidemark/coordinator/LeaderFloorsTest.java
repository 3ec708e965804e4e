package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.planner.feed.Feeder;
import dev.tidemark.core.planner.feed.Lengths;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ShardLines;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LeaderFloorsTest {
  @Test
  void aMemberThatLeadsAgainDoesNotAnswerFromItsEarlierTermsFloors() {
    var catalog = new Catalog();
    catalog.replay(
        new CatalogRecord.Created(new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of())));
    catalog.replay(new CatalogRecord.CeilingLifted("shop"));
    var feeder = new Feeder();
    Lengths lengths = feeder.follow(catalog.collection("shop").orElseThrow(), 0);
    var lines = List.of(new ShardLines(0, new byte[1], 1, 0, 0, 0));
    var write = new CatalogRecord.Write(1, 1, null);
    catalog.replay(new CatalogRecord.Appended("shop", lines, 0, write, Map.of()));
    lengths.appended(catalog.collection("shop").orElseThrow(), 0);
    var floors = new LeaderFloors();
    floors.set(5, feeder.floors());
    var call = new Call.Confirm(List.of("shop", "absent"));

    assertThat(floors.applyTo(5, call, catalog.confirm(call)).versions()).containsExactly(1L, 0L);
    assertThat(floors.applyTo(7, call, catalog.confirm(call)).versions()).containsExactly(2L, 0L);
  }
}
