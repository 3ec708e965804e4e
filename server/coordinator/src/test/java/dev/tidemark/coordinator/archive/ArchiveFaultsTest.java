package dev.tidemark.coordinator.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.history.InPlaceRestore;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.model.ArchiveRequest;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Composes changes with failovers, deposed leaders that run on, outages, late requests, starts on
 * old disks and restores. All along it reads the archive at random moments, and compares each state
 * with its own record.
 */
class ArchiveFaultsTest {
  private static final int STEPS = 1_200;
  private static final Duration HISTORY = Duration.ofMinutes(1);

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("archive.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyKeptStateIsRestoredAsItWasWithItsFiles(int seed) throws IOException {
    new Run(seed).perform(FeatureLevels.SUPPORTED.highest());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soIsItBeforeAnUpgradeIsFinalized(int seed) throws IOException {
    new Run(seed).perform(FeatureLevels.SUPPORTED.lowest());
  }

  private static final class Run {
    private final Random random;
    private final long historyMs;
    private final ArchivingGroup group;
    private final ArchiveReader reader;

    /** What the catalog was from each time on. */
    private final NavigableMap<Long, CatalogImage> record = new TreeMap<>();

    /** The time of the last archived state at each break. A run is shorter than a day. */
    private final List<Long> beforeBreaks = new ArrayList<>();

    private final NavigableSet<Long> changeTimes = new TreeSet<>();

    private final List<ArchiveRequest> late = new ArrayList<>();
    private final Set<List<Object>> busyThreads = new HashSet<>();
    private long outageUntilMs;
    private long startedMs;
    private long wentBackMs;
    private long latestPosition;

    Run(int seed) {
      random = new Random(new SplittableRandom(seed).nextLong());
      historyMs = seed % 2 * HISTORY.toMillis();
      group = new ArchivingGroup(Duration.ofMillis(historyMs), 12_000);
      reader = new ArchiveReader(group.store);
    }

    void perform(int level) throws IOException {
      group.commit(new CatalogRecord.LevelRaised(level));
      group.create("tail");
      group.second();
      group.network = this::carry;
      for (int step = 0; step < STEPS; step++) {
        act();
        if (random.nextInt(6) == 0) {
          check();
        }
        if (random.nextInt(250) == 0) {
          restart();
        }
      }
      group.network = group.store::serve;
      group.commit(new CatalogRecord.FloorRaised(group.catalog.floor()));
      group.second();
      assertSame(reader.read(ArchiveReader.Wanted.LATEST).image(), group.catalog.image());

      // Once their time is over, nothing is left of the earlier states.
      for (int day = 0; day < 3; day++) {
        group.nowMs += Retention.EARLIER_HISTORY_MS;
        group.second();
      }

      assertThat(group.files.stream().filter(group.leader().archiver::needs))
          .isSubsetOf(ArchivingGroup.filesOf(group.catalog.image()));
      group.startOn(group.catalog); // It also prunes what arrived after the last pruning.
      group.second();
      assertThat(group.store.keys("histories/.*snapshot"))
          .hasSizeLessThanOrEqualTo(historyMs > 0 ? 3 : 2);
    }

    /** Anything else can happen while a request is on its way. */
    private ArchiveRequest.Reply carry(ArchiveRequest request) throws IOException {
      while (random.nextInt(3) == 0) {
        act();
      }
      if (group.nowMs < outageUntilMs) {
        throw new IOException("the store is down");
      }
      if (random.nextInt(25) == 0) {
        late.add(request);
        throw new IOException("timed out");
      }
      return group.store.serve(request);
    }

    private void act() {
      ArchivingGroup.Member any = group.members.get(random.nextInt(3));
      ArchivingGroup.Member member = random.nextBoolean() ? group.leader() : any;
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> change();
        case 3, 4 -> group.nowMs += random.nextInt(3_000);
        case 5, 6 -> runThread(member, true);
        case 7, 8 -> runThread(member, false);
        case 9 -> member.tellOthers();
        case 10 -> member.deleteFiles();
        default -> fault(any);
      }
    }

    private void fault(ArchivingGroup.Member member) {
      switch (random.nextInt(14)) {
        case 0, 1, 2 -> group.elect(group.members.indexOf(member));
        case 3, 4, 5, 6, 7 -> member.catchUp();
        case 8 -> outageUntilMs = group.nowMs + random.nextInt(30_000);
        default -> {
          if (!late.isEmpty()) {
            var _ = group.store.serve(late.remove(random.nextInt(late.size())));
          }
        }
      }
    }

    private void runThread(ArchivingGroup.Member member, boolean ships) {
      List<Object> thread = List.of(member, ships);
      if (!busyThreads.add(thread)) {
        return;
      }
      try {
        if (ships) {
          member.archiver.ship();
        } else {
          member.archiver.maintain();
        }
      } catch (IOException | TidemarkException _) {
        // It tries again.
      }
      busyThreads.remove(thread);
    }

    private void change() {
      String name = "shop" + random.nextInt(2);
      if (group.catalog.collection(name).isEmpty()) {
        group.create(name);
      }
      switch (random.nextInt(14)) {
        case 0, 1, 2 -> group.seal(name);
        case 3, 4 -> group.compact(name);
        case 5 -> group.publish(name);
        case 6 -> group.commit(new CatalogRecord.Dropped(name));
        case 7, 8 -> group.append("tail");
        default -> group.commit(new CatalogRecord.EpochStarted(), new CatalogRecord.EpochStarted());
      }
    }

    /** All stop. They start on their own disks, on old ones, or on a restore to a random moment. */
    private void restart() throws IOException {
      ArchivedState latest = check();
      switch (random.nextInt(3)) {
        case 0 -> group.startOn(new Catalog(group.catalog.image()));
        case 1 -> {
          CatalogImage old = group.log.get(random.nextInt(group.log.size())).image();
          if (!group.files.containsAll(ArchivingGroup.filesOf(old))
              || old.collections().isEmpty()) {
            return;
          }
          if (old.position() < latest.image().position()) {
            beforeBreaks.add(latest.timeMs());
          }
          wentBackMs = group.nowMs;
          group.startOn(new Catalog(old));
        }
        default -> {
          CatalogImage chosen = anyKeptState().orElse(latest).image();
          beforeBreaks.add(latest.timeMs());
          wentBackMs = group.nowMs;
          group.cluster++;
          group.startOn(InPlaceRestore.into(CatalogImage.EMPTY, chosen, Restore.base(group.nowMs)));
        }
      }
      // What was sent before may still arrive, but nothing is promised of the state that it adds.
      late.removeIf(request -> request instanceof ArchiveRequest.Put put && put.follows() != null);
      startedMs = group.nowMs;
      latestPosition = 0;
    }

    private ArchivedState check() throws IOException {
      for (ArchivingGroup.State state : group.log) {
        record.put(state.timeMs(), state.image());
        if (!state.batch().records().stream().allMatch(Run::changesNoRows)) {
          changeTimes.add(state.timeMs());
        }
      }
      var _ = anyKeptState();
      for (long atMs : beforeBreaks) {
        var _ = checked(reader.read(ArchiveReader.Wanted.at(atMs)), atMs);
      }
      ArchivedState latest = reader.read(ArchiveReader.Wanted.LATEST);
      if (latest.timeMs() >= startedMs) {
        assertThat(latest.image().position()).isGreaterThanOrEqualTo(latestPosition);
        latestPosition = latest.image().position();
      }
      return checked(latest, latest.timeMs());
    }

    /** The archive may lack the last changes before a stop or in an outage, and then says so. */
    private Optional<ArchivedState> anyKeptState() throws IOException {
      long atMs = group.nowMs - random.nextLong(historyMs + 1);
      if (atMs < record.firstKey() + 2_000 || isBeforeAFirstSnapshot(atMs)) {
        return Optional.empty();
      }
      ArchivedState state = readUpToAGap(atMs);
      boolean isExact =
          state.notes().isEmpty()
              && state.timeMs() >= startedMs
              && atMs < group.nowMs - group.leader().unarchived.lagMs();
      if (isExact) {
        assertThat(
                group.log.stream()
                    .filter(each -> each.timeMs() > state.timeMs() && each.timeMs() <= atMs)
                    .flatMap(each -> each.batch().records().stream()))
            .allMatch(CatalogRecord.EpochStarted.class::isInstance);
      }
      return Optional.of(checked(state, state.timeMs()));
    }

    private static boolean changesNoRows(CatalogRecord record) {
      return record instanceof CatalogRecord.EpochStarted
          || record instanceof CatalogRecord.TermStarted
          || record instanceof CatalogRecord.NumbersSkipped;
    }

    /**
     * A refusal passes only if the run has left a gap at that time, and is then required. A gap at
     * the end of an earlier history gets only a note.
     */
    private ArchivedState readUpToAGap(long atMs) throws IOException {
      try {
        ArchivedState state = reader.read(ArchiveReader.Wanted.at(atMs));
        if (state.isConfirmed() && state.timeMs() > wentBackMs) {
          assertThat(changeTimes.subSet(state.timeMs(), false, atMs, true))
              .as("changes that it lacks, and was not refused for")
              .isEmpty();
        }
        return state;
      } catch (DamagedArchiveException e) {
        assertThat(e).hasMessageContaining("it has no record of changes between");
        ArchivedState before = reader.read(new ArchiveReader.Wanted(atMs, 0, true));
        Map.Entry<Long, CatalogImage> next = record.higherEntry(before.timeMs());
        assertThat(next).as("an entry that the archive lacks").isNotNull();
        boolean isSkip =
            next.getValue().provenance().restarts().stream()
                .anyMatch(restart -> restart.position() == before.image().position());
        assertThat(isSkip && next.getKey() > atMs)
            .as("all that followed is a later skip, which the next snapshot shows")
            .isFalse();
        return before;
      }
    }

    private boolean isBeforeAFirstSnapshot(long atMs) {
      Map.Entry<Long, Long> history = group.store.firstSnapshots.floorEntry(atMs);
      return history == null || atMs < history.getValue();
    }

    private ArchivedState checked(ArchivedState state, long atMs) {
      assertSame(state.image(), record.floorEntry(atMs).getValue());
      assertThat(ArchivingGroup.filesOf(state.image()))
          .as("files at %d", atMs)
          .allMatch(group.files::contains);
      return state;
    }

    private static void assertSame(CatalogImage restored, CatalogImage recorded) {
      assertThat(restored.position()).isEqualTo(recorded.position());
      assertThat(Format.encode(restored)).isEqualTo(Format.encode(recorded));
    }
  }
}
