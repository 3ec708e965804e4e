package dev.tidemark.node.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.entry.Patience;
import dev.tidemark.core.entry.PeerHealth;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RaceTest {
  private static final long NEVER_MS = 1_000_000;

  private final Wire wire = new Wire("n1", 1, WireOptions.DEFAULT);
  private final Map<String, CompletableFuture<String>> replies =
      Map.of("a", new CompletableFuture<>(), "b", new CompletableFuture<>());
  private final BlockingQueue<String> asked = new LinkedBlockingQueue<>();

  @AfterEach
  void close() {
    wire.close();
  }

  private CompletableFuture<String> race(long hedgeMs) {
    Function<String, CompletableFuture<String>> call =
        id -> {
          asked.add(id);
          return replies.get(id);
        };
    return Race.run(
        wire,
        new PeerHealth(),
        List.of("a", "b"),
        new Race.Rules<>(
            call, new Patience(hedgeMs, hedgeMs), code -> code == ErrorCode.UNAVAILABLE));
  }

  private void refuse(String id, ErrorCode code) {
    replies.get(id).completeExceptionally(new TidemarkException(code, id + " refused"));
  }

  @Test
  void theNextIsAskedWhenOneCannotBeReached() {
    var result = race(NEVER_MS);
    refuse("a", ErrorCode.UNAVAILABLE);
    replies.get("b").complete("from b");
    assertThat(result).isCompletedWithValue("from b");
  }

  @Test
  void aRefusalThatAnyoneWouldGiveEndsIt() {
    var result = race(NEVER_MS);
    refuse("a", ErrorCode.BAD_REQUEST);
    assertThatThrownBy(result::join).hasRootCauseMessage("a refused");
    assertThat(asked).containsExactly("a");
  }

  @Test
  void aSlowAttemptCanStillWinAfterItsHedgeWasRefused() throws InterruptedException {
    refuse("b", ErrorCode.BACKLOG);
    var result = race(1);
    assertThat(List.of(asked.take(), asked.take())).containsExactlyInAnyOrder("a", "b");
    replies.get("a").complete("from a");
    assertThat(result.join()).isEqualTo("from a");
  }

  @Test
  void anAttemptThatHangsDoesNotKeepTheWinnersAnswer() {
    var hanging = new CompletableFuture<byte[]>();
    var calls = new AtomicInteger();
    Function<String, CompletableFuture<byte[]>> call =
        _ ->
            calls.getAndIncrement() == 0 ? hanging : CompletableFuture.completedFuture(new byte[1]);
    var rules = new Race.Rules<>(call, new Patience(1, 1), _ -> false);
    var answer =
        new WeakReference<>(Race.run(wire, new PeerHealth(), List.of("a", "b"), rules).join());
    wire.eventLoop().submit(() -> {}).syncUninterruptibly(); // The hedge has left its stack.

    System.gc();

    assertThat(answer.get()).isNull();
    assertThat(hanging).isNotDone();
  }

  private CompletableFuture<String> change(long hedgeMs, Race.Probe probe) {
    Function<String, CompletableFuture<String>> call =
        id -> {
          asked.add(id);
          return replies.get(id);
        };
    var rules = new Race.Rules<>(call, new Patience(hedgeMs, NEVER_MS), ErrorCode::leavesDoubt);
    return Race.change(wire, new PeerHealth(), List.of("a", "b"), rules, probe);
  }

  @Test
  void aChangeStaysWithACandidateForAsLongAsThatIsOnlyBusy() throws InterruptedException {
    var probes = new AtomicInteger();
    var result = change(400, _ -> CompletableFuture.completedFuture(probes.incrementAndGet() < 4));

    assertThat(List.of(asked.take(), asked.take())).containsExactly("a", "b");
    assertThat(probes).hasValueGreaterThanOrEqualTo(4);
    replies.get("b").complete("from b");
    assertThat(result.join()).isEqualTo("from b");
    assertThatThrownBy(replies.get("a")::join).hasMessageContaining("called off");
  }

  @Test
  void aLongChangeLeavesACandidateThatDoesNotAnswerItsProbe() throws InterruptedException {
    var silence = new TidemarkException(ErrorCode.TIMEOUT, "no answer");
    var result = change(NEVER_MS, _ -> CompletableFuture.failedFuture(silence));

    assertThat(List.of(asked.take(), asked.take())).containsExactly("a", "b");
    replies.get("b").complete("from b");
    assertThat(result.join()).isEqualTo("from b");
  }

  @Test
  void anAttemptThatStartsJustAsTheCallerHangsUpIsCalledOffToo() {
    var race = new CompletableFuture<CompletableFuture<String>>();
    Function<String, CompletableFuture<String>> call =
        id -> {
          if (id.equals("b")) {
            race.join().cancel(false);
          }
          return replies.get(id);
        };
    var rules = new Race.Rules<>(call, new Patience(NEVER_MS, NEVER_MS), ErrorCode::leavesDoubt);
    race.complete(
        Race.change(
            wire, new PeerHealth(), List.of("a", "b"), rules, _ -> new CompletableFuture<>()));
    refuse("a", ErrorCode.TIMEOUT);

    assertThat(replies.get("b")).isCompletedExceptionally();
  }

  /** A large write's reply comes on the bulk loop, while its hedge starts on another. */
  @Test
  void noHedgeStartsBesideARefusalThatSaysThatNothingWasSaved() {
    List<Contest> contests = Stream.generate(Contest::new).limit(20_000).toList();
    contests.forEach(each -> each.probed.join());
    var turns = new Phaser(2);
    var silence = new TidemarkException(ErrorCode.TIMEOUT, "no answer");
    var full = new TidemarkException(ErrorCode.OVERLOADED, "full");
    var hedging =
        CompletableFuture.runAsync(
            () -> contests.forEach(each -> failTogether(turns, each.probe, silence)));
    contests.forEach(each -> failTogether(turns, each.reply, full));
    hedging.join();

    assertThat(contests.stream().filter(each -> each.hedged && each.result.isDone()).count())
        .isZero();
  }

  private static void failTogether(Phaser turns, CompletableFuture<?> call, Throwable why) {
    turns.arriveAndAwaitAdvance();
    call.completeExceptionally(why);
  }

  /** A change whose first attempt and whose probe are both under way. */
  private final class Contest {
    final CompletableFuture<String> reply = new CompletableFuture<>();
    final CompletableFuture<Boolean> probe = new CompletableFuture<>();
    final CompletableFuture<Boolean> probed = new CompletableFuture<>();
    volatile boolean hedged;
    final CompletableFuture<String> result =
        Race.change(
            wire,
            new PeerHealth(),
            List.of("a", "b"),
            new Race.Rules<>(this::call, new Patience(NEVER_MS, NEVER_MS), ErrorCode::leavesDoubt),
            _ -> {
              probed.complete(true);
              return probe;
            });

    private CompletableFuture<String> call(String id) {
      hedged = id.equals("b");
      return hedged ? new CompletableFuture<>() : reply;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aRefusalIsOfTheOnlyAttemptUnlessAnotherWasMade(String refuser) {
    var result = change(NEVER_MS, _ -> new CompletableFuture<>());
    var bad = new TidemarkException(ErrorCode.BAD_REQUEST, "no such field");
    replies.get(refuser).completeExceptionally(bad.ofOnlyAttempt(true));
    refuse("a", ErrorCode.TIMEOUT);

    assertThat(Failures.refusal(result.exceptionNow()).isOfOnlyAttempt())
        .isEqualTo(refuser.equals("a"));
  }

  @Test
  void aChangeThatMayHaveTakenEffectIsNotRefusedAsOverloaded() {
    var result = change(NEVER_MS, _ -> new CompletableFuture<>());
    refuse("a", ErrorCode.TIMEOUT);
    refuse("b", ErrorCode.OVERLOADED);

    assertThat(Failures.refusal(result.exceptionNow()).code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }
}
