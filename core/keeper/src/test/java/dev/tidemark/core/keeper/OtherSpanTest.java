package dev.tidemark.core.keeper;

import static dev.tidemark.core.keeper.Script.UNIT;
import static dev.tidemark.core.keeper.Script.version;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Session;
import dev.tidemark.model.TailSpan;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two leaders name one version, and may differ on where its segments end in the tail. */
class OtherSpanTest {
  @ParameterizedTest
  @CsvSource({"0, 2", "2, 0", "2, 2"})
  void itIsOpenedAgainOnlyIfTheyDo(long first, long second) {
    var node = new Script(8 * UNIT);
    node.serve(version(2, "a").with(TailSpan.at(first)));
    node.openSession(new Session(2, 1));
    node.assign(version(2, "a").with(TailSpan.at(second)), null);

    assertThat(node.decided()).isEqualTo(first == second ? "" : "close 2, open 2");
  }
}
