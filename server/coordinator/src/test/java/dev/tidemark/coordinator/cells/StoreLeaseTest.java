package dev.tidemark.coordinator.cells;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.FeatureLevels;
import dev.tidemark.store.LeaseNote;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Leases on a real store, whose requests and replies are delivered when the test says. */
class StoreLeaseTest {
  private static final long GROUP = 7;
  private static final StoreId MARK = new StoreId(GROUP, 1);

  @TempDir private Path root;
  private ObjectStore store;
  private final List<Runnable> onTheWay = new ArrayList<>();
  private long steadyMs;
  private long wallMs;
  private long lagMs;
  private boolean isDown;

  @BeforeEach
  void mark() throws IOException {
    store = ObjectStore.open(root.toString());
    store.mark(MARK);
  }

  @AfterEach
  void close() throws IOException {
    store.close();
  }

  private CompletableFuture<List<String>> exchange(long group, List<String> notes) {
    var reply = new CompletableFuture<List<String>>();
    onTheWay.add(
        () -> {
          try {
            if (isDown) {
              throw new IOException("the volume is gone");
            }
            List<String> found = store.tenancy().exchangeNotes(group, notes);
            onTheWay.add(() -> reply.complete(found));
          } catch (IOException e) {
            reply.completeExceptionally(e);
          }
        });
    return reply;
  }

  private StoreLease start(String member, int seconds, int level) {
    var note = new LeaseNote(member, Duration.ofSeconds(seconds));
    var lease =
        new StoreLease(this::exchange, note, List.of(() -> steadyMs, () -> wallMs), () -> lagMs);
    lease.learnLevel(level);
    return lease;
  }

  private StoreLease held(String member, int seconds) {
    StoreLease lease = start(member, seconds, FeatureLevels.THIRD);
    renew(lease);
    assertThat(lease.obstacle()).isEmpty();
    return lease;
  }

  private void renew(StoreLease lease) {
    var _ = lease.renew(GROUP);
    deliverAll();
  }

  private void deliverAll() {
    while (!onTheWay.isEmpty()) {
      onTheWay.removeFirst().run();
    }
  }

  private void pass(long ms) {
    steadyMs += ms;
    wallMs += ms;
  }

  @Test
  void itOutlastsAShortOutageAndThenNamesItsCause() {
    StoreLease lease = held("c1", 30);
    isDown = true;
    pass(29_000);
    renew(lease);
    lease.tick(true);
    assertThat(lease.obstacle()).isEmpty();

    pass(1_000);
    assertThat(lease.obstacle()).get().asString().contains("no lease", "--store-lease is 30 s");
    pass(lease.periodMs());
    assertThat(lease.warning()).isEqualTo(lease.obstacle());

    isDown = false;
    renew(lease);
    assertThat(lease.obstacle()).isEmpty();
  }

  @Test
  void itCountsFromTheQuestion() {
    StoreLease lease = held("c1", 30);
    var _ = lease.renew(GROUP);
    pass(30_000);
    deliverAll();

    assertThat(lease.obstacle()).isPresent();
  }

  @Test
  void eitherClockEndsIt() {
    StoreLease lease = held("c1", 30);
    wallMs += 30_000; // The machine was suspended.
    assertThat(lease.obstacle()).isPresent();

    renew(lease);
    steadyMs += 30_000;
    wallMs -= 3_600_000;
    assertThat(lease.obstacle()).isPresent();
  }

  @Test
  void aPlaceWithoutTheMarkGivesNone() throws IOException {
    StoreLease lease = held("c1", 30);
    Files.delete(root.resolve(MARK.key()));
    pass(30_000);
    renew(lease);

    assertThat(lease.obstacle()).get().asString().contains("no mark");
  }

