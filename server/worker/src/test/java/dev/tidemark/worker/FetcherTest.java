package dev.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Payload;
import dev.tidemark.store.cache.ObjectCache;
import dev.tidemark.wire.RecentObjects;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a worker keeps from one job for the next. */
class FetcherTest {
  private static final String FILE = "1/1-a";
  private static final StoredObject SMALL = zeros(100);
  private static final StoredObject LARGE = zeros(2 << 20);

  @TempDir Path dir;
  @AutoClose private final Threads threads = new Threads();
  @AutoClose private ObjectStore store;
  private ObjectCache cache;
  private Fetcher fetcher;

  private static StoredObject zeros(int length) {
    return new StoredObject(FILE, 0, length, StoredObject.checksum(ByteBuffer.allocate(length)));
  }

  @BeforeEach
  void open(@TempDir Path storeDir) throws IOException {
    store = ObjectStore.open(storeDir.toString());
    store.put(FILE, Payload.of(new byte[(int) LARGE.length()]));
    cache = new ObjectCache(dir, store);
    fetcher = new Fetcher(store, cache, 3_600_000, threads, new RecentObjects(0));
  }

  private void job(StoredObject read, StoredObject... shared) throws IOException {
    int length =
        fetcher.with(List.of(), List.of(shared), source -> source.readIntact(read).remaining());
    assertThat(length).isEqualTo(read.length());
  }

  @Test
  void largeAndSharedInputsAreFetchedOnceUntilTheyAreForgotten() throws IOException {
    job(LARGE);
    job(SMALL, SMALL);
    store.delete(List.of(FILE));
    job(LARGE);
    job(SMALL, SMALL);
    List.of(SMALL, LARGE).forEach(fetcher::forget);
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void theCacheNeverVouchesForTheStore() throws IOException {
    job(LARGE);
    store.delete(List.of(FILE));
    assertThatThrownBy(() -> fetcher.withFromStore(List.of(LARGE), _ -> true))
        .isInstanceOf(LostObjectException.class);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true"})
  void aFileThatWentBadBetweenJobsIsFetchedAgain(boolean large, boolean shared) throws IOException {
    StoredObject object = large ? LARGE : SMALL;
    job(object, object);
    damageFiles();

    byte first =
        fetcher.with(
            List.of(),
            shared ? List.of(object) : List.of(),
            source -> source.readIntact(object).get(0));

    assertThat(first).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void oneThatGoesBadDuringAJobVoidsItsResultOrRefusal(boolean cached, boolean refuses)
      throws IOException {
    Fetcher.Use<Byte> use =
        source -> {
          ByteBuffer bytes = source.readIntact(LARGE);
          damageFiles();
          InvalidObjectException.require(!refuses, "these rows make no sense");
          return bytes.get(0);
        };

    assertThatThrownBy(
            () -> {
              var _ = cached ? fetcher.with(List.of(), use) : fetcher.withFromStore(List.of(), use);
            })
        .isInstanceOf(IOException.class)
        .hasMessageContaining("went bad");
    job(LARGE);
  }

  private void damageFiles() throws IOException {
    try (Stream<Path> files = Files.list(dir)) {
      for (Path file : files.toList()) {
        Files.write(file, new byte[] {1}, StandardOpenOption.WRITE);
      }
    }
  }
}
