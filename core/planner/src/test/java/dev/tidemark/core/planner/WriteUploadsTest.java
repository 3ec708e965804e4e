package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.calls.Fences;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.WriteToken;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The client has hung up on request 1, whose upload ends while request 2 has only begun its own.
 */
class WriteUploadsTest {
  private static final String SHOP = "shop";

  private final Rig rig = new Rig();
  private WriteToken token;

  @BeforeEach
  void hangUpOnTheFirst() {
    rig.addNodes(1, 100 * MB);
    rig.create(SHOP, 1, 1);
    token = rig.log.token();
    admit(1, 7);
    fence(Fences.ofRequest("k", 1));
  }

  @Test
  void theFirstIsSavedForTheSecond() {
    admit(2, 7);

    long change = submit(1).change();

    assertThat(submit(2)).isEqualTo(new Call.Saved(change, true));
  }

  @Test
  void butNotIfThereIsNone() {
    assertFenced();
  }

  @Test
  void norIfThatHasAnotherBody() {
    admit(2, 8);
    assertFenced();
  }

  @Test
  void norIfItsCallerHasHungUpToo() {
    admit(2, 7);
    fence(Fences.ofRequest("k", 2));
    assertFenced();
  }

  @Test
  void norIfTheCallWasGivenUp() {
    admit(2, 7);
    fence("k");
    assertFenced();
  }

  /** A full queue may refuse its seal, and the planner would never hear of that. */
  @Test
  void norForOneThatRidesInTheLog() {
    rig.call(new Call.Admit(SHOP, new Call.Write("k", 7, token.forRequest(2)), 100));
    assertFenced();
  }

  private void assertFenced() {
    assertThatThrownBy(() -> submit(1)).hasFieldOrPropertyWithValue("code", ErrorCode.FENCED);
  }

  private void admit(long request, long digest) {
    rig.call(new Call.Admit(SHOP, new Call.Write("k", digest, token.forRequest(request)), MB));
  }

  private void fence(String key) {
    rig.call(new Call.Fence(SHOP, List.of(key)));
  }

  private Call.Saved submit(long request) {
    var write = new Call.Write("k", 7, token.forRequest(request));
    return rig.call(
        Call.Submit.of(rig.state(SHOP).spec(), List.of(write), rig.seal(SHOP, 1_000), false));
  }
}
