package dev.tidemark.core.keeper;

import static dev.tidemark.core.keeper.Script.INCARNATION;
import static dev.tidemark.core.keeper.Script.UNIT;
import static dev.tidemark.core.keeper.Script.slice;
import static dev.tidemark.core.keeper.Script.version;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.WriteToken;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which messages a node obeys, and what it says. */
class SessionTest {
  private final Script node = new Script(100 * UNIT);

  @BeforeEach
  void serve() {
    node.serve(version(1, "a"));
    node.sent.clear();
  }

  private FromPeer.Hello hello() {
    return node.sent(FromPeer.Hello.class).getLast();
  }

  @Test
  void aRepeatIsIgnored() {
    node.sequence--;
    node.command(List.of(), "shop");
    assertThat(node.decided()).isEmpty();
    assertThat(node.sent).isEmpty();
  }

  @Test
  void aGapEndsTheSession() {
    node.sequence++;
    node.command(List.of(), "shop");
    assertThat(hello().last()).isEqualTo(node.session);

    node.sequence -= 2;
    node.command(List.of(), "shop");
    assertThat(node.decided()).isEmpty();
  }

  @Test
  void aLaterTermFencesTheEarlierOne() {
    node.receive(new ToPeer.Leading(2, WriteToken.FIRST, 60_000));
    assertThat(hello().last()).isEqualTo(new Session(1, 1));
    node.command(List.of(), "shop");
    node.openSession(new Session(1, 2));
    node.command(List.of(), "shop");
    assertThat(node.decided()).isEmpty();
    assertThat(node.sent(FromPeer.Report.class)).isEmpty();
  }

  @Test
  void aSessionForAnotherIncarnationIsIgnored() {
    node.receive(new ToPeer.Open(new Session(1, 2), INCARNATION + 1));
    assertThat(node.sent).isEmpty();
  }

  @Test
  void aNewSessionReportsEverythingAndKeepsItUntilItsFirstCommand() {
    node.openSession(new Session(2, 1));
    assertThat(node.report().sequence()).isZero();
    assertThat(node.report().applied()).isEqualTo(-1);
    assertThat(node.holding().ready()).containsExactly(slice(1));
    assertThat(node.holding().admitting()).isEqualTo(new ReplicaReport.Pin(1, 1));
    node.pass(60_000);
    assertThat(node.decided()).isEmpty();

    node.command(List.of());
    assertThat(node.decided()).isEqualTo("close 1, free a");
  }

  @Test
  void heartbeatsAreEmptyAndSilenceBringsAHello() {
    node.pass(Timing.SILENCE_MS - Timing.TICK_MS);
    assertThat(node.sent(FromPeer.Report.class))
        .hasSizeGreaterThanOrEqualTo(4)
        .allMatch(report -> report.holdings().isEmpty());
    assertThat(node.sent(FromPeer.Hello.class)).isEmpty();
    node.pass(Timing.TICK_MS);
    assertThat(hello().last()).isEqualTo(node.session);
  }
}
