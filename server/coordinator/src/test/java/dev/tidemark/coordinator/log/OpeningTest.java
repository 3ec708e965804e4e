package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidemark.coordinator.disk.DataDirectory;
import dev.tidemark.coordinator.group.LogEnd;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.Roster;
import dev.tidemark.coordinator.log.files.Opening;
import dev.tidemark.coordinator.log.files.RatisFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.function.CheckedRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member starts on what a kill, a power cut or a bad disk has left. */
class OpeningTest {
  private static final String PADDING = "x".repeat(200);

  @TempDir Path dir;

  @Test
  void aLoneMemberStartsAfterAKillThatFollowsALargeEntry() throws IOException {
    try (var group = new TestGroup(dir, 1, 1_000).startAll()) {
      group.write(1, "x".repeat(Parts.MAX_BYTES + 1));
      group.stopAll();
      Damage.pad(Damage.logFiles(group, "c1").getLast());
      group.startAll().assertNothingLost();
      assertThat(group.get("c1").log.status().forcedAtMs()).isZero();
      assertThat(group.get("c1").log.warning()).isEmpty();
    }
  }

  @ParameterizedTest(name = "of 0.4.0: {0}")
  @ValueSource(booleans = {false, true})
  void aLoneMemberCutsATornEntryAndGoesOnInTheSameHistory(boolean old) throws IOException {
    try (var group = stopped(1, old)) {
      Damage.tear(Damage.logFiles(group, "c1").getLast());
      group.startAll().assertNothingLost();
      assertThat(group.get("c1").log.status().forcedAtMs()).as("a break").isZero();
      assertThat(group.get("c1").log.warning()).isEmpty();
    }
  }

  /** There is no mark to say that the entry was applied, but it does not look cut short either. */
  @ParameterizedTest
  @CsvSource({"1, 6", "1, 7", "0, 7", "100, 0"})
  void aLoneMemberThatCutsAnEntryInDoubtUsesNoNumberTwice(int offset, int bit) throws IOException {
    try (var group = stopped(1, false)) {
      group.startAll().write(1, PADDING);
      group.stopAll();
      Damage.asOfRelease4(group, "c1");
      Path file = Damage.logFiles(group, "c1").getLast();
      Damage.flip(file, Damage.bounds(file).reversed().get(1) + offset, bit);
      group.confirmed.removeLast();
      group.startAll().assertNothingLost();
      assertThat(group.get("c1").log.status().forcedAtMs()).isPositive();
      assertThat(group.get("c1").log.warning().orElseThrow()).contains("set-aside");
    }
  }

  /** Of entries that were written together, a power cut can keep the later and lose the earlier. */
  @Test
  void aLoneMemberStartsWithAHoleInWhatItNeverSynced() throws IOException {
    try (var group = stopped(1, false)) {
      Path mark = group.disk("c1").resolve("applied");
      group.startAll().write(1);
      byte[] before = Files.exists(mark) ? Files.readAllBytes(mark) : new byte[0];
      group.write(2, PADDING);
      group.stopAll();
      group.confirmed.removeLast();
      group.confirmed.removeLast();
      Files.write(mark, before);
      Path file = Damage.logFiles(group, "c1").getLast();
      List<Integer> bounds = Damage.bounds(file);
      byte[] bytes = Files.readAllBytes(file);
      Arrays.fill(bytes, bounds.get(bounds.size() - 3), bounds.get(bounds.size() - 2), (byte) 0);
      Files.write(file, bytes);
      group.startAll().assertNothingLost();
    }
  }

  enum Loss {
    LENGTH_OF_AN_ENTRY,
    MIDDLE_OF_AN_ENTRY,
    LAST_ENTRY,
    END_OF_THE_FILE,
    LOG_FILES,
    WHOLE_FOLDER;

