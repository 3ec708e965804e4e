package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.CollectionStatus.CopyState;
import dev.tidemark.model.status.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each kind of record is saved only if its collection can be served afterwards. */
class RoomCheckTest {
  private final Rig rig = new Rig();
  private int keys;

  RoomCheckTest() {
    rig.addNodes(1, 1_000 * MB);
    rig.create("shop", 20, 1);
    rig.create("other", 50, 1);
  }

  @Test
  void aMergeThatANodeCouldNotLoadOnItsReturnIsDiscardedOnce() {
    rig.write("other", 16 * MB);
    rig.nodes.get("n1").silent = true;
    rig.planner.disconnected("n1");
    rig.pass(5_000);
    var worker = new FakeWorker(rig);
    var merges = new ArrayList<Job.Fold>();
    for (int seal = 0; seal < 70; seal++) {
      Content rows = rig.content("shop", ShardSet.of(0), 1, 1_000);
      rig.call(rig.submit("shop", new Change.Seal(List.of(rows))));
      merges.addAll(worker.work(1_100, Job.Fold.class));
    }
    List<Long> inputs = merges.getFirst().inputs().stream().map(Segment::id).toList();
    var grown = new Change.Fold(inputs, List.of(rig.content("shop", ShardSet.of(0), 60, 300 * MB)));

    assertThatThrownBy(() -> rig.call(rig.submit("shop", grown))).hasMessageContaining("lacks");
    List.copyOf(worker.running).forEach(work -> worker.end(work, "refused"));
    assertThat(worker.work(5_000, Job.Fold.class)).isEmpty();

    rig.restart("n1", 1_000 * MB);
    rig.pass(5_000);
    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  @Test
  void aMergeThatAnEarlierReleaseSavedWithoutRoomIsMergedAgain() {
    rig.nodes.get("n1").silent = true;
    rig.planner.disconnected("n1");
    rig.pass(5_000);
    for (int seal = 0; seal < 3; seal++) {
      rig.write("shop", 1_000);
    }
    List<Long> inputs =
        rig.state("shop").sealsBehindNext().stream()
            .flatMap(seal -> seal.segments().stream())
            .map(Segment::id)
            .toList();
    StoredObject text = rig.content("shop", ShardSet.of(0), 10, 1_000 * MB).rows();
    var grown =
        new Change.Fold(inputs, List.of(new Content(ShardSet.of(0), 10, 0, text, List.of(), 10)));
    Rig next = leadAfter(CallRules.saved(rig.state("shop").spec(), rig.submit("shop", grown)));

    var worker = new FakeWorker(next);
    next.files = rig.files;
    List<Job.Fold> merges = List.of();
    for (int second = 0; second < 20 && merges.isEmpty(); second++) {
      worker.finish();
      merges = worker.work(1_000, Job.Fold.class);
    }
    Job.Fold again = merges.getFirst();
    var rows = List.of(next.content("shop", ShardSet.of(0), 10, MB));
    next.call(
        next.submit(
            "shop", new Change.Fold(again.inputs().stream().map(Segment::id).toList(), rows)));
    next.pass(1_000);

    assertThat(next.state("shop").waiting()).isEmpty();
  }

  @Test
  void aNewCopyNeedsRoomForThePatchedRowsThatOthersHaveBuilt() {
    rig.write("shop", 10 * MB);
    FakeNode first = rig.nodes.get("n1");
    first.patchedBytes = 200 * MB;
    first.touchAll();
    rig.report(first);
    rig.addNodes(1, 300 * MB);

    rig.call(new Call.SetCopies("shop", 2));
    rig.pass(1_000);

    assertThat(rig.status("shop").placement())
        .noneMatch(
            copy ->
                copy.node().equals("n2")
                    && copy.shards().size() > 15
                    && copy.state() == CopyState.IN_SYNC);
  }

  @Test
  @KnownBug(
      id = "ROOM-3",
      limit = "upgrading.md#damage-that-earlier-releases-did",
      fails = "a job that stores the patched rows")
  void aRollbackThatAnEarlierReleaseSavedWithoutRoomIsCompactedUntilItFits() {
    rollBackPatchesAndFillTheNode();
    Rig next = leadAfter(new CatalogRecord.RolledBack("shop", "patched"), 0);
    next.planner.connected("n1");
    var node = new FakeNode("n1");
    node.neverOpensNextOf.add("shop");
    StoredObject patches = next.state("shop").opening().objects().getLast();
    node.troubles = List.of(new ReplicaReport.Trouble(patches, false, "no room", 200 * MB));
    next.nodes.put("n1", node);
    next.planner.receive(
        "n1", new FromPeer.Hello(next.log.node("n1").orElseThrow().info(), 1, Session.NONE, false));

    assertThat(new FakeWorker(next).work(30_000, Job.class))
        .as("a job that stores the patched rows")
        .anyMatch(job -> job.toString().contains(patches.file() + ","));
  }

  private Rig leadAfter(CatalogRecord record) {
    return leadAfter(record, 1);
  }

  private Rig leadAfter(CatalogRecord record, int nodes) {
    rig.log.apply(new RecordBatch(rig.log.position(), RecordBatch.ANY_TERM, List.of(record)));
    var next = new Rig(rig.log);
    next.addNodes(nodes, 1_000 * MB);
    return next;
  }

  @Test
  void aRollbackNeedsRoomForTheRowsThatItsPatchesGive() {
    rollBackPatchesAndFillTheNode();

    assertThat(refusalsOf(new Call.Rollback("shop", "patched"))).containsExactly(ErrorCode.NO_ROOM);

    rig.restart("n1", 2_000 * MB);
    assertThat(refusalsOf(new Call.Rollback("shop", "patched"))).isEmpty();
  }

  private void rollBackPatchesAndFillTheNode() {
    rig.write("shop", 10 * MB);
    assertThat(refusalsOf(new Call.SetCheckpoint("shop", "plain", true))).isEmpty();
    rig.call(rig.submit("shop", rig.patches("shop", 2_000)));
    assertThat(refusalsOf(new Call.SetCheckpoint("shop", "patched", true))).isEmpty();
    assertThat(refusalsOf(new Call.Rollback("shop", "plain"))).isEmpty();
    rig.write("other", 13 * MB);
  }

  @Test
  void aQuotaStopsOnlyTheDeletesThatMayFreeNothing() {
    rig.write("shop", MB);
    rig.call(new Call.SetQuota("shop", 10 * MB));

    assertThatThrownBy(() -> sealDeletes(10, false)).hasMessageContaining("quota");
    assertThatThrownBy(() -> appendDeletes(10, false)).hasMessageContaining("quota");
    sealDeletes(0, false);
    sealDeletes(10, true);
    appendDeletes(0, false);
    appendDeletes(10, true);
  }

  @ParameterizedTest
  @CsvSource({"10,false", "10,true", "95,false", "95,true"})
  void aRefusalSaysWhenDeletedRowsRevisionsAreItsCause(long liveOfAHundred, boolean byQuota) {
    rig.nodes.get("n1").liveRows = liveOfAHundred;
    rig.write("shop", 15 * MB);
    if (byQuota) {
      rig.call(new Call.SetQuota("shop", 310 * MB));
    } else {
      rig.write("other", 13 * MB);
    }

    String refusal = catchThrowable(() -> rig.write("shop", MB)).getMessage();

    Problem problem = rig.status("shop").problems().getFirst();
    for (String told : List.of(refusal, problem.message() + problem.remedy())) {
      assertThat(told.contains("chiefly of shop, whose revisions")).isEqualTo(liveOfAHundred == 10);
      assertThat(told.contains("delete rows")).isEqualTo(liveOfAHundred == 95);
    }
  }

  @Test
  void linesThatWereWeighedByAnEarlierAnalyzerAreCheckedAgain() {
    var fields = List.of(Field.of("t", FieldType.TEXT));
    Map<String, IndexSettings> indexes = Map.of("t", IndexSettings.Text.named("whitespace"));
    rig.call(new Call.Create(new CollectionSpec("codes", 0, 1, 1, fields, indexes), 0));
    CollectionSpec old = rig.state("codes").spec();
    var lines = List.of(new ShardLines(0, new byte[100], 1, 0, 0, 0));

    rig.call(new Call.SetIndex("codes", "t", IndexSettings.Text.named("folded")));

    assertThatThrownBy(() -> rig.call(Call.Append.of(old, write(false), lines)))
        .hasMessageContaining("checked for another definition");
    rig.call(Call.Append.of(rig.state("codes").spec(), write(false), lines));
    assertThat(rig.state("codes").tail().entries()).hasSize(1);
  }

  @Test
  void anAddedFieldNeedsRoomForAnIndexOfEachSegmentAndKeepsIt() {
    rig.restart("n1", 10 * MB);
    rig.write("other", 150_000);
    IntConsumer add =
        number ->
            rig.call(
                new Call.AddField(
                    "other",
                    Field.of("t" + number, FieldType.TEXT),
                    IndexSettings.Text.named("folded")));

    IntStream.range(0, 30).forEach(add);

    assertThatThrownBy(() -> rig.write("shop", 50_000)).hasMessageContaining("lacks");
    assertThatThrownBy(() -> IntStream.range(30, 60).forEach(add))
        .hasMessageContaining("room for this field's indexes");
    rig.call(new Call.AddField("other", Field.of("price", FieldType.LONG), null));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesNeedRoomOnAShardsOnlyCopyWhileItsNodeIsDown(boolean small) {
    rig.write("other", 18 * MB);
    rig.nodes.get("n1").silent = true;
    rig.planner.disconnected("n1");
    rig.pass(5_000);
    var lines = List.of(new ShardLines(0, new byte[50_000], 1, 0, 0, 0));
    Runnable write =
        small
            ? () -> rig.call(Call.Append.of(rig.state("shop").spec(), write(false), lines))
            : () -> rig.write("shop", MB / 20);

    IntStream.range(0, 20).forEach(_ -> write.run());
    assertThatThrownBy(() -> IntStream.range(0, 100).forEach(_ -> write.run()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.NO_ROOM);
  }

  private void sealDeletes(int revised, boolean findsRows) {
    StoredObject ids = rig.content("shop", ShardSet.of(0), 10, 1_000).rows();
    var seal =
        new Change.Seal(List.of(new Content(ShardSet.of(0), 10, 10, ids, List.of(), revised)));
    rig.call(Call.Submit.of(rig.state("shop").spec(), List.of(write(findsRows)), seal, false));
  }

  private void appendDeletes(int revised, boolean findsRows) {
    var lines = new ShardLines(0, new byte[1_000], 10, 10, revised, 0);
    rig.call(Call.Append.of(rig.state("shop").spec(), write(findsRows), List.of(lines)));
  }

  private Call.Write write(boolean findsRows) {
    return new Call.Write("key" + ++keys, keys, rig.log.token(), null, null, findsRows);
  }

  private <R> List<ErrorCode> refusalsOf(Call<R> call) {
    var refusals = new ArrayList<ErrorCode>();
    var replies = new ArrayList<R>();
    rig.offer(
        new Call.Guarded<>(call, "key" + ++keys, rig.log.token()),
        replies::add,
        why -> refusals.add(why.code()));
    rig.pass(1_000);
    assertThat(replies.size() + refusals.size()).isOne();
    return refusals;
  }
}
