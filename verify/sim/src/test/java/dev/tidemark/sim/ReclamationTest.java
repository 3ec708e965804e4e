package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.entry.Read;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.StoredObject;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What one stalled reader keeps from being freed. The barrier's figure is read from the nodes.
 * Those of epoch-based and interval-based reclamation are worked out from the same run, by applying
 * each scheme's rule to the times at which objects entered and left the catalog.
 */
class ReclamationTest extends Script {
  private static final int SHARDS = 16;
  private static final long SHARD_BYTES = 10 * MB;

  /** The interval scheme is also judged with an epoch that lasts this many versions. */
  private static final int LONG_EPOCH = 100;

  /** The reader stalls, and each figure is taken, just before a rewrite and long after the last. */
  private static final long REWRITE_EVERY_MS = 5 * SECOND;

  enum Reader {
    /** Opens a pinned cursor, and never asks for the next page. */
    CURSOR,
    /** Stops in the middle of reading one node's slice. */
    SEARCH
  }

  /** Superseded bytes on one node. The barrier has a figure for the reader's and for the other. */
  private record Retained(
      long barrier, long elsewhere, long epochs, long intervals, long longIntervals) {
    @Override
    public String toString() {
      return "barrier %.1f and %.1f, epochs %.1f, intervals %.1f, intervals of long epochs %.1f MB"
          .formatted(
              barrier / 1e6, elsewhere / 1e6, epochs / 1e6, intervals / 1e6, longIntervals / 1e6);
    }
  }

  /** The objects that were in the catalog at some time while each version was current. */
  private final TreeMap<Long, Set<StoredObject>> liveAt = new TreeMap<>();

  private long readerVersion;

  @ParameterizedTest
  @CsvSource({"CURSOR,false", "CURSOR,true", "SEARCH,false", "SEARCH,true"})
  void theBarrierRetainsNoMoreThanIntervalsDo(Reader reader, boolean rewriting) {
    cluster(2, 64 * GB);
    collection(SHOP, SHARDS, 2, SHARD_BYTES);
    startChanging(rewriting);
    run(2 * REWRITE_EVERY_MS - 100);
    long versionBytes = charge(Set.copyOf(objects(current(SHOP))));
    stall(reader);

    var retained = new TreeMap<Integer, Retained>();
    long startMs = sim.clock.nowMs();
    for (int second : new int[] {5, 25, 60}) {
      run(startMs + second * SECOND - sim.clock.nowMs());
      retained.put(second, retained());
    }
    figure(reader + (rewriting ? ", rewriting" : "") + ", version of " + versionBytes, retained);

    // What is on its way out behind the newest promotion is retained too, and is small.
    long inPassing = MB;
    assertThat(retained.values()).allMatch(at -> at.barrier <= at.intervals + inPassing);
    assertThat(retained.get(60).epochs).isGreaterThan(10 * retained.get(60).intervals);
    assertThat(retained.get(60).elsewhere).isLessThan(inPassing);
    if (reader == Reader.CURSOR) {
      assertThat(retained.values()).allMatch(at -> at.elsewhere <= at.intervals + inPassing);
      assertThat(retained.get(60).barrier).as("it is on the disk").isLessThan(inPassing);
    } else {
      assertThat(retained.get(25).barrier).isGreaterThan(rewriting ? versionBytes * 9 / 10 : 0);
    }
  }

  private void startChanging(boolean rewriting) {
    keepWriting(50, SHOP);
    if (rewriting) {
      sim.clock.repeat(
          () -> REWRITE_EVERY_MS,
          () -> {
            sim.client.order(new Call.CompactAll(SHOP));
            return true;
          });
    }
    sim.clock.repeat(
        () -> 2,
        () -> {
          liveAt.computeIfAbsent(current(SHOP).number(), _ -> new HashSet<>()).addAll(live());
          return true;
        });
  }

  private void stall(Reader reader) {
    var search =
        new SimSearch(sim, sim.node("n1"), SHOP, new Read.Current(0L, 0, reader == Reader.CURSOR));
    search.readMs = reader == Reader.SEARCH ? 600 * SECOND : 1;
    readerVersion = sim.barrier.holding("n1", SHOP).admitting().version();
    search.start();
    sim.clock.after(5, () -> search.readMs = 1); // A hedge does not stall too.
  }

  private Retained retained() {
    long epochStart = readerVersion / LONG_EPOCH * LONG_EPOCH;
    return new Retained(
        superseded(sim.node("n1").memory().charged()),
        superseded(sim.node("n2").memory().charged()),
        supersededOf(readerVersion, Long.MAX_VALUE),
        supersededOf(readerVersion, readerVersion + 1),
        supersededOf(epochStart, epochStart + LONG_EPOCH));
  }

  private long supersededOf(long fromVersion, long toVersion) {
    var objects = new HashSet<StoredObject>();
    liveAt.subMap(fromVersion, toVersion).values().forEach(objects::addAll);
    return superseded(objects);
  }

  private long superseded(Set<StoredObject> objects) {
    var rest = new HashSet<>(objects);
    rest.removeAll(live());
    return charge(rest);
  }

  private Set<StoredObject> live() {
    CollectionState state = sim.state(SHOP);
    var live = new HashSet<>(objects(state.current()));
    state.waiting().forEach(change -> live.addAll(change.objectsFor(state.spec().allShards())));
    return live;
  }

  private static long charge(Set<StoredObject> objects) {
    return objects.stream().mapToLong(StoredObject::charge).sum();
  }
}
