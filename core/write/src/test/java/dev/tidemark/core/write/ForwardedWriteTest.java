package dev.tidemark.core.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.calls.Fences;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ForwardedWriteTest implements Arrival.Caller, DelayedTokenSource.Clock {
  private static final WriteToken OLD = new WriteToken(1, 1);
  private static final WriteToken FRESH = new WriteToken(1, 2);

  /** Stands for an attempt that is answered with success. */
  private static final ErrorCode SAVED = ErrorCode.LOG_FULL;

  private final DelayedTokenSource known = new DelayedTokenSource(this);
  private long nowMs;
  private ErrorCode fenceRefusal;
  private boolean hungUp;
  private boolean leftUnread;
  private boolean keyIsPrivate;
  private boolean sentOnce;
  private boolean hangsUpOnAttempt;
  private final List<Boolean> lent = new ArrayList<>();
  private final List<Runnable> watchers = new ArrayList<>();

  @Test
  void aRefusalIsGivenOnlyOnceTheCallIsFenced() {
    assertThat(run(OLD, ErrorCode.BAD_REQUEST, ErrorCode.STALE_TOKEN))
        .containsExactly("send 1.1", "fence", "send 1.1", "BAD_REQUEST");
  }

  @Test
  void everyAttemptSaysWhetherItsTokenIsTheNodes() {
    run(null, ErrorCode.CONFLICT, ErrorCode.CONFLICT);
    run(OLD, ErrorCode.CONFLICT, ErrorCode.FENCED);
    assertThat(lent).containsExactly(true, true, false, false);
  }

  @Test
  void onlyARefusalThatCanHaveNoTwinNeedsNoFence() {
    sentOnce = true;
    assertThat(run(null, ErrorCode.BAD_REQUEST, ErrorCode.FENCED)).contains("fence");

    keyIsPrivate = true;
    assertThat(run(null, ErrorCode.BAD_REQUEST)).containsExactly("send 1.1", "BAD_REQUEST");

    sentOnce = false;
    assertThat(run(null, ErrorCode.BAD_REQUEST, ErrorCode.FENCED)).contains("fence");
  }

  @Test
  void aDuplicateIsFencedLikeAnyOtherFinalReply() {
    assertThat(run(OLD, ErrorCode.DUPLICATE, ErrorCode.STALE_TOKEN))
        .containsExactly("send 1.1", "fence", "send 1.1", "DUPLICATE");
  }

  @Test
  void aTwinThatCameBeforeTheFenceIsTheAnswer() {
    assertThat(run(null, ErrorCode.BAD_REQUEST, SAVED))
        .containsExactly("send 1.1", "fence", "send 1.1", "saved");
  }

  @Test
  void aRefusalThatCannotBeFencedIsNotFinal() {
    fenceRefusal = ErrorCode.UNAVAILABLE;

    assertThat(run(OLD, ErrorCode.CONFLICT))
        .containsExactly("send 1.1", "fence", "fence this request", "UNAVAILABLE");
  }

  @Test
  void aCallThatMayHaveATwinIsNeverSaidToHaveBeenTurnedAway() {
    assertThat(run(OLD, ErrorCode.CONFLICT, ErrorCode.OVERLOADED))
        .containsExactly("send 1.1", "fence", "send 1.1", "UNAVAILABLE");

    fenceRefusal = ErrorCode.BACKLOG;
    assertThat(run(OLD, ErrorCode.CONFLICT))
        .containsExactly("send 1.1", "fence", "fence this request", "UNAVAILABLE");
  }

  @Test
  void aHangUpIsFencedAtOnceWhateverBecomesOfTheAttempt() {
    hangsUpOnAttempt = true;

    assertThat(run(null, ErrorCode.TIMEOUT))
        .containsExactly("send 1.1", "fence this request", "TIMEOUT");
    assertThat(run(null, ErrorCode.BAD_REQUEST, ErrorCode.FENCED))
        .startsWith("send 1.1", "fence this request");
    assertThat(watchers).isEmpty();
  }

  @Test
  void theCallOfAClientThatHasHungUpIsNotPassedOn() {
    hungUp = true;

    assertThat(run(OLD)).containsExactly("UNAVAILABLE");
    assertThat(run(null)).containsExactly("UNAVAILABLE");
  }

  @Test
  void aNodeFencesWhatItStopsWaitingForWithATokenOrWithout() {
    assertThat(run(null, ErrorCode.TIMEOUT))
        .containsExactly("send 1.1", "fence this request", "TIMEOUT");
    assertThat(run(null, ErrorCode.OVERLOADED)).containsExactly("send 1.1", "OVERLOADED");
    assertThat(run(OLD, ErrorCode.TIMEOUT))
        .containsExactly("send 1.1", "fence this request", "TIMEOUT");
  }

  @Test
  void aStaleTokenIsNotRenewedForACallThatWaitedInASocket() {
    assertThat(run(null, ErrorCode.STALE_TOKEN, SAVED))
        .containsExactly("send 1.1", "send 1.2", "saved");

    leftUnread = true;
    assertThat(run(null, ErrorCode.STALE_TOKEN)).containsExactly("send 1.1", "UNAVAILABLE");
  }

  @Test
  void aTokenIsRenewedPastAFenceOnlyForARequestThatCameAfterIt() {
    assertThat(run(null, ErrorCode.FENCED, SAVED)).containsExactly("send 1.1", "UNAVAILABLE");

    nowMs++;
    assertThat(run(null, ErrorCode.FENCED, SAVED)).containsExactly("send 1.1", "send 1.2", "saved");
  }

  @Test
  void aKeyThatWasRefusedHereCanBeSentAgainAtOnce() {
    assertThat(run(null, ErrorCode.BAD_REQUEST, ErrorCode.FENCED)).endsWith("BAD_REQUEST");

    nowMs++;
    assertThat(run(null, ErrorCode.FENCED, SAVED)).endsWith("saved");
  }

  @Test
  void aClientIsToldOnlyThatItsFencedTokenIsStale() {
    assertThat(run(OLD, ErrorCode.FENCED)).containsExactly("send 1.1", "STALE_TOKEN");
  }

  /** What happens to a call with the client's token, whose attempts get these answers. */
  private List<String> run(WriteToken own, ErrorCode... answers) {
    var script = new ArrayDeque<>(List.of(answers));
    var events = new ArrayList<String>();
    new ForwardedWrite<String>(
            new Arrival(1, "k", 0, own, 0, nowMs, this, keyIsPrivate, List.of()),
            known,
            (token, ended) -> {
              events.add("send " + token);
              lent.add(token.lent());
              if (hangsUpOnAttempt) {
                watchers.forEach(Runnable::run);
              }
              ErrorCode code = script.remove();
              if (code == SAVED) {
                ended.done().accept("saved");
              } else {
                WriteToken fresh = code.httpStatus() == 412 ? FRESH : null;
                ended
                    .refused()
                    .accept(TidemarkException.withToken(code, "no", fresh).ofOnlyAttempt(sentOnce));
              }
            },
            (key, ended) -> {
              events.add(key.equals("k") ? "fence" : key);
              if (fenceRefusal == null) {
                ended.done().accept(new Call.Fenced());
              } else {
                ended.refused().accept(new TidemarkException(fenceRefusal, "no"));
              }
            },
            key -> events.add(key.equals(Fences.ofRequest("k", 1)) ? "fence this request" : key),
            new Outcome<>(events::add, why -> events.add(why.code().name())))
        .send(OLD);
    return events;
  }

  @Override
  public void hasHungUp(Consumer<Boolean> answer) {
    answer.accept(hungUp);
  }

  @Override
  public Runnable onHangUp(Runnable task) {
    watchers.add(task);
    return () -> watchers.remove(task);
  }

  @Override
  public boolean wasLeftUnread() {
    return leftUnread;
  }

  @Override
  public void closeAfterReply() {}

  @Override
  public long nowMs() {
    return nowMs;
  }

  @Override
  public void after(long delayMs, Runnable task) {}
}
