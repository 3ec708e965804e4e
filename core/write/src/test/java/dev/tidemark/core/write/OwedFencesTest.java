package dev.tidemark.core.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OwedFencesTest implements DelayedTokenSource.Clock {
  private final OwedFences owed = new OwedFences(this);
  private final Deque<Runnable> timers = new ArrayDeque<>();
  private final Map<String, ErrorCode> refusals = new HashMap<>();
  private final List<String> fenced = new ArrayList<>();
  private final List<String> calls = new ArrayList<>();

  @Test
  void aFenceOutlastsAnOutageAndNoLaterCallOvertakesIt() {
    refusals.put("shop", ErrorCode.UNAVAILABLE);
    fence("shop");
    fence("shop");
    runTimers(50);
    assertThat(owed.obstacleTo("shop")).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    assertThat(owed.obstacleTo("other")).isNull();

    refusals.clear();
    runTimers(1);
    assertThat(owed.obstacleTo("shop")).isNotNull();
    runTimers(1);
    assertThat(fenced).containsExactly("shop", "shop");
    assertThat(owed.obstacleTo("shop")).isNull();
    assertThat(timers).isEmpty();
  }

  @Test
  void aCallWaitsForTheFencesThatAreUnderWayButNotForLaterOnes() {
    var sent = new ArrayList<Outcome<Call.Fenced>>();
    owed.fence("shop", sent::add);
    owed.fence("shop", sent::add);
    call("shop", "first");
    owed.fence("shop", sent::add);
    call("shop", "second");
    call("other", "elsewhere");
    sent.get(1).done().accept(new Call.Fenced());
    assertThat(calls).containsExactly("elsewhere");

    sent.get(0).done().accept(new Call.Fenced());
    assertThat(calls).containsExactly("elsewhere", "first");
    sent.get(2).refused().accept(new TidemarkException(ErrorCode.NOT_FOUND, "no"));
    call("shop", "third");
    assertThat(calls).containsExactly("elsewhere", "first", "second", "third");
  }

  @Test
  void aCallThatWaitedForAFenceThatFailsIsRefusedAndTheNextAtOnce() {
    var sent = new ArrayList<Outcome<Call.Fenced>>();
    owed.fence("shop", sent::add);
    call("shop", "first");
    owed.fence("shop", sent::add);
    sent.getFirst().refused().accept(new TidemarkException(ErrorCode.TIMEOUT, "no"));
    call("shop", "second");

    assertThat(calls).containsExactly("first: timeout", "second: timeout");
  }

  @Test
  void aCollectionWithoutRoomForFencesHoldsUpNoOther() {
    refusals.putAll(Map.of("flooded", ErrorCode.BACKLOG, "shop", ErrorCode.OVERLOADED));
    fence("flooded");
    fence("shop");
    refusals.remove("shop");
    runTimers(2);

    assertThat(fenced).containsExactly("shop");
    assertThat(owed.obstacleTo("shop")).isNull();
  }

  @Test
  void afterAnOutageTheyGoInBatches() {
    refusals.put("shop", ErrorCode.UNAVAILABLE);
    for (int i = 0; i <= 2 * OwedFences.BATCH; i++) {
      fence("shop");
    }
    refusals.clear();
    runTimers(2);
    assertThat(fenced).hasSize(1 + OwedFences.BATCH);
    assertThat(owed.obstacleTo("shop")).isNotNull();
    runTimers(1);
    assertThat(owed.obstacleTo("shop")).isNull();
    assertThat(timers).isEmpty();
  }

  @Test
  void theFenceOfAMissingCollectionHasArrived() {
    refusals.put("gone", ErrorCode.NOT_FOUND);
    fence("gone");

    assertThat(owed.obstacleTo("gone")).isNull();
  }

  @Test
  void newNamesCannotPileFencesUp() {
    int name = 0;
    for (; name <= OwedFences.MAX_OWED && owed.obstacleTo("c" + name) == null; name++) {
      refusals.put("c" + name, ErrorCode.UNAVAILABLE);
      fence("c" + name);
    }

    assertThat(name).isEqualTo(OwedFences.MAX_OWED);
  }

  private void call(String collection, String name) {
    owed.admit(
        collection, () -> calls.add(name), why -> calls.add(name + ": " + why.code().code()));
  }

  private void fence(String collection) {
    owed.fence(
        collection,
        outcome -> {
          ErrorCode refusal = refusals.get(collection);
          if (refusal == null) {
            fenced.add(collection);
            outcome.done().accept(new Call.Fenced());
          } else {
            outcome.refused().accept(new TidemarkException(refusal, "no"));
          }
        });
  }

  private void runTimers(int count) {
    for (int run = 0; run < count; run++) {
      timers.remove().run();
    }
  }

  @Override
  public long nowMs() {
    return 0;
  }

  @Override
  public void after(long delayMs, Runnable task) {
    timers.add(task);
  }
}
