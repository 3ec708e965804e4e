package dev.tidemark.coordinator.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.model.ArchiveRequest;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive of a catalog whose tails are large enough for snapshots to share page files. */
class ArchivedPagesTest {
  private static final int LINE_BYTES = 700_000;

  private ArchivingGroup group = new ArchivingGroup(Duration.ZERO, 1 << 25);
  private final Random random = new Random(65);

  private void begin() throws IOException {
    group.commit(new CatalogRecord.LevelRaised(FeatureLevels.THIRD));
    group.create("idle");
    append("idle");
    group.create("busy");
    group.second();
  }

  private void append(String name) {
    var line = new byte[LINE_BYTES];
    random.nextBytes(line);
    group.append(name, line);
  }

  /** The busy collection's lines go, and others come, until the archive has one more snapshot. */
  private void churnUntilSnapshot() throws IOException {
    for (String last = snapshots().getLast(); last.equals(snapshots().getLast()); ) {
      group.commit(new CatalogRecord.Dropped("busy"));
      group.create("busy");
      append("busy");
      group.second();
    }
  }

  private List<String> snapshots() {
    return group.store.keys("histories/.*snapshot");
  }

  private List<String> pages() {
    return group.store.keys("\\.pages-");
  }

  private void assertRestores() throws IOException {
    var read = new ArchiveReader(group.store).read(ArchiveReader.Wanted.LATEST).image();
    assertThat(read.collections().equals(group.catalog.image().collections())).isTrue();
  }

  @Test
  void belowTheThirdLevelTheLinesStayInTheSnapshot() throws IOException {
    group.commit(new CatalogRecord.LevelRaised(FeatureLevels.SECOND));
    group.create("idle");
    append("idle");
    group.second();

    assertThat(pages()).isEmpty();
    assertRestores();
  }

  @Test
  void laterSnapshotsAndGenerationsNameOldFilesUntilTheirLinesGo() throws IOException {
    begin();
    String first = pages().getFirst();
    for (int restart = 0; restart < 6; restart++) {
      group.startOn(group.catalog);
      group.second();
      assertRestores();
    }
    assertThat(pages()).hasSize(2).contains(first);

    group.commit(new CatalogRecord.Dropped("idle"));
    for (int snapshot = 0; snapshot < 3; snapshot++) {
      churnUntilSnapshot();
      assertRestores();
    }
    assertThat(pages()).hasSize(2).doesNotContain(first);
    assertThat(group.store.keys("histories/[^.]*$")).hasSize(1);
  }

  @Test
  void theLogLeadsPastAnyOneDamagedPageFile() throws IOException {
    begin();
    for (int snapshot = 0; snapshot < 3; snapshot++) {
      churnUntilSnapshot();
    }
    for (String key : pages()) {
      Objects.requireNonNull(group.store.files.get(key))[30] ^= 1;
      assertRestores();
      Objects.requireNonNull(group.store.files.get(key))[30] ^= 1;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostOrDamagedFileIsWrittenAgain(boolean lost) throws IOException {
    begin();
    churnUntilSnapshot();
    pages().forEach(key -> group.store.files.compute(key, (_, _) -> lost ? null : new byte[9]));
    if (lost) {
      group.nowMs += 10_000;
      assertThat(attempt()).as("the audit finds it").isFalse();
      group.second();
    } else {
      churnUntilSnapshot();
    }
    assertRestores();
  }

  private boolean attempt() {
    try {
      group.second();
      return true;
    } catch (IOException | TidemarkException _) {
      return false;
    }
  }

  /** Requests fail, before or after they take effect, and leaders change between any two. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void everyListedSnapshotStaysWholeThroughFaults(int seed) throws IOException {
    random.setSeed(seed);
    group = new ArchivingGroup(Duration.ofSeconds(seed % 2 * 40L), 1 << 25);
    begin();
    group.network = this::carry;
    for (int step = 0; step < 60; step++) {
      switch (random.nextInt(8)) {
        case 0 -> {
          group.commit(new CatalogRecord.Dropped("busy"));
          group.create("busy");
        }
        case 1 -> group.startOn(group.catalog);
        default -> append("busy");
      }
      group.nowMs += random.nextInt(8_000);
      var _ = attempt();
      for (ArchivedSnapshot snapshot : ArchiveIndex.read(group.store).snapshots()) {
        assertThat(snapshot.head(group.store).pages()).isSubsetOf(pages());
      }
    }
    group.network = group.store::serve;
    group.second();
    append("busy");
    group.second();
    assertRestores();
  }

  private ArchiveRequest.Reply carry(ArchiveRequest request) throws IOException {
    int fate = random.nextInt(60);
    if (fate == 0) {
      group.elect(random.nextInt(3));
    }
    ArchiveRequest.Reply reply = fate == 1 ? null : group.store.serve(request);
    if (reply == null || fate == 2) {
      throw new IOException("timed out");
    }
    return reply;
  }
}
