package dev.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a worker keeps for a publish, and when it lets that go. */
class KeptInputsTest {
  private static final StoredObject A = new StoredObject("a", 0, 100, 0);
  private static final StoredObject B = new StoredObject("b", 0, 100, 0);

  private final Deque<Runnable> timers = new ArrayDeque<>();
  private final List<Arena> loads = new ArrayList<>();
  private long diskBytes = 1_000;
  private final KeptInputs kept = new KeptInputs(timers::add, () -> diskBytes - 100 * mapped());

  private ByteBuffer load(StoredObject object, Arena arena) {
    loads.add(arena);
    return arena.allocate(object.length()).asByteBuffer();
  }

  private long mapped() {
    return loads.stream().filter(arena -> arena.scope().isAlive()).count();
  }

  private void job(StoredObject read, StoredObject... named) throws IOException {
    try (KeptInputs.Lease lease = kept.lease(List.of(named))) {
      assertThat(lease.read(read, this::load).get(99)).isZero();
    }
  }

  @Test
  void anObjectIsFetchedOnceAndStaysUntilAWhileAfterTheLastJobThatNamedIt() throws IOException {
    job(A, A, B);
    job(A, A, B);
    job(B, A, B);
    assertThat(loads).hasSize(2);

    while (timers.size() > 1) {
      timers.remove().run();
    }
    assertThat(mapped()).isEqualTo(2);
    timers.remove().run();
    assertThat(mapped()).isZero();
  }

  @Test
  void unusedOnesMakeRoomOnTheDiskButThoseOfARunningJobStay() throws IOException {
    job(A, A);
    try (KeptInputs.Lease lease = kept.lease(List.of(B))) {
      ByteBuffer bytes = lease.read(B, this::load);
      kept.makeRoom(700);
      assertThat(mapped()).isEqualTo(2);
      kept.makeRoom(701);
      timers.forEach(Runnable::run);
      assertThat(mapped()).isEqualTo(1);
      assertThat(bytes.get(99)).isZero();
      diskBytes = 150;
    }
    assertThat(mapped()).isZero();
  }

  @Test
  void manySmallOnesDoNotUseUpTheMappings() throws IOException {
    var roomy = new KeptInputs(timers::add, () -> 1L << 40);
    for (int each = 0; each < KeptInputs.MAX_IDLE + 3; each++) {
      var object = new StoredObject("o" + each, 0, 100, 0);
      try (KeptInputs.Lease lease = roomy.lease(List.of(object))) {
        lease.read(object, this::load);
      }
    }

    assertThat(mapped()).isEqualTo(KeptInputs.MAX_IDLE);
    assertThat(loads.getFirst().scope().isAlive()).isFalse();
  }

  @Test
  void aFailedFetchLeavesNothingAndIsTriedAgain() throws IOException {
    KeptInputs.Loader failing =
        (object, arena) -> {
          load(object, arena);
          throw new IOException("down");
        };
    try (KeptInputs.Lease lease = kept.lease(List.of(A))) {
      assertThatThrownBy(() -> lease.read(A, failing)).hasMessage("down");
    }
    assertThat(mapped()).isZero();
    job(A, A);
    assertThat(mapped()).isEqualTo(1);
  }

  /** A job that fails does not wait for its other fetches. */
  @Test
  void aFetchThatOutlastsItsJobIsLetGoToo() throws IOException {
    KeptInputs.Lease lease = kept.lease(List.of(A));
    lease.read(
        A,
        (object, arena) -> {
          lease.close();
          timers.remove().run();
          return load(object, arena);
        });
    timers.forEach(Runnable::run);
    assertThat(mapped()).isZero();
  }
}
