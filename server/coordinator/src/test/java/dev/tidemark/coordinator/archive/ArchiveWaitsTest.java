package dev.tidemark.coordinator.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.ArchiveRequest;
import dev.tidemark.wire.Failures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ArchiveWaitsTest {
  private final ArchivingGroup group = new ArchivingGroup(Duration.ZERO, 1 << 20);
  private final ArchivingGroup.Member leader = group.leader();
  private final ArchiveWaits waits = new ArchiveWaits(leader.unarchived, () -> group.nowMs);

  @BeforeEach
  void createACollection() throws IOException {
    assertThat(waits.add()).as("a cluster with nothing to archive").isCompleted();
    group.create("shop");
    CompletableFuture<Boolean> first = waits.add();
    waits.settle(null);
    assertThat(first).isNotDone();

    leader.archiver.maintain();
    waits.settle(null);
    assertThat(first).isCompleted();
  }

  private CompletableFuture<Boolean> write() {
    group.seal("shop");
    return waits.add();
  }

  @Test
  void repliesThatHaveGatheredShareOneFileAndALaterOneWaitsForTheNext() throws IOException {
    var puts = new AtomicInteger();
    group.network =
        request -> {
          puts.addAndGet(request instanceof ArchiveRequest.Put ? 1 : 0);
          return group.store.serve(request);
        };
    List<CompletableFuture<Boolean>> gathered = List.of(write(), write(), write());
    leader.archiver.ship(true);
    CompletableFuture<Boolean> later = write();
    waits.settle(null);
    assertThat(gathered).allSatisfy(each -> assertThat(each).isCompleted());
    assertThat(later).isNotDone();
    assertThat(puts).hasValue(1);

    leader.archiver.ship(true); // No time has passed.
    waits.settle(null);
    assertThat(later).isCompleted();
    assertThat(waits.add()).as("a repeat").isCompleted();
  }

  @Test
  void aReplyIsRefusedRetryablyAndSoonerIfTheStoreFails() {
    CompletableFuture<Boolean> failing = write();
    group.nowMs += ArchiveWaits.FAILING_MS;
    waits.settle(null);
    assertThat(failing).isNotDone();
    CompletableFuture<Boolean> slow = write();
    waits.settle("the bucket is gone");
    assertThat(failing.exceptionNow()).hasMessageContaining("the bucket is gone");
    assertThat(slow).isNotDone();

    group.nowMs += ArchiveWaits.SLOW_MS;
    waits.settle(null);
    assertThat(Failures.refusal(slow.exceptionNow()).code().retryable()).isTrue();
    assertThat(waits.isEmpty()).isTrue();
  }
}
