package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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
  void aDraftThatFollowsHasEachAcknowledgedWriteWhenItIsRead() {
    var create = new Call.CreateDraft("shop", "shop/next", null, false, true);
    rig.call(new Call.Guarded<>(create, "draft", rig.log.token()));
    long before = rig.state("shop/next").counters().seal();
    rig.call(append(spec(), row(100)));

    rig.call(new Call.Status("shop/next"));
    assertThat(rig.state("shop/next").counters().seal()).isGreaterThan(before);
  }

  @Test
  void entriesKeepTheirRoomFromOtherWrites() {
    appendLargeRows();
    rig.create("other", 1, 1);

    assertThat(refusal(rig.submit("other", rig.seal("other", 24 * Rig.MB))))
        .isEqualTo(ErrorCode.NO_ROOM);
  }

  @Test
  void anyNumberOfWritesMayWaitToBeServedUntilTheyLag() {
    rig.pass(6_000);
    rig.checks = false;
    var delete = new ShardLines(0, new byte[30], 1, 1, 0, 0);
    IntStream.range(0, 4_500).forEach(_ -> rig.call(append(spec(), row(10))));

    rig.pass(1_000);

    assertThat(refusal(append(spec(), row(10)))).isEqualTo(ErrorCode.BACKLOG);
    assertThat(refusal(append(spec(), delete))).isEqualTo(ErrorCode.BACKLOG);
  }

  @Test
  void aQuotaRefusesSlightWritesAtOnceHasOthersWeighedAndTakesDeletes() {
    rig.write("shop", 8 * Rig.MB);
    rig.call(new Call.SetQuota("shop", 8 * Rig.MB));
    assertThat(refusal(append(spec(), row(100)))).isEqualTo(ErrorCode.OVER_QUOTA);
    assertThat(refusal(append(spec(), row(10_000)))).isEqualTo(ErrorCode.LOG_FULL);
    rig.call(append(spec(), new ShardLines(0, new byte[30], 1, 1, 0, 0)));
    assertThat(rig.state("shop").tail().entries()).hasSize(1);
  }

  @Test
  void aDraftNotesManyWritesAsOneEntryBeforeAnyOtherChange() {
    rig.call(
        new Call.Guarded<>(
            new Call.CreateDraft("shop", "shop/next", null, false, false),
            "draft",
            rig.log.token()));
    IntStream.range(0, 100).forEach(_ -> rig.call(append(spec(), row(100))));
    assertThat(rig.state("shop/next").sinceFork().orElseThrow().entries()).isEmpty();

    rig.write("shop", 1_000);
    assertThat(rig.state("shop/next").sinceFork().orElseThrow().entries())
        .extracting(entry -> entry.segments().getFirst().origin(), ChangesSinceFork.Entry::through)
        .containsExactly(tuple(Segment.Origin.LINES, 100L), tuple(Segment.Origin.SEAL, 101L));
  }

  @Test
  void aTailCountsOnceMoreForEachDraft() {
    appendLargeRows();
    for (String draft : List.of("shop/a", "shop/b")) {
      rig.call(
          new Call.Guarded<>(
              new Call.CreateDraft("shop", draft, null, false, false), draft, rig.log.token()));
    }
    rig.call(append(spec(), row(100)));
    assertThat(rig.log.tailBytesWithCopies()).isEqualTo(3 * rig.log.tailBytes());
    assertThat(new Catalog(rig.log.image()).tailBytesWithCopies())
        .isEqualTo(3 * rig.log.tailBytes());

    rig.call(new Call.Drop("shop/a"));
    assertThat(rig.log.tailBytesWithCopies()).isEqualTo(2 * rig.log.tailBytes());
    rig.call(new Call.Drop("shop"));
    assertThat(rig.log.tailBytesWithCopies()).isZero();
  }

  @Test
  void aDraftsSmallWriteIsLeftToAWorker() {
    var create = new Call.CreateDraft("shop", "shop/next", null, false, false);
    rig.call(new Call.Guarded<>(create, "draft", rig.log.token()));
    CollectionSpec draft = rig.state("shop/next").newestSpec();
    assertThat(refusal(append(draft, row(10)))).isEqualTo(ErrorCode.LOG_FULL);
    assertThat(rig.state("shop/next").waiting()).isEmpty();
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
