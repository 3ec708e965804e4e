package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.backup.Backup;
import dev.tidemark.coordinator.backup.BackupLocation;
import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.SplitImage;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.WriteLog;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Large tails on their way into a backup, and from there or the archive into the log. */
class PagedRestoresTest {
  @TempDir Path dir;

  private final Random random = new Random(65);
  private final CatalogReplica member = new CatalogReplica(_ -> {});
  private Shop shop;

  @BeforeEach
  void open() throws IOException {
    shop = new Shop(ObjectStore.open(dir.resolve("store").toString()));
    shop.apply(new CatalogRecord.LevelRaised(FeatureLevels.THIRD));
    shop.create("a");
    shop.create("b");
    append("a", 60);
    append("b", 40);
  }

  private void append(String name, int count) {
    for (int at = 0; at < count; at++) {
      var line = new byte[100_000];
      random.nextBytes(line);
      shop.apply(
          new CatalogRecord.Appended(
              name,
              List.of(new ShardLines(0, line, 1, 0, 0, 0)),
              0,
              new CatalogRecord.Write(random.nextLong(), 1, null),
              Map.of()));
    }
  }

  private static Map<String, WriteLog> logsOf(CatalogImage image) {
    return SplitImage.of(image).logs();
  }

  private void assertHasTheShopsLines(CatalogImage image) {
    assertThat(logsOf(image).keySet()).isNotEmpty();
    assertThat(logsOf(image).equals(logsOf(shop.image()))).isTrue();
  }

  private List<Path> backUp() throws IOException {
    var to = BackupLocation.of(dir.resolve("backup"));
    Backup.take(shop, shop.store, to, 1, _ -> {});
    assertHasTheShopsLines(to.manifest().catalog());
    assertThat(Files.size(dir.resolve("backup/manifest"))).isLessThan(50_000);
    try (Stream<Path> files = Files.list(dir.resolve("backup/objects/0"))) {
      return files.toList();
    }
  }

  @Test
  void aBackupAddsOnlyNewLinesAndKeepsNoOthers() throws IOException {
    List<Path> first = backUp();
    append("a", 10);
    assertThat(backUp()).containsAll(first).hasSize(first.size() + 1);

    shop.apply(new CatalogRecord.Dropped("a"));
    assertThat(backUp().stream().mapToLong(it -> it.toFile().length()).sum()).isLessThan(8_100_000);
  }

  @Test
  void aBadPageFileIsNamedByARestoreAndReplacedByTheNextBackup() throws IOException {
    List<Path> files = backUp();
    Files.write(files.getFirst(), new byte[(int) Files.size(files.getFirst())]);
    assertThatThrownBy(BackupLocation.of(dir.resolve("backup"))::manifest)
        .hasMessageContainingAll(
            files.getFirst().getFileName().toString(), "the backup is damaged");

    Files.delete(files.getLast());
    assertThat(backUp()).doesNotContainAnyElementsOf(files);
  }

  /** The entries by which a member with an empty catalog takes the shop's. */
  private List<byte[]> catchingUp() {
    var entries = new ArrayList<byte[]>();
    SplitImage split = SplitImage.of(shop.image());
    Map<String, Integer> lines = StagedLines.send(split.logs(), entries::add);
    entries.add(CatalogReplica.catchingUp(member.position(), split.rest(), 1_000, lines));
    assertThat(entries).hasSize(4).allMatch(entry -> entry.length < 5 << 20);
    return entries;
  }

  @Test
  void stagedLinesOutlastASnapshot() throws IOException {
    CatalogReplica last = member;
    for (byte[] entry : catchingUp()) {
      assertThat(last.apply(entry)).isTrue();
      var next = new CatalogReplica(_ -> {});
      CatalogReplicaTest.copyBySnapshot(last, next);
      last = next;
    }
    assertHasTheShopsLines(last.image());
    assertThat(last.capture().get().logs().keySet()).containsOnly("a", "b");
  }

  @Test
  void aCatalogIsNotTakenWithoutAllItsOwnLines() {
    List<byte[]> entries = catchingUp();
    for (int lost = 0; lost < entries.size() - 1; lost++) {
      for (int at = 0; at < entries.size(); at++) {
        var _ = at != lost && member.apply(entries.get(at));
      }
      assertThat(member.hasHadCollections()).isFalse();
    }
    append("a", 1);
    entries.subList(0, 3).forEach(member::apply);
    assertThat(member.apply(catchingUp().getLast())).isFalse();

    entries.subList(0, 2).forEach(member::apply);
    assertThat(catchingUp().stream().allMatch(member::apply)).isTrue();
    assertHasTheShopsLines(member.image());
  }

  @Test
  void theNextLeaderForgetsWhatWasStaged() {
    member.apply(catchingUp().getFirst());
    assertThat(member.capture().get().logs().keySet()).isNotEmpty();

    var term = new RecordBatch(0, List.of(new CatalogRecord.TermStarted()));
    member.apply(Format.encode(new LogEntry.Planned(term)));
    assertThat(member.capture().get().logs().keySet()).isEmpty();
  }
}
