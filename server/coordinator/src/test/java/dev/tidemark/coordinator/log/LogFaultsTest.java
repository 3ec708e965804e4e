package dev.tidemark.coordinator.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.log.TestGroup.Harm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Real groups of one, three and five, with frequent snapshots, meet each fault in a seeded order.
 * After each, all members have applied one history, which has every confirmed entry. The seed picks
 * the faults and not the timing. {@code -Dseeds=N} runs more.
 *
 * <p>A kill is a stop, after which the files are made as a kill at that step would leave them.
 */
@Tag("slow")
class LogFaultsTest {
  /** It outweighs any snapshot here, so one follows. */
  private static final String LARGE = "x".repeat(Parts.MAX_BYTES + 1);

  private static final Set<String> EVERYONE = Set.of("*");

  private enum Fault {
    KILLED_BETWEEN_WRITES,
    KILLED_IN_A_WRITE,
    KILLED_IN_A_SWAP,
    FLIPPED_BIT,
    MISSING_FILE,
    KILLED_AFTER_A_SWAP,
    DEPOSED_LEADER_RETURNS,
    LEADERS_SNAPSHOT_ROTS;

    boolean needsOthers() {
      return compareTo(KILLED_AFTER_A_SWAP) >= 0;
    }
  }

  @TempDir Path dir;
  private TestGroup group;
  private SplittableRandom random;

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("seeds", 3));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyMemberEndsWithEveryConfirmedEntry(long seed) throws IOException {
    random = new SplittableRandom(seed);
    int size = 1 + 2 * (int) (seed % 3);
    var faults = new ArrayList<>(List.of(Fault.values()));
    faults.removeIf(fault -> size == 1 && fault.needsOthers());
    Collections.shuffle(faults, random);
    try (var started = new TestGroup(dir, size, 5)) {
      group = started.startAll();
      var noise = new byte[8_000]; // Small entries alone then seldom outweigh the snapshot.
      random.nextBytes(noise);
      group.write(1, HexFormat.of().formatHex(noise));
      for (Fault fault : faults) {
        try {
          group.write(1 + random.nextInt(8), random.nextInt(4) == 0 ? LARGE : "");
          strike(fault);
          group.startAll().assertNothingLost();
        } catch (IOException | RuntimeException | AssertionError e) {
          throw new AssertionError("%d members, %s: %s".formatted(size, fault, e.getMessage()), e);
        }
      }
    }
  }

  private void strike(Fault fault) throws IOException {
    switch (fault) {
      case KILLED_BETWEEN_WRITES -> {
        group.write(1, LARGE);
        killSome(Damage::pad);
      }
      case KILLED_IN_A_WRITE -> killSome(Damage::tear);
      case KILLED_IN_A_SWAP -> {
        String id = any(group.ids());
        group.writeUntilTrimmed(id);
        group.stop(id);
        Damage.interruptSwap(snapshot(id));
      }
      case FLIPPED_BIT ->
          harmAFile(
              file -> Damage.flip(file, random.nextLong(Files.size(file)), random.nextInt(8)));
      case MISSING_FILE -> harmAFile(Files::delete);
      case KILLED_AFTER_A_SWAP -> killAfterASwap();
      case DEPOSED_LEADER_RETURNS -> deposeAndElectAgain();
      case LEADERS_SNAPSHOT_ROTS -> {
        String leader = leaveBehind(any(group.others(group.leader())));
        int fromEnd = 1 + random.nextInt(8);
        int bit = random.nextInt(8);
        group.useSnapshot(leader, file -> Damage.flip(file, Files.size(file) - fromEnd, bit));
      }
    }
  }

  private void killSome(Harm ofTheLastFile) throws IOException {
    var victims = new ArrayList<>(group.ids());
    Collections.shuffle(victims, random);
    for (String id : victims.subList(0, 1 + random.nextInt(victims.size()))) {
      group.stop(id);
      List<Path> files = Damage.logFiles(group, id);
      if (!files.isEmpty() && Damage.bounds(files.getLast()).size() > 1) {
        ofTheLastFile.to(files.getLast());
      }
    }
  }

  /** A lone member may refuse, and is then given its files back. */
  private void harmAFile(Harm harm) throws IOException {
    String id = any(group.ids());
    group.stop(id);
    group.saveDisk(id);
    var files = new ArrayList<>(Damage.logFiles(group, id));
    files.addAll(group.files(id, "snapshot."));
    files.addAll(group.files(id, "raft-meta"));
    files.removeIf(file -> file.toFile().length() == 0);
    harm.to(any(files));
    try {
      group.start(id);
    } catch (IOException refusal) {
      assertThat(group.ids()).as(refusal.getMessage()).hasSize(1);
      group.rollBack(id);
    }
  }

  /** The leader's snapshot is in place, and the old log has not been purged. */
  private void killAfterASwap() throws IOException {
    String id = any(group.others(group.leader()));
    String leader = leaveBehind(id);
    Path folder = group.files(id, "sm").getFirst();
    group.useSnapshot(
        leader,
        theirs -> Files.write(folder.resolve(theirs.getFileName()), Files.readAllBytes(theirs)));
  }

  /**
   * Stops a member until it needs a snapshot. Returns the leader, whose log goes on past its own.
   */
  private String leaveBehind(String id) throws IOException {
    long behind = group.get(id).log.status().logEnd().index();
    group.stop(id);
    TestGroup.until(
        "the others have trimmed their logs",
        () -> {
          group.write(1, LARGE);
          return group.others(id).stream()
              .allMatch(m -> group.get(m).log.firstIndex() > behind + 1);
        });
    group.awaitAbsent(id);
    String leader = group.leader();
    TestGroup.until(
        "its last snapshot is in place",
        () -> {
          group.write(1);
          ReplicatedLog log = group.get(leader).log;
          return !Files.exists(group.get(leader).directory.snapshotDraft())
              && log.status().logEnd().index() > log.snapshotIndex() + 10;
        });
    return leader;
  }

  /** It is sent a snapshot from the middle of its uncommitted entries, and then feeds a laggard. */
  private void deposeAndElectAgain() throws IOException {
    String old = group.leader();
    String laggard = any(group.others(old));
    group.stop(laggard);
    group.saveDisk(laggard);
    group.startAll().assertNothingLost();

    group.faults(old, EVERYONE, EVERYONE);
    for (int i = 10 + random.nextInt(10); i > 0; i--) {
      var _ = group.get(old).log.append(("never " + i).getBytes(UTF_8));
    }
    TestGroup.until("another leads", () -> !group.leader().equals(old));
    group.write(1, LARGE);
    group.write(20 + random.nextInt(10));
    group.faults(old, Set.of(), Set.of());
    group.startAll().assertNothingLost();

    String interim = group.leader();
    group.onlyCandidate = old;
    if (!interim.equals(old)) {
      group.stop(interim);
    }
    group.startAll().assertNothingLost();
    group.onlyCandidate = null;
    group.stop(laggard);
    group.rollBack(laggard);
  }

  private Path snapshot(String id) throws IOException {
    return group.files(id, "snapshot.").stream()
        .filter(file -> !file.toString().endsWith(".md5"))
        .findFirst()
        .orElseThrow();
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
