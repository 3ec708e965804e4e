package dev.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.ToPeer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What 0.6.0 says of tails is skipped whatever it is, and the rest of its message is read. */
class UnreadTest {
  private static final List<News> NEWS = List.of(new Gone("shop", List.of(1L, 2L)));

  sealed interface News {}

  record Gone(String collection, List<Long> numbers) implements News {}

  record Command(
      Session session,
      long sequence,
      List<String> assignments,
      List<String> released,
      List<String> restore,
      String directory,
      List<News> tails,
      boolean stayUnready) {}

  record TailReport(Session session, long sequence, List<News> tails) {}

  @Test
  void inACommand() {
    var old = new Command(Session.NONE, 7, List.of(), List.of("gone"), List.of(), "", NEWS, true);
    ToPeer.Command read =
        Codec.<ToPeer.Command>of(ToPeer.Command.class)
            .fromBytes(Codec.<Command>of(Command.class).toBytes(old));
    assertThat(read.tails()).isEmpty();
    assertThat(read.released()).containsExactly("gone");
    assertThat(read.stayUnready()).isTrue();
  }

  @Test
  void inAReport() {
    FromPeer.TailReport read =
        Codec.<FromPeer.TailReport>of(FromPeer.TailReport.class)
            .fromBytes(
                Codec.<TailReport>of(TailReport.class)
                    .toBytes(new TailReport(Session.NONE, 7, NEWS)));
    assertThat(read.tails()).isEmpty();
    assertThat(read.sequence()).isEqualTo(7);
  }
}
