package dev.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.LostObjectException.Reason;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What every kind of store must do. */
abstract class StoreContract {
  static final String FILE = "12/7-abc";
  static final byte[] BYTES = new byte[300_000];

  static {
    new SplittableRandom(1).nextBytes(BYTES);
  }

  static final StoredObject ROWS = range(0, 100_000);
  static final StoredObject INDEX = range(100_000, 200_000);

  @TempDir Path temp;
  ObjectStore store;

  abstract String location();

  static StoredObject range(int offset, int length) {
    return new StoredObject(
        FILE, offset, length, StoredObject.checksum(ByteBuffer.wrap(BYTES, offset, length)));
  }

  static byte[] bytesOf(StoredObject object) {
    return Arrays.copyOfRange(
        BYTES, (int) object.offset(), (int) (object.offset() + object.length()));
  }

  @BeforeEach
  void open() throws IOException {
    store = ObjectStore.open(location());
    store.put(FILE, Payload.of(BYTES));
  }

  @AfterEach
  void close() throws IOException {
    store.close();
  }

  @Test
  void readsEachRangeOfAFile() throws IOException {
    var progress = new ArrayList<Long>();
    store.download(INDEX, temp.resolve("index"), progress::add);

    assertThat(store.read(ROWS)).isEqualTo(bytesOf(ROWS));
    assertThat(temp.resolve("index")).hasBinaryContent(bytesOf(INDEX));
    assertThat(progress).isSorted().hasSizeGreaterThan(1).endsWith(INDEX.length());
  }

  private static byte[] severalParts() {
    byte[] bytes = new byte[(int) (2 * UploadInParts.PART_BYTES) + 5];
    new SplittableRandom(2).nextBytes(bytes);
    return bytes;
  }

  @Test
  void aLargeFileGoesUpInPartsAndComesBackInRanges() throws IOException {
    byte[] bytes = severalParts();
    int crc32c = StoredObject.checksum(ByteBuffer.wrap(bytes, 7, bytes.length - 7));
    store.put("12/7-large", Payload.of(Files.write(temp.resolve("large"), bytes)));

    byte[] read = store.read(new StoredObject("12/7-large", 7, bytes.length - 7, crc32c));
    assertThat(Arrays.mismatch(read, 0, read.length, bytes, 7, bytes.length)).isEqualTo(-1);
  }

  @Test
  void anUploadThatFailsLeavesNoPart() throws Exception {
    byte[] bytes = severalParts();
    var shrunk = new Payload(2L * bytes.length, Payload.of(bytes).opener());
    assertThatThrownBy(() -> store.put("12/7-large", shrunk)).isInstanceOf(IOException.class);

    for (int looks = 0; looks < 600 && !store.unfinishedUploads().files().isEmpty(); looks++) {
      Thread.sleep(100);
    }
    assertThat(store.unfinishedUploads().files()).isEmpty();
    assertThat(listAll(10)).containsExactly(FILE);
  }

  @Test
  void anUploadThatWasAbortedUnderItIsNeverConfirmed() throws Exception {
    byte[] bytes = severalParts();
    var begun = new CompletableFuture<Boolean>();
    var resumed = new CompletableFuture<Boolean>();
    Payload.Opener paused =
        () -> {
          begun.complete(true);
          Interruptible.await(resumed);
          return new ByteArrayInputStream(bytes);
        };
    var upload =
        new FutureTask<>(
            () -> {
              store.put("12/7-large", new Payload(bytes.length, paused));
              return true;
            });
    Thread.ofPlatform().daemon().start(upload);
    begun.join();

    store.unfinishedUploads().abort(List.of("12/7-other"));
    assertThat(store.unfinishedUploads().files()).containsExactly("12/7-large");
    store.unfinishedUploads().abort(List.of("12/7-large"));
    assertThat(store.unfinishedUploads().files()).isEmpty();
    resumed.complete(true);
    assertThatThrownBy(upload::get).hasCauseInstanceOf(IOException.class);
    assertThat(listAll(10)).containsExactly(FILE);
  }

  @Test
  void anEmptyFileIsThereAsAMarkThatAnOperatorMadeIs() throws IOException {
    assertThat(store.hasNote("1/1-empty")).isFalse();
    store.put("1/1-empty", Payload.of(new byte[0]));
    assertThat(store.hasNote("1/1-empty")).isTrue();
  }

  private void damage(byte[] wrong) throws IOException {
    store.delete(List.of(FILE));
    store.put(FILE, Payload.of(wrong));
  }

  @Test
  void tellsMissingFromCorrupt() throws IOException {
    byte[] flipped = BYTES.clone();
    flipped[5] ^= 1;
    damage(flipped);
    assertLost(ROWS, Reason.CORRUPT);
    assertThat(store.read(INDEX)).isEqualTo(bytesOf(INDEX));

    damage(Arrays.copyOf(BYTES, 50_000));
    assertLost(ROWS, Reason.CORRUPT);
    assertLost(INDEX, Reason.CORRUPT);

    store.delete(List.of(FILE, "12/7-neverwritten"));
    assertLost(ROWS, Reason.MISSING);
  }

  @Test
  void restoresOneObjectOfALostFile() throws IOException {
    Path cached = Files.write(temp.resolve("cached"), bytesOf(INDEX));
    store.delete(List.of(FILE));

    assertThatThrownBy(() -> store.restore(ROWS, cached)).isInstanceOf(LostObjectException.class);
    store.restore(INDEX, cached);
    assertThat(store.read(INDEX)).isEqualTo(bytesOf(INDEX));
    assertLost(ROWS, Reason.MISSING);
    assertThat(listAll(10)).containsExactly(FILE);

    store.delete(List.of(FILE));
    assertLost(INDEX, Reason.MISSING);
    assertThat(listAll(10)).isEmpty();
  }

