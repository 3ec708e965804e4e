package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.model.Change;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboxTest {
  @Test
  void aPlannerThatIsBehindRefusesSealsAndNothingElse() throws InterruptedException {
    var inbox = new Inbox();
    var seal = new Call.Submit("shop", 1, null, 0, new Change.Seal(List.of()), false);
    for (int i = 0; i < Inbox.BEHIND; i++) {
      inbox.received("w1", new FromPeer.JobEnded(1, i, null, null));
    }
    assertThat(inbox.call(seal)).isCompletedExceptionally();
    assertThat(inbox.call(new Call.Confirm(List.of("shop")))).isNotDone();

    inbox.takeBurst(0);
    assertThat(inbox.call(seal)).isNotDone();
  }
}
