package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.wire.Failures;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The real planner over a log that the test controls. */
class PlannerLoopTest implements PlannerLoop.Surroundings {
  private final Inbox inbox = new Inbox();
  private final Catalog catalog = new Catalog();
  private final Collection<Throwable> deaths = new ConcurrentLinkedQueue<>();
  private volatile long term = 1;
  private volatile long epochAgeMs;
  private volatile Function<RecordBatch, CompletableFuture<Boolean>> log = this::commit;
  private volatile BooleanSupplier round = () -> true;
  private final AtomicLong restores = new AtomicLong();
  private final PlannerLoop loop =
      new PlannerLoop(inbox, PlannerSettings.DEFAULTS, this, deaths::add);

  @AfterEach
  void stop() {
    loop.close();
    assertThat(deaths).isEmpty();
  }

  private synchronized CompletableFuture<Boolean> commit(RecordBatch batch) {
    return CompletableFuture.completedFuture(catalog.apply(batch));
  }

  private CompletableFuture<Call.Confirmed> read() {
    return inbox.call(new Call.Confirm(List.of("shop")));
  }

  private CompletableFuture<?> write() {
    return inbox.call(new Call.Enrol(new CellId("east", 1, 0)));
  }

  private void awaitService() {
    await().ignoreExceptions().until(() -> read().join() != null);
  }

  private static ErrorCode refusal(CompletableFuture<?> call) {
    return call.handle((_, failure) -> Failures.refusal(failure).code()).join();
  }

  @Test
  void aBatchInDoubtIsNeverAnsweredAndThePlannerStartsAgain() {
    awaitService();
    log = batch -> commit(batch).thenCompose(_ -> CompletableFuture.failedFuture(new Exception()));
    assertThat(refusal(write())).isEqualTo(ErrorCode.NOT_LEADER);
    log = this::commit;
    awaitService();
    assertThat(committed().term()).isGreaterThan(1);
  }

  @Test
  void aPlannerThatAnotherHasOvertakenAnswersNothing() {
    awaitService();
    var _ =
        commit(new RecordBatch(committed().position(), List.of(new CatalogRecord.TermStarted())));
    assertThat(refusal(write())).isEqualTo(ErrorCode.NOT_LEADER);
    awaitService();
    assertThat(committed().term()).isEqualTo(3);
  }

  @Test
  void aReadMakesNoEntryAndIsRefusedWithoutAMajority() {
    awaitService();
    long position = committed().position();
    assertThat(read().join().versions()).containsExactly(0L);
    assertThat(committed().position()).isEqualTo(position);
    round = () -> false;
    assertThat(refusal(read())).isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void aPlannerFromBeforeARestoreAnswersNoRead() {
    awaitService();
    round = () -> restores.incrementAndGet() > 0;
    assertThat(refusal(read())).isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void losingTheLeadRefusesWaitingCalls() {
    awaitService();
    var appended = new CompletableFuture<RecordBatch>();
    log =
        batch -> {
          appended.complete(batch);
          return new CompletableFuture<>();
        };
    CompletableFuture<?> waiting = write();
    appended.join();
    term = 0;
    assertThat(refusal(waiting)).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(refusal(read())).isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void aCallThatBreaksThePlannerIsNotRetriedAndOthersGoOn() {
    awaitService();
    assertThat(refusal(inbox.call(new Call.Unused(null)))).isEqualTo(ErrorCode.INTERNAL);
    awaitService();
    assertThat(loop.failures()).isOne();
  }

  /** Listings wait in a line of their own. */
  static List<Call<?>> oneCallOfEachLine() {
    return List.of(new Call.Cluster(), new Call.Confirm(List.of("shop")));
  }

  @ParameterizedTest
  @MethodSource("oneCallOfEachLine")
  void aFullQueueRefusesAtOnceAndRecovers(Call<?> call) throws InterruptedException {
    var stalled = new Inbox();
    for (int i = 0; i < Inbox.MAX_CALLS / 2; i++) {
      assertThat(stalled.call(call)).isNotDone();
    }
    assertThat(refusal(stalled.call(call))).isEqualTo(ErrorCode.OVERLOADED);
    stalled.takeBurst(0);
    assertThat(stalled.call(call)).isNotDone();
  }

  @Test
  void aNewLeaderEndsAnEpochThatIsOverdue() {
    awaitService();
    long before = committed().uploadEpoch();
    epochAgeMs = PlannerSettings.DEFAULTS.epochMs();
    term = 2;
    await().until(() -> committed().term() > 1);

    assertThat(committed().uploadEpoch()).isGreaterThan(before);
  }

  @Override
  public long epochAgeMs() {
    return epochAgeMs;
  }

  @Override
  public long leadingTerm() {
    return term;
  }

  @Override
  public synchronized CatalogImage committed() {
    return catalog.image();
  }

  @Override
  public CompletableFuture<Boolean> append(RecordBatch batch) {
    CompletableFuture<Boolean> accepted = log.apply(batch);
    inbox.wake();
    return accepted;
  }

  @Override
  public CompletableFuture<Boolean> confirm(long raftTerm) {
    CompletableFuture<Boolean> leads = CompletableFuture.completedFuture(round.getAsBoolean());
    inbox.wake();
    return leads;
  }

  @Override
  public long restores() {
    return restores.get();
  }

  @Override
  public Set<String> peers() {
    return Set.of();
  }

  @Override
  public void send(String peer, ToPeer message) {}

  @Override
  public long nowMs() {
    return System.nanoTime() / 1_000_000;
  }
}
