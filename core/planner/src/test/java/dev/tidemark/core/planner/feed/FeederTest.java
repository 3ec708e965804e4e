package dev.tidemark.core.planner.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Served;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The feeder with a catalog and no planner. Nodes a and b have one shard each. */
class FeederTest implements Feeder.Listener {
  private final Catalog catalog = new Catalog();
  private final Feeder feeder = new Feeder();
  private final Map<String, Feed> feeds = new HashMap<>();
  private final Map<String, Long> feedIds = new HashMap<>();
  private Lengths lengths;
  private long position;
  private long now;

  @BeforeEach
  void serveOneWrite() {
    catalog.replay(
        new CatalogRecord.Created(new CollectionSpec("shop", 0, 2, 1, List.of(), Map.of())));
    catalog.replay(new CatalogRecord.CeilingLifted("shop"));
    lengths = feeder.follow(state(), 0);
    for (String node : List.of("a", "b")) {
      feeder.connect(node, () -> {});
      feeds.put(node, lengths.feedOn(node));
      hold(node, ShardSet.of(feeds.size() - 1));
    }
    write();
    round();
    list("a", 1, false);
    list("b", 1, false);
    round();
  }

  @Test
  void positionsAloneMakeALengthCurrentAndItsFloorRisesWithTheOffer() {
    write();
    round();
    report("a");
    assertThat(round()).isEmpty();
    assertThat(floor()).isEqualTo(2);

    report("b");

    assertThat(round()).containsExactly(new TailNews.Promoted("shop", new Served(1, 3, 2, 2)));
    assertThat(floor()).isEqualTo(3);
  }

  @Test
  void currentIsTheLeastOverShardsAndHasTheNumberThatTheLogGaveIt() {
    write();
    round();
    report("b");
    write();
    write();
    round();
    report("a");
    round();

    assertThat(lengths.current()).isEqualTo(new Served(1, 3, 2, 2));
    assertThat(state().served()).isEqualTo(new Served(1, 5, 4, 4));
  }

  @Test
  void aPositionDoesNotCountForACopyUntilItIsListedAsHavingCaughtUp() {
    write();
    round();
    list("a", 1, true);
    write();
    round();
    report("a");
    report("b");
    assertThat(round()).isEmpty();

    list("a", 3, false);
    round();

    assertThat(lengths.current().length()).isEqualTo(3);
  }

  @Test
  void norForShardsThatItGotAfterTheLinesWereSent() {
    write();
    round();
    long beforeTheMove = position;
    feeds.get("a").restart();
    hold("a", ShardSet.all(2));
    round();
    feeder.report("a", beforeTheMove, List.of(progress("a", 0, false)), _ -> {});
    round();

    assertThat(lengths.current().length()).isEqualTo(1);
  }

  @Test
  void nothingIsSentBeforeItsCommit() {
    append();

    lengths.wake();

    assertThat(round()).isEmpty();
  }

  @Test
  void aLengthWhoseNumberIsNotCommittedIsNotOffered() {
    write();
    record(new CatalogRecord.CeilingSet("shop", 1, 2));
    round();
    report("a");
    report("b");
    round();
    assertThat(lengths.awaitsLifting()).isTrue();

    record(new CatalogRecord.CeilingLifted("shop"));
    assertThat(round()).isEmpty();
    commit();

    assertThat(round()).containsExactly(new TailNews.Promoted("shop", new Served(1, 4, 2, 2)));
  }

  @Test
  void roundsAreKeptApartOnlyUnderLoad() {
    write();
    assertThat(round()).as("at light load, in the same millisecond").isNotEmpty();

    for (int offers = 0; offers < 2_000; offers++) {
      report("a");
      report("b");
      write();
      round();
    }
    now += 200;
    write();
    round();
    write();

    assertThat(round()).isEmpty();
    now += feeder.dueInMs(now);
    assertThat(round()).isNotEmpty();
  }

  private CollectionState state() {
    return catalog.collection("shop").orElseThrow();
  }

  private void hold(String node, ShardSet shards) {
    feeds.get(node).holds(shards, shards);
  }

  private void record(CatalogRecord record) {
    catalog.replay(record);
    assertThat(lengths.changed(state())).isEmpty();
  }

  private void append() {
    var lines = List.of(new ShardLines(0, new byte[1], 1, 0, 0, 0));
    var write = new CatalogRecord.Write(state().counters().change() + 1, 1, null);
    catalog.replay(new CatalogRecord.Appended("shop", lines, 0, write, Map.of()));
    lengths.appended(state(), now);
  }

  private void commit() {
    lengths.committed(state().counters().change(), state().counters().version());
  }

  private void write() {
    append();
    commit();
  }

  /** Returns what node b is told. */
  private List<TailNews> round() {
    feeder.advance(now, this);
    position++;
    takeFrame("a");
    return takeFrame("b");
  }

  private List<TailNews> takeFrame(String node) {
    List<TailNews> frame = feeder.takeFrame(node, position);
    for (TailNews news : frame) {
      if (news instanceof TailNews.Begin begin) {
        feedIds.put(node, begin.feed());
      }
    }
    return frame;
  }

  private void report(String node) {
    feeder.report(node, position, List.of(), _ -> {});
  }

  private void list(String node, long readable, boolean lags) {
    feeder.report(node, position, List.of(progress(node, readable, lags)), _ -> {});
  }

  private TailProgress progress(String node, long readable, boolean lags) {
    return new TailProgress("shop", feedIds.get(node), 0, readable, readable, lags, List.of());
  }

  private long floor() {
    var call = new Call.Confirm(List.of("shop"));
    return feeder.floors().applyTo(call, catalog.confirm(call)).versions().getFirst();
  }

  @Override
  public void served(long waitedMs) {}

  @Override
  public void stepped(Lengths collection, boolean offered) {}
}
