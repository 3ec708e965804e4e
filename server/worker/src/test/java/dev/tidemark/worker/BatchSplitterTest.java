package dev.tidemark.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.RowParser;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.tail.TailRows;
import dev.tidemark.model.CollectionSpec;
import org.junit.jupiter.api.Test;

class BatchSplitterTest {
  private static final CollectionSpec SPEC = FakeCoordinator.rules(1, 1).spec();
  private static final String ROWS = new String(WorkerFixture.rows(0, 20_000), UTF_8);

  @Test
  void theLinesOfAllPartsKeepTheirOrder() {
    byte[] body = (ROWS + "{\"id\": \"r0\", \"_delete\": true}").getBytes(UTF_8);
    assertThat(BatchSplitter.parse(SPEC, body)).isEqualTo(new RowParser(SPEC).parseLines(body));
  }

  @Test
  void aBadLineIsNumberedWithinTheWholeBody() {
    byte[] body = (ROWS + "oops\n" + ROWS).getBytes(UTF_8);
    assertThatThrownBy(() -> BatchSplitter.parse(SPEC, body)).hasMessageStartingWith("line 20001:");
  }

  @Test
  void aNullConditionIsRefusedAsItIsInASmallWrite() {
    byte[] body =
        "{'id':'a','_delete':true,'_if':[{'field':'price','gte':1,'lt':null}]}"
            .replace('\'', '"')
            .getBytes(UTF_8);

    assertThatThrownBy(() -> BatchSplitter.parse(SPEC, body)).hasMessageContaining("lt is null");
    assertThatThrownBy(() -> TailRows.check(Engine.configured(), SPEC, body))
        .hasMessageContaining("lt is null");
  }

  @Test
  void aPartMayBeBlank() {
    assertThat(BatchSplitter.parse(SPEC, (ROWS + "\n".repeat(2 << 20)).getBytes(UTF_8)))
        .hasSize(20_000);
  }
}