  @Test
  void aRestoredObjectStandsInForACorruptOne() throws IOException {
    damage(new byte[BYTES.length]);
    store.restore(ROWS, Files.write(temp.resolve("cached"), bytesOf(ROWS)));

    assertThat(store.read(ROWS)).isEqualTo(bytesOf(ROWS));
  }

  @Test
  void aRestoredObjectThatIsCorruptItselfIsReplaced() throws IOException {
    store.delete(List.of(FILE));
    byte[] zeros = new byte[(int) ROWS.length()];
    var wrong =
        new StoredObject(FILE, 0, zeros.length, StoredObject.checksum(ByteBuffer.wrap(zeros)));
    store.restore(wrong, Files.write(temp.resolve("wrong"), zeros));
    assertLost(ROWS, Reason.CORRUPT);

    store.restore(ROWS, Files.write(temp.resolve("cached"), bytesOf(ROWS)));
    assertThat(store.read(ROWS)).isEqualTo(bytesOf(ROWS));
  }

  @Test
  void listsEveryFileOnceWhateverThePageSize() throws IOException {
    var files = new ArrayList<>(List.of(FILE));
    for (int collection : new int[] {1, 2, 12, 120}) {
      for (String unique : List.of("a", "ab", "b")) {
        files.add(collection + "/3-" + unique);
        store.put(files.getLast(), Payload.of(new byte[1]));
      }
    }
    for (int limit : new int[] {1, 3, 13, 5_000}) {
      assertThat(listAll(limit)).containsExactlyInAnyOrderElementsOf(files);
    }
  }

  @Test
  void refusesNamesThatItDidNotGive() {
    for (String name :
        List.of("../1/1-a", "/1/1-a", "1/../1-a", "1/1-a/", "restored/1_1-a.0", "")) {
      assertThatThrownBy(() -> store.put(name, Payload.of(BYTES)))
          .isInstanceOf(TidemarkException.class);
      assertThatThrownBy(() -> store.read(new StoredObject(name, 0, 1, 0)))
          .isInstanceOf(TidemarkException.class);
      assertThatThrownBy(() -> store.delete(List.of(name))).isInstanceOf(TidemarkException.class);
    }
  }

  void assertLost(StoredObject object, Reason reason) {
    Path target = temp.resolve("download");
    assertThatThrownBy(() -> store.download(object, target, _ -> {}))
        .isInstanceOfSatisfying(
            LostObjectException.class, e -> assertThat(e.reason()).isEqualTo(reason));
    assertThat(target).doesNotExist();
  }

  static void assertTransientFailure(ObjectStore store) {
    assertThatThrownBy(() -> store.read(ROWS))
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(LostObjectException.class);
  }

  List<String> listAll(int limit) throws IOException {
    var files = new ArrayList<String>();
    String from = null;
    do {
      ObjectStore.Page page = store.list(from, limit);
      files.addAll(page.files());
      from = page.next();
    } while (from != null);
    return files;
  }

  @Test
  void aClusterSeesTheClaimsOfOthers() throws IOException {
    store.claim(0xa);
    assertThat(store.otherClaims(0xa)).isEmpty();
    store.claim(0xb);
    assertThat(store.otherClaims(0xa)).containsExactly("clusters/b");
    assertThat(store.list(null, 10).files()).noneMatch(file -> file.startsWith("clusters"));
  }

  @Test
  void aConfinedStoreIsUsedOnlyWhileItHasItsMark() throws IOException {
    var id = new StoreId(0xa, 1);
    var absent = new StoredObject("12/1-absent", 0, 1, 0);
    store.mark(new StoreId(0xa, 2));
    store.confineTo(() -> id);
    assertThatThrownBy(() -> store.put("1/1-a", Payload.of(new byte[1])))
        .hasMessageContaining("stores/a.1");
    assertThatThrownBy(() -> store.delete(List.of(FILE))).hasMessageContaining("stores/a.1");
    assertThatThrownBy(() -> store.read(absent)).hasMessageContaining("stores/a.1");
    assertThat(store.read(ROWS)).isEqualTo(bytesOf(ROWS));

    store.mark(id);
    assertThat(store.isMissing(absent)).isTrue();
    assertThat(listAll(10)).containsExactly(FILE);
    assertThat(store.otherMarks(0xa)).isEmpty();
    assertThat(store.otherMarks(0xb)).hasSize(2);
  }

  @Test
  void objectsThatStartAtOneByteAreBothPutBack() throws IOException {
    byte[] bytes = {1, 2, 3, 4};
    var whole = new StoredObject("12/1-gone", 0, 4, StoredObject.checksum(ByteBuffer.wrap(bytes)));
    var header =
        new StoredObject("12/1-gone", 0, 2, StoredObject.checksum(ByteBuffer.wrap(bytes, 0, 2)));
    store.restore(header, Files.write(temp.resolve("header"), new byte[] {1, 2}));
    assertThat(store.isRestored(whole)).isFalse();
    store.restore(whole, Files.write(temp.resolve("whole"), bytes));
    assertThat(store.isRestored(whole)).isTrue();
    assertThat(store.read(whole)).isEqualTo(bytes);
    assertThat(store.read(header)).containsExactly(1, 2);
  }

  @Test
  void aRestoredObjectIsNotDeletedForWhatHappenedToItOnTheWay() throws IOException {
    store.delete(List.of(FILE));
    Path cached = Files.write(temp.resolve("cached"), bytesOf(ROWS));
    store.restore(ROWS, cached);
    store.setConditions(StoreConditions.parse("corrupt=1"));

    assertThatThrownBy(() -> store.restore(ROWS, cached)).hasMessageContaining("damaged otherwise");
  }
}
