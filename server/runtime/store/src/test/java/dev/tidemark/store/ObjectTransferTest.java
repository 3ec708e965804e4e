package dev.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidemark.model.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ObjectTransferTest {
  private static final int RANGES = 5;
  private static final byte[] BYTES = new byte[(int) (RANGES * ObjectTransfer.MIN_RANGE_BYTES) + 3];

  static {
    new SplittableRandom(1).nextBytes(BYTES);
  }

  private static final StoredObject OBJECT =
      new StoredObject("1/1-a", 0, BYTES.length, crc(0, BYTES.length));

  private final byte[] target = new byte[BYTES.length];
  private final ObjectTransfer transfer = ObjectTransfer.into(OBJECT, target);
  private final AtomicLong asked = new AtomicLong();
  private final Map<Long, SplittableRandom> dice = new ConcurrentHashMap<>();

  private static int crc(int from, int to) {
    return StoredObject.checksum(ByteBuffer.wrap(BYTES, from, to - from));
  }

  private Source copy(byte[] bytes) {
    return (offset, length) -> {
      asked.addAndGet(length);
      return new ByteArrayInputStream(bytes, (int) offset, bytes.length);
    };
  }

  /** Each range has dice of its own, so the order of the threads does not matter. */
  private InputStream damagedOnTheWay(long offset, long length, double share) {
    SplittableRandom random = dice.computeIfAbsent(offset, seed -> new SplittableRandom(seed));
    byte[] bytes = Arrays.copyOfRange(BYTES, (int) offset, (int) (offset + length));
    if (random.nextDouble() >= share) {
      return new ByteArrayInputStream(bytes);
    }
    int at = random.nextInt(bytes.length);
    bytes[at] ^= 1;
    return new ByteArrayInputStream(bytes, 0, random.nextBoolean() ? at : bytes.length);
  }

  @Test
  void theChecksumsOfBlocksAddUpToThatOfTheWholeWhereverItIsCut() {
    var random = new SplittableRandom(2);
    int joined = 0;
    for (int from = 0; from < BYTES.length; ) {
      int to = Math.min(BYTES.length, from + random.nextInt(1 << random.nextInt(22)));
      joined = Checksums.join(joined, crc(from, to), to - from);
      from = to;
    }
    assertThat(joined).isEqualTo(OBJECT.crc32c());
  }

  @Test
  void rangesAreReadSideBySideAndOnce() throws IOException {
    var allOpen = new Phaser(RANGES);
    transfer.completeFrom(
        (offset, length) -> {
          allOpen.arriveAndAwaitAdvance();
          return copy(BYTES).open(offset, length);
        });
    assertWhole();
    assertThat(asked).hasValue(BYTES.length);
  }

  @Test
  void anotherSourceIsAskedOnlyForWhatIsMissing() throws IOException {
    int delivered = BYTES.length / 2;
    transfer.take(0, ByteBuffer.wrap(BYTES, 0, delivered));
    assertThatIOException()
        .isThrownBy(
            () ->
                transfer.completeFrom(
                    (_, _) -> {
                      throw new IOException("down");
                    }));
    transfer.completeFrom(copy(BYTES));
    assertWhole();
    assertThat(asked).hasValue(BYTES.length - delivered);
  }

  @Test
  void rangesThatAreDamagedOrCutShortOnTheWayAreReadAgain() throws IOException {
    transfer.completeFrom((offset, length) -> damagedOnTheWay(offset, length, 0.3));
    assertWhole();
  }

  @Test
  void damageThatDiffersEachTimeIsNoLoss() {
    assertThatIOException()
        .isThrownBy(() -> transfer.completeFrom((at, length) -> damagedOnTheWay(at, length, 1)))
        .isNotInstanceOf(LostObjectException.class);
    assertThat(transfer.isWhole()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBadCopyIsLostAndAGoodOneThenMendsWhatItLeft(boolean cutShort) throws IOException {
    byte[] bad = Arrays.copyOf(BYTES, cutShort ? BYTES.length / 2 : BYTES.length);
    bad[bad.length / 2] ^= 1;
    assertThatIOException()
        .isThrownBy(() -> transfer.completeFrom(copy(bad)))
        .isInstanceOf(LostObjectException.class)
        .withMessageContaining(cutShort ? "ends after " + bad.length : "fails its checksum");
    transfer.completeFrom(copy(BYTES));
    assertWhole();
  }

  @Test
  void aDiskThatFillsInTheMiddleOfAWriteCostsOnlyTheAttempt() throws IOException {
    var room = new AtomicLong(BYTES.length / 2);
    var filling =
        new ObjectTransfer(
            OBJECT,
            (position, bytes) -> {
              int fits = Math.clamp(room.getAndAdd(-bytes.remaining()), 0, bytes.remaining());
              bytes.get(target, (int) position, fits);
              if (bytes.hasRemaining()) {
                throw new IOException("No space left on device");
              }
            });
    assertThatIOException()
        .isThrownBy(() -> filling.completeFrom(copy(BYTES)))
        .isNotInstanceOf(LostObjectException.class);
    assertThat(filling.bytes()).isBetween(1L, BYTES.length / 2L);

    room.set(Long.MAX_VALUE);
    filling.completeFrom(copy(BYTES));

    assertThat(filling.isWhole()).isTrue();
    assertThat(Arrays.mismatch(target, BYTES)).isEqualTo(-1);
  }

  /** A stream that was given up may wake when the bytes are already in use. */
  @Test
  void nothingChangesOnceItIsWhole() throws IOException {
    transfer.completeFrom(copy(BYTES));
    transfer.clear(transfer.ranges.getFirst());
    transfer.take(0, ByteBuffer.allocate(100));
    assertWhole();
  }

  private void assertWhole() {
    assertThat(transfer.isWhole()).isTrue();
    assertThat(Arrays.mismatch(target, BYTES)).isEqualTo(-1);
  }
}
