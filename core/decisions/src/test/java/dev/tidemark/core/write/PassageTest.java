package dev.tidemark.core.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PassageTest implements Arrival.Caller {
  private static final WriteToken OLD = new WriteToken(1, 1);
  private static final WriteToken FRESH = new WriteToken(1, 2);

  /** Stands for an attempt that is answered with success. */
  private static final ErrorCode SAVED = ErrorCode.DUPLICATE;

  private ErrorCode fenceRefusal;
  private boolean hungUp;
  private boolean leftUnread;

  @Test
  void aRefusalIsGivenOnlyOnceTheCallIsFenced() {
    assertThat(run(OLD, ErrorCode.BAD_REQUEST, ErrorCode.STALE_TOKEN))
        .containsExactly("send 1.1", "fence", "send 1.1", "BAD_REQUEST");
  }

  @Test
  void aTwinThatCameBeforeTheFenceIsTheAnswer() {
    assertThat(run(null, ErrorCode.BAD_REQUEST, SAVED))
        .containsExactly("send 1.1", "fence", "send 1.1", "saved");
  }

  @Test
  void aRefusalThatCannotBeFencedIsNotFinal() {
    fenceRefusal = ErrorCode.UNAVAILABLE;

    assertThat(run(OLD, ErrorCode.CONFLICT)).containsExactly("send 1.1", "fence", "UNAVAILABLE");
  }

  @Test
  void theCallOfAClientThatHasHungUpIsNotPassedOn() {
    hungUp = true;

    assertThat(run(OLD)).containsExactly("UNAVAILABLE");
    assertThat(run(null)).containsExactly("UNAVAILABLE");
  }

  @Test
  void aNodeFencesWhatItGivesUpForAClientWithoutAToken() {
    assertThat(run(null, ErrorCode.TIMEOUT)).containsExactly("send 1.1", "fence", "TIMEOUT");
    assertThat(run(null, ErrorCode.OVERLOADED)).containsExactly("send 1.1", "OVERLOADED");
    assertThat(run(OLD, ErrorCode.TIMEOUT)).containsExactly("send 1.1", "TIMEOUT");
  }

  @Test
  void aStaleTokenIsNotRenewedForACallThatWaitedInASocket() {
    assertThat(run(null, ErrorCode.STALE_TOKEN, SAVED))
        .containsExactly("send 1.1", "send 1.2", "saved");

    leftUnread = true;
    assertThat(run(null, ErrorCode.STALE_TOKEN)).containsExactly("send 1.1", "UNAVAILABLE");
  }

  /** What happens to a call with the client's token, whose attempts get these answers. */
  private List<String> run(WriteToken own, ErrorCode... answers) {
    var script = new ArrayDeque<>(List.of(answers));
    var events = new ArrayList<String>();
    new Passage<String>(
            new Arrival("k", 0, own, 0, 0, this),
            (token, ended) -> {
              events.add("send " + token);
              ErrorCode code = script.remove();
              if (code == SAVED) {
                ended.done().accept("saved");
              } else {
                WriteToken fresh = code == ErrorCode.STALE_TOKEN ? FRESH : null;
                ended.refused().accept(TidemarkException.withToken(code, "no", fresh));
              }
            },
            ended -> {
              events.add("fence");
              if (fenceRefusal == null) {
                ended.done().accept(new Call.Fenced());
              } else {
                ended.refused().accept(new TidemarkException(fenceRefusal, "no"));
              }
            },
            new Outcome<>(events::add, why -> events.add(why.code().name())))
        .send(OLD);
    return events;
  }

  @Override
  public void hasHungUp(Consumer<Boolean> answer) {
    answer.accept(hungUp);
  }

  @Override
  public boolean wasLeftUnread() {
    return leftUnread;
  }

  @Override
  public void closeAfterReply() {}
}