    void strike(TestGroup group, String id) throws IOException {
      Path file = Damage.logFiles(group, id).getLast();
      List<Integer> bounds = Damage.bounds(file);
      int entry = bounds.get(Math.max(0, bounds.size() - 4));
      switch (this) {
        case LENGTH_OF_AN_ENTRY -> Damage.flip(file, entry + 1, 6);
        case MIDDLE_OF_AN_ENTRY -> Damage.flipIn(group, id, PADDING);
        case LAST_ENTRY -> Damage.flip(file, bounds.getLast() - 10, 0);
        case END_OF_THE_FILE -> Files.write(file, Arrays.copyOf(Files.readAllBytes(file), entry));
        case LOG_FILES -> Files.delete(file);
        case WHOLE_FOLDER -> FileUtils.deleteFully(group.disk(id).resolve("raft"));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aLoneMemberThatLostAnEntryStartsOnlyOnceAnOperatorAcceptsThat(Loss loss) throws IOException {
    try (var group = stopped(1, false)) {
      loss.strike(group, "c1");
      assertRefusesAndChangesNothing(group);

      Path consent = Files.createFile(group.disk("c1").resolve("accept-loss"));
      group.confirmed.clear();
      group.startAll().assertNothingLost();
      assertThat(group.get("c1").log.status().forcedAtMs()).isPositive();
      assertThat(consent).doesNotExist();
      group.stopAll();
      group.startAll().assertNothingLost();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LENGTH_OF_AN_ENTRY", "MIDDLE_OF_AN_ENTRY", "LOG_FILES", "WHOLE_FOLDER"})
  void aLossShowsInADirectoryOfRelease4Too(Loss loss) throws IOException {
    try (var group = stopped(1, true)) {
      loss.strike(group, "c1");
      assertRefusesAndChangesNothing(group);
    }
  }

  @Test
  void aLoneMemberWithoutItsRosterBecomesAnotherClusterOnlyIfToldTo() throws IOException {
    try (var group = stopped(1, false)) {
      Files.delete(group.disk("c1").resolve("roster"));
      assertRefusesAndChangesNothing(group);

      Files.createFile(group.disk("c1").resolve("accept-loss"));
      group.startAll().assertNothingLost();
      group.stopAll();
      group.startAll().assertNothingLost();
    }
  }

  /** Otherwise a kill before its founding would look like that loss. */
  @Test
  void aNewLoneMemberHasARosterBeforeItHasALog() throws IOException {
    try (var directory = new DataDirectory(dir, "c1", List.of("c1"))) {
      var roster = new Roster(directory.roster(), "c1", List.of(new Member("c1", "localhost:1")));
      var _ = Opening.open(directory, new RatisFolder(directory.log().resolve("group")), roster);
      assertThat(directory.roster()).exists();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"MIDDLE_OF_AN_ENTRY", "WHOLE_FOLDER"})
  void aGroupWhoseEveryCopyOfAnEntryIsLostWaitsForAnOperator(Loss loss) throws IOException {
    try (var group = stopped(3, false)) {
      for (String id : group.ids()) {
        loss.strike(group, id);
        group.start(id);
      }
      group.assertNobodyLeads();
      TestGroup.until("it says why", () -> group.condition("c1").contains("--force"));
      for (Member member : group.members.values()) {
        var _ = group.replace(member, true);
      }
      group.confirmed.clear();
      group.startAll().assertNothingLost();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, flipped", "3, flipped", "3, short"})
  void whatTheSnapshotCoversDoesNotMatter(int size, String how) throws IOException {
    try (var group = new TestGroup(dir, size, 10).startAll()) {
      group.writeUntilSnapshot("c1");
      group.assertNothingLost();
      group.stop("c1");
      Path file = Damage.logFiles(group, "c1").getLast();
      int second = Damage.bounds(file).get(1);
      if (how.equals("short")) {
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), second));
      } else {
        Damage.flip(file, Math.min(second + 5, Files.size(file) - 1), 0);
      }
      group.startAll().assertNothingLost();
    }
  }

  /** Release 0.4.0 installed a snapshot over a deposed leader's entries, and left them there. */
  @Test
  void entriesThatASnapshotOverruledAreDropped() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      var play = new Puppets(group);
      String id = play.follower.member.id();
      play.append(play.first, play.start.term(), play.start, -1, "a", "b", "c", "d").join();
      group.stop(id);
      LogEnd at = play.at(1, 2);
      Files.write(
          group.files(id, "sm").getFirst().resolve("snapshot." + at.term() + "_" + at.index()),
          Puppets.snapshotOf(List.of("theirs")));
      Damage.asOfRelease4(group, id);
      group.start(id);
      assertThat(group.get(id).log.raftLog().getLastEntryTermIndex()).isNull();
      assertThat(group.get(id).log.status().logEnd()).isEqualTo(at);
      assertThat(group.get(id).log.status().blank()).isFalse();
    }
  }

  @Test
  void aKillInTheSwapOfSnapshotsLosesNothing() throws IOException {
    try (var group = new TestGroup(dir, 3, 5).startAll()) {
      group.writeUntilTrimmed("c1");
      group.stopAll();
      Damage.interruptSwap(group.files("c1", "snapshot.").getFirst());
      group.startAll().assertNothingLost();
      assertThat(group.files("c1", "sm.tmp")).isEmpty();
    }
  }

  @Test
  void aDamagedSnapshotIsDoneWithoutIfTheLogHasItsEntries() throws IOException {
    try (var group = new TestGroup(dir, 1, 5).startAll()) {
      group.writeUntilSnapshot("c1");
      group.stopAll();
      Path snapshot = group.files("c1", "snapshot.").getFirst();
      Damage.flip(snapshot, Files.size(snapshot) - 6, 0);
      group.startAll().assertNothingLost();
      assertThat(group.get("c1").log.warning()).isPresent();
    }
  }

  @Test
  void aDamagedSnapshotIsRefusedIfTheLogLacksItsEntries() throws IOException {
    try (var group = new TestGroup(dir, 1, 5).startAll()) {
      group.writeUntilTrimmed("c1");
      group.stopAll();
      Path snapshot = group.files("c1", "snapshot.").getFirst();
      Damage.flip(snapshot, Files.size(snapshot) - 6, 0);
      assertRefusesAndChangesNothing(group);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "term=0\nvotedFor=\n", "term=\\u"})
  void theTermIsNeverBelowThatOfAnEntry(String content) throws IOException {
    try (var group = stopped(1, false)) {
      group.startAll().write(1);
      group.stopAll();
      for (Path file : group.files("c1", "raft-meta")) {
        Files.writeString(file, content);
      }
      group.startAll().assertNothingLost();
    }
  }

  /**
   * After a kill, entries can be in the page cache alone. Ratis takes all that it reads as synced.
   */
  @Test
  void entriesAndNewNamesAreSyncedBeforeAnyIsConfirmed() throws IOException {
    try (var group = stopped(1, false)) {
      List<String> atStart = syncedDuring(() -> group.start("c1"));
      Path old = Damage.logFiles(group, "c1").getFirst();
      assertThat(atStart).contains(old.toString());
      group.write(1);
      assertThat(syncedDuring(() -> group.write(1, "x".repeat(5 * Parts.MAX_BYTES))))
          .contains(old.getParent().toString());
    }
  }

  private List<String> syncedDuring(CheckedRunnable<IOException> work) throws IOException {
    String sync = "jdk.FileForce";
    Path dump = dir.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable(sync).withoutThreshold();
      recording.start();
      work.run();
      recording.dump(dump);
    }
    return RecordingFile.readAllEvents(dump).stream()
        .filter(event -> event.getEventType().getName().equals(sync))
        .map(event -> event.getString("path"))
        .toList();
  }

  private TestGroup stopped(int size, boolean ofRelease4) throws IOException {
    var group = new TestGroup(dir, size, 1_000).startAll();
    group.write(5, PADDING);
    group.assertNothingLost();
    group.stopAll();
    if (ofRelease4) {
      Damage.asOfRelease4(group, "c1");
    }
    return group;
  }

  private static void assertRefusesAndChangesNothing(TestGroup group) throws IOException {
    Map<Path, Long> before = sizes(group.disk("c1"));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatIOException()
          .isThrownBy(() -> group.start("c1"))
          .withMessageContainingAll("is damaged", "backup", "accept-loss");
    }
    assertThat(sizes(group.disk("c1"))).isEqualTo(before);
  }

  private static Map<Path, Long> sizes(Path directory) throws IOException {
    var sizes = new TreeMap<Path, Long>();
    try (Stream<Path> paths = Files.walk(directory)) {
      paths.filter(Files::isRegularFile).forEach(file -> sizes.put(file, file.toFile().length()));
    }
    return sizes;
  }
}
