package dev.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store that refuses deletes, as a bucket's policy may, so that outdated notes pile up. */
class TenancyTest {
  private static final long CLUSTER = 7;

  @TempDir private Path root;
  private Tenancy tenancy;

  private record WithoutDeletes(Backend backend) implements Backend {
    @Override
    public void put(String key, Payload payload) throws IOException {
      backend.put(key, payload);
    }

    @Override
    public Multipart multipart() {
      return backend.multipart();
    }

    @Override
    public Optional<InputStream> open(String key, long offset, long length) throws IOException {
      return backend.open(key, offset, length);
    }

    @Override
    public void delete(List<String> keys) throws IOException {
      throw new IOException("access denied");
    }

    @Override
    public List<String> list(String folder, String after, int limit) throws IOException {
      return backend.list(folder, after, limit);
    }

    @Override
    public void close() throws IOException {
      backend.close();
    }
  }

  @BeforeEach
  void open() throws IOException {
    var backend = new WithoutDeletes(new DirectoryBackend(root));
    tenancy = new Tenancy(backend, new ConfinedBackend(backend, backend, true));
  }

  private void pileUp(String folder) throws IOException {
    Path path = Files.createDirectories(root.resolve(folder));
    for (int note = 0; note < Backend.PAGE + 10; note++) {
      Files.createFile(path.resolve(CLUSTER + ".1" + note));
    }
  }

  @Test
  void aStampThatCannotBeRemovedFailsNothing() throws IOException {
    tenancy.addStamp(CLUSTER, 1);
    tenancy.addStamp(CLUSTER, 2);

    tenancy.removeStamps(CLUSTER, List.of(1L));

    assertThat(tenancy.stamps(CLUSTER)).containsExactly(1L, 2L);
  }

  @Test
  void aStampIsFoundBehindMoreThanAPageOfOthers() throws IOException {
    pileUp("stamps");
    tenancy.addStamp(CLUSTER, 0xabc);

    assertThat(tenancy.stamps(CLUSTER)).contains(0xabcL);
  }

  @Test
  void soIsAnEviction() throws IOException {
    pileUp("groups");
    tenancy.evict(CLUSTER);

    assertThat(tenancy.exchangeNotes(CLUSTER, List.of())).containsExactly(Tenancy.EVICTED);
  }

  @Test
  void soAreAClustersOwnMarkAndAnothers() throws IOException {
    pileUp("stores");
    var own = new StoreId(CLUSTER, 0xabc);
    var other = new StoreId(CLUSTER + 1, 1);
    try (ObjectStore store = ObjectStore.open(root.toString())) {
      store.mark(own);
      store.mark(other);

      assertThat(store.hasMark(own)).as("its own mark").isTrue();
      assertThat(store.otherMarks(CLUSTER)).containsExactly(other.key());
    }
  }

  @Test
  void aListingLeavesTheMarksNameButOnlyTheMarkItselfCounts() throws IOException {
    Path mark = Files.createDirectories(root.resolve("stores")).resolve("7.abc");
    List<String> look = List.of(Tenancy.FIND_ONLY);
    Files.createFile(mark);
    assertThat(tenancy.exchangeNotes(CLUSTER, look)).containsExactly(Tenancy.MARKED);
    assertThat(root.resolve("groups/7-mark")).hasContent("stores/7.abc");

    Files.delete(mark);
    assertThat(tenancy.exchangeNotes(CLUSTER, look)).isEmpty();
    Files.createFile(mark.resolveSibling("7.0"));
    assertThat(tenancy.exchangeNotes(CLUSTER, look)).containsExactly(Tenancy.MARKED);
  }

  @Test
  void notesAreAddedUpToTheFirstThatIsRefused() throws IOException {
    Files.createFile(Files.createDirectories(root.resolve("stores")).resolve("7.abc"));
    Files.createDirectories(root.resolve("groups/7.b/in-the-way"));

    assertThat(tenancy.exchangeNotes(CLUSTER, List.of("a", "b", "c", Tenancy.ADD_ONLY)))
        .containsExactly("a", Tenancy.MARKED);
    assertThat(root.resolve("groups/7.c")).doesNotExist();
  }

  @Test
  void aGroupsLeaseIsTheLongestThatAMemberHasRecorded() throws IOException {
    Files.createFile(Files.createDirectories(root.resolve("stores")).resolve("7.abc"));
    assertThat(tenancy.lease(CLUSTER)).isEmpty();

    tenancy.exchangeNotes(
        CLUSTER,
        List.of(
            new LeaseNote("c1", Duration.ofSeconds(90)).text(),
            new LeaseNote("c 2", Duration.ofSeconds(100)).text(),
            new LeaseNote("c3", LeaseNote.DEFAULT).text(),
            Tenancy.ADD_ONLY));
    tenancy.evict(CLUSTER);

    assertThat(tenancy.lease(CLUSTER)).contains(Duration.ofSeconds(100));
    assertThat(tenancy.lease(CLUSTER + 1)).isEmpty();
  }

  @Test
  void soIsAClaim() throws IOException {
    pileUp("clusters");
    try (ObjectStore store = ObjectStore.open(root.toString())) {
      store.claim(0xabc);

      assertThat(store.isTakenOver(0xabc)).as("taken over").isFalse();
      assertThat(store.otherClaims(CLUSTER)).contains(ObjectStore.claimKey(0xabc));
    }
  }
}
