package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * What the planner takes into a tail, and what it refuses beside one. There is no worker, so
 * nothing is flushed.
 */
class AppendsTest {
  private static final int LARGE_ROWS = 5;

  private final Rig rig = new Rig();
  private int writes;

  AppendsTest() {
    rig.addNodes(1, 32 * Rig.MB);
    rig.call(
        new Call.Create(
            new CollectionSpec(
                "shop",
                0,
                1,
                1,
                List.of(Field.of("title", FieldType.TEXT)),
                Map.of("title", new IndexSettings.Text("standard"))),
            0));
  }

  @Test
  void rowsForAFieldThatTheCatalogHasLostAreRefused() {
    CollectionSpec lost = spec().withField(Field.of("colour", FieldType.KEYWORD), null);

    assertThat(refusal(append(lost, row(100)))).isEqualTo(ErrorCode.CONFLICT);
    assertThat(refusal(Call.Submit.of(lost, List.of(), rig.seal("shop", 100), false)))
        .isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void rowsThatWereCheckedBeforeAFieldWasAddedAreTaken() {
    CollectionSpec earlier = spec();
    rig.call(new Call.AddField("shop", Field.of("price", FieldType.LONG), null));
    rig.call(append(earlier, row(100)));

    assertThat(rig.state("shop").tail().entries()).hasSize(1);
  }

  @Test
  void patchesAreChargedForTheLargeRowsOfTheTail() {
    appendLargeRows();
    rig.call(append(spec(), new ShardLines(0, new byte[50], 1, 0, 1, 1)));

    assertThat(rig.state("shop").tail().entries().getLast().charge()).isGreaterThan(200_000);
  }

  @Test
  void newIndexSettingsNeedRoomToBuildTheTailAgain() {
    appendLargeRows();

    assertThat(refusal(new Call.SetIndex("shop", "title", new IndexSettings.Text("english"))))
        .isEqualTo(ErrorCode.NO_ROOM);
  }

  @Test
  void entriesThatNoNodeHasMeasuredKeepTheirRoomFromOtherWrites() {
    appendLargeRows();
    rig.create("other", 1, 1);

    assertThat(refusal(rig.submit("other", rig.seal("other", 24 * Rig.MB))))
        .isEqualTo(ErrorCode.NO_ROOM);
  }

  private void appendLargeRows() {
    for (int count = 0; count < LARGE_ROWS; count++) {
      rig.call(append(spec(), row(120_000)));
    }
  }

  private static ShardLines row(int bytes) {
    return new ShardLines(0, new byte[bytes], 1, 0, 0, 0);
  }

  private CollectionSpec spec() {
    return rig.state("shop").spec();
  }

  private Call.Append append(CollectionSpec checked, ShardLines lines) {
    return Call.Append.of(
        checked, new Call.Write("write" + ++writes, writes, rig.log.token()), List.of(lines));
  }

  private ErrorCode refusal(Call<?> call) {
    return catchThrowableOfType(TidemarkException.class, () -> rig.call(call)).code();
  }
}