  @Test
  void itIsSuspendedWhileTheArchiveLagsByItsLengthButNotForWhatAStartReplays() {
    StoreLease lease = held("c1", 30);
    lagMs = 3_600_000;
    lease.tick(true);
    assertThat(lease.obstacle()).isEmpty();

    pass(30_000);
    renew(lease);
    lease.tick(true);
    assertThat(lease.obstacle()).get().asString().contains("unable to archive");
    lagMs = 29_000;
    lease.tick(true);
    assertThat(lease.obstacle()).isEmpty();
  }

  @Test
  void nothingIsRecordedBeforeLevelThreeAndFromThenOnlyARecordedLeaseCounts() throws IOException {
    StoreLease lease = start("c1", 600, FeatureLevels.SECOND);
    renew(lease);
    assertThat(lease.obstacle()).isEmpty();
    assertThat(lease.recordedLeftMs()).isZero();
    assertThat(store.tenancy().lease(GROUP)).isEmpty();

    lease.learnLevel(FeatureLevels.THIRD);
    assertThat(lease.obstacle()).isPresent();
    renew(lease);
    assertThat(lease.obstacle()).isEmpty();
    assertThat(store.tenancy().lease(GROUP)).contains(Duration.ofMinutes(10));
  }

  @Test
  void aMemberThatStartsInAnOutageBorrowsWhatIsLeft() {
    StoreLease lender = held("c1", 30);
    pass(10_000);
    StoreLease borrower = start("c2", 600, FeatureLevels.THIRD);
    borrower.borrow(() -> completedFuture(lender.recordedLeftMs()));

    pass(19_000);
    assertThat(borrower.obstacle()).isEmpty();
    pass(1_000);
    assertThat(borrower.obstacle()).isPresent();
  }

  @Test
  void aShortenedLeaseLeavesTheRecordOnceItHasRunOutAndAnotherMembersStays() throws IOException {
    var _ = held("c1", 600);
    var _ = held("c2", 60);
    StoreLease restarted = held("c1", 30);
    renew(restarted);
    pass(599_000);
    renew(restarted);
    assertThat(store.tenancy().lease(GROUP)).contains(Duration.ofMinutes(10));

    pass(1_000);
    renew(restarted);
    assertThat(store.tenancy().lease(GROUP)).contains(Duration.ofMinutes(1));
  }

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  /** Members restart with other lengths and borrow, and messages are late or out of order. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noMemberHasALeaseOnceARestoreHasWaited(int seed) throws IOException {
    var random = new Random(31L * seed + 1);
    StoreLease[] members = {held("c0", 3), held("c1", 5), held("c2", 8)};
    int evictAt = random.nextInt(150);
    int readAt = evictAt + random.nextInt(10);
    long overAtMs = Long.MAX_VALUE;
    for (int step = 0; step < 300; step++) {
      if (step == evictAt) {
        store.tenancy().evict(GROUP);
      }
      if (step == readAt) {
        overAtMs = wallMs + store.tenancy().lease(GROUP).orElseThrow().toMillis();
      }
      int one = random.nextInt(3);
      StoreLease other = members[random.nextInt(3)];
      switch (random.nextInt(12)) {
        case 0 -> members[one] = start("c" + one, 3 + random.nextInt(20), FeatureLevels.THIRD);
        case 1, 2 -> {
          var _ = members[one].renew(GROUP);
        }
        case 3 -> members[one].borrow(() -> late(other.recordedLeftMs()));
        case 4 -> pass(random.nextInt(4_000));
        case 5 -> wallMs += random.nextInt(4_000);
        default -> {
          if (!onTheWay.isEmpty()) {
            onTheWay.remove(random.nextInt(onTheWay.size())).run();
          }
        }
      }
      if (wallMs >= overAtMs) {
        assertThat(members).extracting(StoreLease::obstacle).allMatch(Optional::isPresent);
      }
    }
    assertThat(wallMs).as("the end of the run").isGreaterThan(overAtMs);
  }

  private CompletableFuture<Long> late(long leftMs) {
    var reply = new CompletableFuture<Long>();
    onTheWay.add(() -> reply.complete(leftMs));
    return reply;
  }
}
