package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.log.files.LocalPages;
import dev.tidemark.coordinator.log.files.SnapshotFile;
import dev.tidemark.coordinator.pages.PageFile;
import dev.tidemark.model.FeatureLevels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Snapshots that name page files, through restarts, crashes, damage and transfers. */
class PagedSnapshotsTest {
  private static final String PADDING = "y".repeat(Parts.MAX_BYTES / 2);

  @TempDir Path dir;

  enum Harm {
    FLIPPED,
    SHORT,
    MISSING;

    void to(Path file) throws IOException {
      switch (this) {
        case FLIPPED -> {
          // Snapshots share files, so one may come twice, and a second flip would mend it.
          PageFile sound = LocalPages.named(file.getFileName().toString()).orElseThrow();
          if (sound.matches(Files.readAllBytes(file))) {
            Damage.flip(file, Files.size(file) / 2, 3);
          }
        }
        case SHORT -> Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 1_000));
        case MISSING -> Files.delete(file);
      }
    }
  }

  /** Returns once a member's snapshot has all the lines that were written so far. */
  private static void writeLinesIntoSnapshot(TestGroup group, String id, int count) {
    group.write(count, Ledger.LINES);
    long end = group.get(group.leader()).log.raftLog().getNextIndex();
    TestGroup.until(
        "a snapshot",
        () -> {
          group.write(5, " ".repeat(1_000));
          return group.get(id).log.snapshotIndex() >= end;
        });
  }

  private static Path snapshotOf(TestGroup group, String id) throws IOException {
    return group.files(id, "snapshot.").getFirst();
  }

  private static List<Path> pagesOf(Path snapshot) throws IOException {
    return SnapshotFile.pagesOf(Files.newInputStream(snapshot)).files().stream()
        .map(file -> snapshot.resolveSibling(file.name()))
        .toList();
  }

  private static void assertNoLineLost(TestGroup group) {
    group.assertNothingLost();
    group.ids().forEach(id -> assertThat(group.get(id).ledger.hasAllLines()).as(id).isTrue());
  }

  /** Release 0.6.0 reads this file first, and refuses a later format than its own. */
  private static void assertShutsOutTheLastRelease(TestGroup group, String id) throws IOException {
    assertThat(Format.of(Files.readAllBytes(group.disk(id).resolve("member"))))
        .isGreaterThan(Format.of(Format.atLevel(FeatureLevels.SECOND, new byte[1])));
  }

  @Test
  void filesAreKeptWhileSnapshotsNameThemAndNoLonger() throws IOException {
    try (var group = new TestGroup(dir, 1, 10).startAll()) {
      writeLinesIntoSnapshot(group, "c1", 60);
      group.stop("c1");
      List<Path> first = pagesOf(snapshotOf(group, "c1"));
      assertShutsOutTheLastRelease(group, "c1");

      writeLinesIntoSnapshot(group.startAll(), "c1", 5);
      group.stop("c1");
      assertThat(pagesOf(snapshotOf(group, "c1"))).containsAnyElementsOf(first);

      writeLinesIntoSnapshot(group.startAll(), "c1", 150);
      assertNoLineLost(group);
      group.stop("c1");
      assertThat(group.files("c1", "pages-"))
          .containsExactlyInAnyOrderElementsOf(pagesOf(snapshotOf(group, "c1")))
          .doesNotContainAnyElementsOf(first);
    }
  }

  /** It replays the steps from one directory to the next, and starts after each. */
  @Test
  void aCrashAtAnyStepOfASnapshotLosesNothing() throws IOException {
    try (var group = new TestGroup(dir, 1, 10).startAll()) {
      writeLinesIntoSnapshot(group, "c1", 20);
      group.stop("c1");
      Path earlier = snapshotOf(group, "c1");
      List<Path> earlierPages = pagesOf(earlier);
      Path kept = Files.createDirectory(dir.resolve("kept"));
      copyTo(kept, earlierPages);
      copyTo(kept, List.of(earlier));

      group.snapshotEvery = Integer.MAX_VALUE;
      group.startAll().write(90, Ledger.LINES);
      group.stop("c1");
      group.saveDisk("c1");
      List<String> confirmed = List.copyOf(group.confirmed);

      group.snapshotEvery = 10;
      writeLinesIntoSnapshot(group.startAll(), "c1", 0);
      group.stop("c1");
      Path later = snapshotOf(group, "c1");
      List<Path> laterPages = pagesOf(later);
      copyTo(kept, laterPages.stream().filter(it -> !earlierPages.contains(it)).toList());
      copyTo(kept, List.of(later));

      List<TestGroup.Harm> steps = steps(kept, earlier, later);
      for (int done = 0; done <= steps.size(); done++) {
        group.rollBack("c1");
        for (TestGroup.Harm step : steps.subList(0, done)) {
          step.to(group.disk("c1"));
        }
        group.confirmed.retainAll(confirmed);
        assertNoLineLost(group.startAll());
        assertThat(group.disk("c1").resolve("set-aside")).doesNotExist();
        group.stop("c1");
      }
    }
  }

  private static List<TestGroup.Harm> steps(Path kept, Path earlier, Path later)
      throws IOException {
    Path saved = kept.resolve(later.getFileName());
    var unused = new ArrayList<>(pagesOf(kept.resolve(earlier.getFileName())));
    List<Path> added = pagesOf(saved).stream().filter(it -> !unused.contains(it)).toList();
    unused.removeAll(pagesOf(saved));
    Collections.shuffle(unused, new Random(65));
    assertThat(added).isNotEmpty();
    assertThat(unused).isNotEmpty();

    var steps = new ArrayList<TestGroup.Harm>();
    steps.add(
        disk -> {
          Path drafts = Files.createDirectories(disk.resolve("pages.draft"));
          copyTo(drafts, added);
          Harm.SHORT.to(drafts.resolve(added.getLast().getFileName()));
          Files.write(disk.resolve("snapshot.draft"), new byte[9]);
        });
    steps.add(_ -> copyTo(later.getParent(), added.subList(0, 1)));
    steps.add(_ -> copyTo(later.getParent(), added));
    steps.add(_ -> Files.copy(saved, later));
    steps.add(_ -> Files.delete(earlier));
    steps.add(_ -> Files.delete(later.resolveSibling(unused.getFirst().getFileName())));
    steps.add(_ -> Damage.interruptSwap(later));
    // The next start has begun to put it back.
    steps.add(_ -> copyTo(Files.createDirectory(later.getParent()), added.subList(0, 1)));
    return steps;
  }

  private static void copyTo(Path folder, List<Path> files) throws IOException {
    for (Path file : files) {
      Files.copy(file, folder.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aLoneMemberRefusesToStartWithoutAPageFile(Harm harm) throws IOException {
    try (var group = new TestGroup(dir, 1, 10).startAll()) {
      writeLinesIntoSnapshot(group, "c1", 5);
      group.writeUntilTrimmed("c1");
      group.stop("c1");
      harm.to(pagesOf(snapshotOf(group, "c1")).getFirst());

      assertThatThrownBy(() -> group.start("c1")).hasMessageContaining("is damaged");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aMemberWithABadPageFileGetsAllFromTheLeader(Harm harm) throws IOException {
    try (var group = new TestGroup(dir, 3, 10).startAll()) {
      String id = group.others(group.leader()).getFirst();
      writeLinesIntoSnapshot(group, id, 60);
      group.ids().forEach(group::writeUntilTrimmed); // Any of them may come to lead.
      group.stop(id);
      harm.to(pagesOf(snapshotOf(group, id)).getFirst());

      assertNoLineLost(group.startAll());
      assertThat(group.get(id).log.snapshotsInstalled()).isPositive();
      assertThat(group.get(id).log.warning().orElseThrow()).contains("set-aside");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRunningMemberWritesABadPageFileAgain(Harm harm) throws IOException {
    try (var group = new TestGroup(dir, 1, 10).startAll()) {
      writeLinesIntoSnapshot(group, "c1", 20);
      group.useSnapshot("c1", snapshot -> harm.to(largestOf(pagesOf(snapshot))));
      TestGroup.until(
          "it warns",
          () -> {
            group.write(5, " ".repeat(1_000));
            return group.get("c1").log.warning().filter(it -> it.contains("page")).isPresent();
          });

      group.stop("c1");
      assertThat(SnapshotFile.isSound(snapshotOf(group, "c1"))).isTrue();
      assertNoLineLost(group.startAll());
    }
  }

  private static Path largestOf(List<Path> pages) {
    return Collections.max(
        pages,
        Comparator.comparing(
            it -> LocalPages.named(it.getFileName().toString()).map(PageFile::length).orElse(0)));
  }

  @Test
  void aLeaderSendsNoBadPageFile() throws IOException {
    try (var group = new TestGroup(dir, 3, 10).startAll()) {
      String leader = group.leader();
      String away = group.others(leader).getFirst();
      group.onlyCandidate = leader;
      group.stop(away);
      group.writeUntilTrimmed(leader);
      group.write(20, Ledger.LINES);
      long end = group.get(leader).log.raftLog().getNextIndex();
      TestGroup.until(
          "a snapshot of all lines, whose files a later one keeps",
          () -> {
            group.write(1, PADDING);
            return group.get(leader).log.snapshotIndex() >= end;
          });
      group.useSnapshot(leader, snapshot -> Harm.FLIPPED.to(largestOf(pagesOf(snapshot))));

      assertNoLineLost(group.startAll());
      assertThat(group.get(away).log.snapshotsInstalled()).isPositive();
      assertThat(group.get(leader).log.warning().orElseThrow()).contains("could not be read");
      assertThat(group.get(away).log.warning()).isEmpty();
      assertShutsOutTheLastRelease(group, away);
    }
  }

  @Test
  void theLogStaysForAMemberThatLagsUntilItOutweighsThePages() throws IOException {
    try (var group = new TestGroup(dir, 3, 10).startAll()) {
      String leader = group.leader();
      String away = group.others(leader).getFirst();
      group.onlyCandidate = leader;
      writeLinesIntoSnapshot(group, leader, 90);
      group.assertNothingLost();
      group.stop(away);
      group.write(28, PADDING);

      assertNoLineLost(group.startAll());
      assertThat(group.get(away).log.snapshotsInstalled()).isZero();

      group.stop(away);
      long end = group.get(leader).log.raftLog().getNextIndex();
      TestGroup.until(
          "the log is trimmed all the same",
          () -> {
            group.write(2, PADDING);
            return group.get(leader).log.firstIndex() > end;
          });
    }
  }
}
