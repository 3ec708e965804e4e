package dev.tidemark.store.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidemark.model.StoredObject;
import dev.tidemark.store.Checksums;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Payload;
import dev.tidemark.store.Source;
import dev.tidemark.store.StoreConditions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ObjectCacheTest {
  private static final String FILE = "1/1-a";
  private static final byte[] BYTES = new byte[9 << 20];

  static {
    new SplittableRandom(1).nextBytes(BYTES);
  }

  private static final StoredObject A = range(0, 100);
  private static final StoredObject B = range(100, 100);
  private static final StoredObject LARGE = range(0, BYTES.length);

  @TempDir Path dir;
  @AutoClose private ObjectStore store;
  private ObjectCache cache;
  private volatile long nowMs;
  private volatile long diskBytes = 1L << 40;
  private final AtomicLong askedOfPeers = new AtomicLong();

  private static StoredObject range(int offset, int length) {
    return new StoredObject(
        FILE, offset, length, StoredObject.checksum(ByteBuffer.wrap(BYTES, offset, length)));
  }

  @BeforeEach
  void open(@TempDir Path storeDir) throws IOException {
    store = ObjectStore.open(storeDir.toString());
    store.put(FILE, Payload.of(BYTES));
    restart();
  }

  private void restart() throws IOException {
    cache = new ObjectCache(dir, store, () -> nowMs, () -> diskBytes - usedBytes());
  }

  private long usedBytes() {
    return Stream.of(A, B).mapToLong(object -> cache.fileOf(object).toFile().length()).sum();
  }

  private Path use(StoredObject object, long keepMs) throws IOException {
    try (Hold hold = cache.hold(object)) {
      hold.keepFor(keepMs);
      return fetch(hold, object, Peers.NONE);
    }
  }

  private static Path fetch(Hold hold, StoredObject object, Peers peers) throws IOException {
    Path file = hold.fetch(peers, _ -> {});
    assertThat(Checksums.matches(object, file)).isTrue();
    return file;
  }

  private Peers peersWith(byte[]... copies) {
    var left = new ArrayDeque<>(List.of(copies));
    return () ->
        CompletableFuture.completedFuture(Optional.ofNullable(left.poll()).map(this::peer));
  }

  private Source peer(byte[] copy) {
    return (offset, length) -> {
      askedOfPeers.addAndGet(length);
      return new ByteArrayInputStream(copy, (int) offset, (int) length);
    };
  }

  @Test
  void aBadFileShowsToEachWhoWasGivenItAndInStatusForAWhile() throws IOException {
    try (Hold first = cache.hold(A);
        Hold second = cache.hold(A)) {
      Path file = fetch(first, A, Peers.NONE);
      assertThat(first.hasGoneBad()).isFalse();
      Files.write(file, new byte[100]);

      fetch(second, A, Peers.NONE);

      assertThat(first.hasGoneBad()).isTrue();
      assertThat(second.hasGoneBad()).isFalse();
    }
    assertThat(cache.damage()).get().asString().startsWith("1 of its files");
    nowMs = RecentDamage.SHOWN_MS;
    assertThat(cache.damage()).isEmpty();
  }

  @Test
  void itsFolderIsMadeAgain() throws IOException {
    Files.delete(dir);
    assertThat(use(A, 10)).exists();
  }

  @Test
  void anObjectGoesWithItsLastHoldOrWhenItsTimeIsUp() throws IOException {
    assertThat(use(A, 0)).doesNotExist();
    Path kept = use(B, 10);
    store.delete(List.of(FILE));
    nowMs = 9;
    use(B, 10);
    nowMs = 18;
    cache.evictExpired();
    assertThat(kept).exists();
    nowMs = 19;
    cache.evictExpired();
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void idleObjectsMakeRoomButHeldOnesNeverDo() throws IOException {
    diskBytes = 1_000;
    Path idle = use(A, 10);
    try (Hold hold = cache.hold(B)) {
      Path held = use(B, 10);
      cache.makeRoom(700);
      assertThat(idle).exists();
      cache.makeRoom(701);
      assertThat(idle).doesNotExist();

      nowMs = 100;
      cache.makeRoom(2_000);
      cache.evictLeftovers();
      assertThat(held).exists();
      assertThat(hold.check()).isTrue();
    }
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void leftoversAreUsedIfTheyAreWholeAndTheRestAreEvicted() throws IOException {
    use(A, 10);
    Files.write(use(B, 10), new byte[100]);
    Path unwanted = use(LARGE, 10);
    Path unfinished = Files.write(cache.newTemporary(), new byte[1]);
    restart();
    assertThat(unfinished).doesNotExist();

    Path mended = use(B, 10);
    store.delete(List.of(FILE));
    Path wanted = use(A, 10);
    cache.evictExpired();
    assertThat(unwanted).exists();
    cache.evictLeftovers();
    assertThat(unwanted).doesNotExist();
    assertThat(wanted).exists();
    assertThat(mended).exists();
  }

  @Test
  void leftoversGoEarlyOnlyForAnObjectThatTheDiskCannotTake() throws IOException {
    Path left = use(A, 10);
    restart();
    diskBytes = 200;
    use(B, 0);
    assertThat(left).exists();
    diskBytes = 199;
    use(B, 0);
    assertThat(left).doesNotExist();
  }

  @Test
  void whatIsFetchedAheadStaysWhileItIsNamedAndNeverFillsTheDisk() throws IOException {
    diskBytes = 399;
    var prefetcher = new Prefetcher(cache, store.streamMeter(), Runnable::run, 10);
    prefetcher.want(List.of(A, B), nowMs);
    assertThat(cache.fileOf(B)).doesNotExist();
    nowMs = 9;
    prefetcher.want(List.of(A), nowMs);
    nowMs = 18;
    cache.evictExpired();

    store.delete(List.of(FILE));
    use(A, 0);
    assertThat(dir).isEmptyDirectory();
  }

  /** Gives the bytes that had arrived at least. */
  private long fetchAndInterrupt(Hold hold) throws InterruptedException {
    store.setConditions(StoreConditions.parse("link_mb_s=0.01"));
    var arrived = new AtomicLong();
    var begun = new CountDownLatch(1);
    Callable<Path> fetch =
        () ->
            hold.fetch(
                Peers.NONE,
                bytes -> {
                  arrived.set(bytes);
                  begun.countDown();
                });
    Thread thread = Thread.ofPlatform().start(new FutureTask<>(fetch));
    begun.await();
    thread.interrupt();
    thread.join();
    return arrived.get();
  }

  @Test
  void aFetchGoesOnWhereAnInterruptedOneStopped() throws Exception {
    try (Hold hold = cache.hold(LARGE)) {
      long arrived = fetchAndInterrupt(hold);
      assertThat(hold.file()).doesNotExist();
      store.setConditions(StoreConditions.parse("error=1"));
      fetch(hold, LARGE, peersWith(BYTES));
      assertThat(askedOfPeers.get()).isBetween(1L, BYTES.length - arrived);
    }
  }

  @Test
  void aFetchThatNobodyTakesUpLeavesNothing() throws Exception {
    try (Hold hold = cache.hold(LARGE)) {
      fetchAndInterrupt(hold);
    }
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aPartThatWasDeletedUnderItCostsOneAttempt() throws Exception {
    try (Hold hold = cache.hold(A)) {
      hold.offer(0, new byte[1]);
      try (Stream<Path> files = Files.list(dir)) {
        files.forEach(ObjectCache::delete);
      }
      assertThatIOException().isThrownBy(() -> fetch(hold, A, Peers.NONE));
      fetch(hold, A, Peers.NONE);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"error=1", "hang=1", "link_mb_s=0.001", "corrupt=1"})
  void aPeerWithAGoodCopyStandsInForABadStore(String conditions) throws IOException {
    store.setConditions(StoreConditions.parse(conditions));
    Peers badThenGood = peersWith(new byte[BYTES.length], BYTES);
    Peers peers = () -> badThenGood.next().thenApply(it -> it.or(() -> Optional.of(peer(BYTES))));
    try (Hold hold = cache.hold(LARGE)) {
      fetch(hold, LARGE, peers);
    }
  }

  @Test
  void aPeersBadCopyIsNoLoss() throws IOException {
    store.setConditions(StoreConditions.parse("error=1"));
    assertThatIOException()
        .isThrownBy(() -> cache.read(A, peersWith(new byte[100]), _ -> {}))
        .isNotInstanceOf(LostObjectException.class);
  }

  @Test
  void aHeldFileIsWholeWhateverOtherThreadsFetchAndEvict() throws Exception {
    Callable<Boolean> user =
        () -> {
          for (int i = 0; i < 300; i++) {
            use(A, i % 2);
            cache.makeRoom(i % 3 == 0 ? 2 * diskBytes : 0);
          }
          return true;
        };
    try (var threads = Executors.newCachedThreadPool()) {
      for (Future<Boolean> each : threads.invokeAll(Collections.nCopies(3, user))) {
        each.get();
      }
    }
    nowMs = 1;
    cache.evictExpired();
    assertThat(dir).isEmptyDirectory();
  }
}
