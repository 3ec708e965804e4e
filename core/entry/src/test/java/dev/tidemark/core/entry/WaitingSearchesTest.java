package dev.tidemark.core.entry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class WaitingSearchesTest implements WaitingSearches.Io {
  private static final Call.Woken AWAKE = new Call.Woken(List.of(), List.of("n1"), true);
  private static final Call.Woken NOT_YET = new Call.Woken(List.of(), List.of(), true);

  private record Sent(
      Call.Wake call, Consumer<Call.Woken> reply, Consumer<TidemarkException> refusal) {}

  private final WaitingSearches searches = new WaitingSearches(this, 0);
  private final List<Sent> sent = new ArrayList<>();
  private final List<Call.WakeUsed> used = new ArrayList<>();
  private final List<Runnable> running = new ArrayList<>();
  private final List<ErrorCode> refusals = new ArrayList<>();
  private long nowMs;

  @Test
  void searchesShareOneWakeAndHoldItUntilTheLastHasEnded() {
    search("shop", 1_000);
    search("shop", 1_000);
    assertThat(sent).hasSize(1);

    sent.getFirst().reply().accept(AWAKE);
    running.getFirst().run();
    assertThat(used).isEmpty();
    running.getLast().run();
    assertThat(used).containsExactly(new Call.WakeUsed("shop", sent.getFirst().call().ticket()));
  }

  @Test
  void eachWaitsUntilItsOwnDeadline() {
    search("shop", 1_000);
    search("shop", 5_000);
    nowMs = 1_000;
    sent.getLast().reply().accept(NOT_YET);
    assertThat(refusals).containsExactly(ErrorCode.UNAVAILABLE);
    sent.getLast().reply().accept(AWAKE);
    assertThat(running).hasSize(1);
  }

  @Test
  void aRefusalSaysNothingOfASearchThatCameAfterItsCall() {
    search("shop", 1_000);
    search("shop", 1_000);
    sent.getFirst().refusal().accept(new TidemarkException(ErrorCode.NOT_FOUND, "not yet"));
    assertThat(refusals).containsExactly(ErrorCode.NOT_FOUND);
    assertThat(sent).hasSize(2);
  }

  @Test
  void oneCollectionsSearchesLeaveRoomForAnothers() {
    for (int count = 0; count <= QueryRouter.MAX_WAITING / 2; count++) {
      search("shop", 1_000);
    }
    search("other", 1_000);
    assertThat(refusals).containsExactly(ErrorCode.OVERLOADED);
    assertThat(sent).hasSize(2);
  }

  private void search(String collection, long deadlineMs) {
    searches.add(
        collection,
        new WaitingSearches.Waiter(
            deadlineMs, (_, ended) -> running.add(ended), why -> refusals.add(why.code())));
  }

  @Override
  public void wake(
      Call.Wake call,
      long deadlineMs,
      Consumer<Call.Woken> reply,
      Consumer<TidemarkException> refusal) {
    sent.add(new Sent(call, reply, refusal));
  }

  @Override
  public void used(Call.WakeUsed call) {
    used.add(call);
  }

  @Override
  public long nowMs() {
    return nowMs;
  }
}
