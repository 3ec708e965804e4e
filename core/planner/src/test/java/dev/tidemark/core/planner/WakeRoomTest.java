package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Copy;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Residency;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing takes the room that a sleeper needs to wake. Nodes have 100 MB. */
class WakeRoomTest {
  private Rig rig = new Rig();
  private int writes;

  @Test
  void aFeedDoesNotTakeItWhileItsNodeRestarts() {
    rig.addNodes(2, 100 * MB);
    sleeper(1, 50);
    rig.create("feed", 1, 2);
    fill(() -> rig.write("feed", MB));

    for (String node : List.of("n1", "n2")) {
      rig.pass(10_000);
      rig.nodes.get(node).silent = true;
      rig.planner.disconnected(node);
      rig.pass(5_000);
      fill(() -> rig.write("feed", MB));
      rig.restart(node, 100 * MB);
    }

    assertThat(wakes("sleeper")).isTrue();
  }

  @Test
  void smallWritesOfANeighbourDoNotTakeIt() {
    rig.addNodes(1, 100 * MB);
    sleeper(1, 50);
    rig.create("feed", 1, 1);
    for (int each = 0; each < 40; each++) {
      rig.write("feed", MB);
    }
    rig.pass(10_000);

    var lines = List.of(new ShardLines(0, new byte[100_000], 1, 0, 0, 0));
    fill(() -> rig.call(Call.Append.of(rig.state("feed").spec(), write(false), lines)));

    assertThat(wakes("sleeper")).isTrue();
  }

  @Test
  void aNeighboursDeletesDoNotTakeIt() {
    rig.addNodes(1, 100 * MB);
    sleeper(1, 50);
    rig.create("feed", 1, 1);
    fill(() -> rig.write("feed", MB));

    delete("feed", false, false);
    fill(() -> delete("feed", false, false));

    assertThat(wakes("sleeper")).isTrue();
  }

  @Test
  void aNeighbourCanStillDeleteOnceASmallerBudgetHasNoRoomForBoth() {
    rig.addNodes(1, 100 * MB);
    sleeper(1, 50);
    rig.create("feed", 1, 1);
    fill(() -> rig.write("feed", MB));
    rig.restart("n1", 70 * MB);

    delete("feed", false, false);

    assertThat(rig.state("feed").waiting()).isEmpty();
  }

  @Test
  void aSleepersOwnDeletesWithRevisionsDoNotTakeIt() {
    rig.addNodes(1, 100 * MB);
    sleeper(1, 90);

    fill(() -> delete("sleeper", true, true));

    assertThat(wakes("sleeper")).isTrue();
  }

  @Test
  void aFullSleeperTakesAllDeletesThatHaveConditionsAndNoRevisions() {
    rig.addNodes(1, 100 * MB);
    sleeper(1, 90);

    for (int batch = 0; batch < 40; batch++) {
      delete("sleeper", true, write(false).withLines(10, true));
    }

    assertThat(rig.state("sleeper").counters().change()).isEqualTo(130);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sleeper", "feed"})
  void aSleeperThatAnEarlierReleaseFilledWakesWhateverTheSynonymsTake(String withSynonyms) {
    rig.addNodes(1, MB);
    rig.create("feed", 1, 1);
    rig.call(new Call.Create(onDemand(1, 1), 0));
    fill(() -> rig.write("sleeper", 10_000));
    List<List<String>> groups =
        IntStream.range(0, 3_000).mapToObj(at -> List.of("word" + at, "w" + at)).toList();
    var unweighed =
        new CatalogRecord.Redefined(
            withSynonyms, rig.state(withSynonyms).spec().withSynonyms(groups));
    leadAfter(unweighed, MB);

    fill(() -> rig.write("feed", 10_000));
    assertThat(wakes("sleeper")).isTrue();
    assertThatThrownBy(() -> rig.write("sleeper", 10_000)).hasMessageContaining("could not wake");
  }

  @Test
  @KnownBug(id = "WAKE-4", fails = "could not wake")
  void aFullSleeperTakesAllDeletesWithRevisionsThatFindTheirRows() {
    rig.addNodes(1, 100 * MB);
    sleeper(1, 90);

    for (int batch = 0; batch < 20; batch++) {
      delete("sleeper", true, true);
    }

    assertThat(wakes("sleeper")).isTrue();
  }

  @ParameterizedTest
  @EnumSource(Residency.class)
  void smallDeletesOnAFullNodeNeedNeitherWorkerNorStore(Residency residency) {
    rig.addNodes(1, 100 * MB);
    rig.call(new Call.Create(onDemand(1, 1).withResidency(residency), 0));
    for (long bytes = MB; bytes > 100; bytes /= 8) {
      long each = bytes;
      fill(() -> rig.write("sleeper", each));
    }

    for (int revised = 0; revised <= 10; revised++) {
      var lines = List.of(new ShardLines(0, new byte[500], 10, 10, revised, 0));
      rig.call(Call.Append.of(rig.state("sleeper").spec(), write(false), lines));
    }

    assertThat(rig.state("sleeper").tail().entries()).hasSize(11);
    assertThat(wakes("sleeper")).isTrue();
  }

  @Test
  void aSleeperWakesHoweverManyFieldsItHasGained() {
    sleeperOfManySegments(8 * MB);
    addManyTextFields();
    rig.restart("n1", 4 * MB);

    assertThat(wakes("sleeper")).isTrue();
  }

  @Test
  void aSleeperTakesNeitherFieldsNorRowsInTheRoomOfTheIndexesThatItsRewritesAdd() {
    sleeperOfManySegments(4 * MB);

    assertThatThrownBy(this::addManyTextFields).hasMessageContaining("this field's indexes");
    var lines = List.of(new ShardLines(0, new byte[50_000], 1, 0, 0, 0));
    assertThatThrownBy(
            () -> rig.call(Call.Append.of(rig.state("sleeper").spec(), write(false), lines)))
        .hasMessageContaining("must be built as a seal");
    rig.call(new Call.AddField("sleeper", Field.of("price", FieldType.LONG), null));
    assertThat(wakes("sleeper")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesANeighbourTakeThatRoom(boolean underANewPlanner) {
    sleeperOfManySegments(8 * MB);
    addManyTextFields();
    if (underANewPlanner) {
      leadAfter(new CatalogRecord.Redefined("sleeper", rig.state("sleeper").spec()), 8 * MB);
    }
    rig.create("feed", 1, 1);
    fill(() -> rig.write("feed", 100_000));

    List<Piece> old = rig.state("sleeper").current().pieces();
    rig.rewrite("sleeper");
    rig.pass(5_000);

    assertThat(wakes("sleeper")).isTrue();
    rig.pass(5_000);
    long left = rig.state("sleeper").current().pieces().stream().filter(old::contains).count();
    assertThat(left).as("segments whose rewrites had no room").isZero();
  }

  @Test
  void aSleeperWakesInTheRoomOfIndexesThatANeighbourWasNeverAdmittedFor() {
    rig.addNodes(1, 8 * MB);
    rig.create("feed", 60, 1);
    rig.write("feed", 10_000);
    rig.call(new Call.Create(onDemand(1, 1), 0));
    fill(() -> rig.write("sleeper", 100_000));
    CollectionSpec wider = rig.state("feed").spec();
    for (int each = 0; each < 40; each++) {
      var field = Field.of("t" + each, FieldType.TEXT);
      wider = new Call.AddField("feed", field, IndexSettings.Text.named("folded")).applyTo(wider);
    }
    leadAfter(new CatalogRecord.Redefined("feed", wider), 8 * MB);

    assertThat(wakes("sleeper")).isTrue();
    rig.pass(5_000);
    assertThat(wakes("sleeper")).as("once the room has been planned again").isTrue();
    assertThatThrownBy(() -> rig.write("sleeper", 100_000)).hasMessageContaining("could not wake");
    assertThatThrownBy(() -> rig.write("feed", 1_000)).isInstanceOf(TidemarkException.class);
  }

  /** Has a new planner find a record that an earlier release saved. */
  private void leadAfter(CatalogRecord record, long budget) {
    rig.log.apply(new RecordBatch(rig.log.position(), RecordBatch.ANY_TERM, List.of(record)));
    int files = rig.files;
    rig = new Rig(rig.log);
    rig.files = files;
    rig.addNodes(1, budget);
    rig.pass(10_000);
  }

  private void sleeperOfManySegments(long budget) {
    rig.addNodes(1, budget);
    rig.call(new Call.Create(onDemand(60, 1), 0));
    rig.write("sleeper", 30_000);
  }

  private void addManyTextFields() {
    for (int each = 0; each < 40; each++) {
      var field = Field.of("t" + each, FieldType.TEXT);
      rig.call(new Call.AddField("sleeper", field, IndexSettings.Text.named("folded")));
    }
  }

  @Test
  void aCollectionThatCouldNotWakeStaysInMemory() {
    rig.addNodes(1, 100 * MB);
    rig.create("feed", 1, 1);
    fill(() -> rig.write("feed", MB / 4));
    fill(() -> delete("feed", true, false));

    assertThatThrownBy(() -> rig.call(new Call.SetResidency("feed", Residency.ON_DEMAND)))
        .hasMessageContaining("which the nodes lack");
  }

  @Test
  void aNodeThatRowsHaveFilledLetsACollectionGoOnDemand() {
    rig.addNodes(1, 100 * MB);
    rig.create("feed", 1, 1);
    fill(() -> rig.write("feed", MB));

    rig.call(new Call.SetResidency("feed", Residency.ON_DEMAND));

    assertThat(wakes("feed")).isTrue();
  }

  @Test
  void aDrainWaitsUntilTheOtherNodesHaveIt() {
    rig.addNodes(2, 100 * MB);
    rig.call(new Call.Create(onDemand(60, 1), 0));
    rig.write("sleeper", MB);
    rig.write("sleeper", MB);

    rig.call(new Call.Drain("n2", true));
    assertThat(node("n2").safeToStop()).isFalse();
    rig.pass(10_000);
    assertThat(node("n2").safeToStop()).isFalse();

    rig.addNodes(1, 100 * MB);
    rig.pass(2_000);
    assertThat(node("n2").safeToStop()).isTrue();
  }

  @Test
  void aDrainGoesOnWaitingUnderANewLeader() {
    rig.addNodes(2, 100 * MB);
    rig.call(new Call.Create(onDemand(60, 1), 0));
    rig.write("sleeper", MB);
    rig.write("sleeper", MB);
    rig.call(new Call.Drain("n2", true));

    rig = new Rig(rig.log);
    rig.addNodes(2, 100 * MB);
    new FakeWorker(rig).compactions(1); // Its heartbeat ends the roll call.
    var answers = new ArrayList<NodeStatus>();
    for (; rig.now < 5_000; rig.pass(1)) {
      rig.offer(new Call.ListNodes(), all -> answers.add(all.nodes().getLast()), _ -> {});
    }
    assertThat(answers).isNotEmpty().noneMatch(NodeStatus::safeToStop);

    rig.addNodes(1, 100 * MB);
    rig.pass(2_000);
    assertThat(node("n2").safeToStop()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainGoesOnWaitingWhileItsNodeIsDown(boolean newLeader) {
    rig.addNodes(2, 100 * MB);
    rig.call(new Call.Create(onDemand(60, 1), 0));
    rig.write("sleeper", MB);
    rig.write("sleeper", MB);
    rig.call(new Call.Drain("n2", true));
    if (newLeader) {
      rig = new Rig(rig.log);
      rig.addNodes(1, 100 * MB);
    } else {
      rig.nodes.get("n2").silent = true;
    }

    for (int step = 0; step < 12; step++) {
      rig.pass(5_000);
      assertThat(node("n2").safeToStop()).as("at %d ms", rig.now).isFalse();
    }

    rig.addNode(new NodeInfo("n3", "n3", "n3", "n3", "", 100 * MB, 8));
    rig.pass(2_000);
    assertThat(node("n2").safeToStop()).isTrue();
    assertThat(wakes("sleeper")).isTrue();
  }

  @Test
  void aDrainWaitsWhileTheNodeThatHasTheRoomIsDown() {
    rig.addNodes(2, 100 * MB);
    sleeper(1, 50);
    rig.nodes.get("n1").silent = true;
    rig.pass(5_000);

    rig.call(new Call.Drain("n2", true));
    assertThat(node("n2").safeToStop()).isFalse();

    rig.restart("n1", 100 * MB);
    rig.pass(2_000);
    assertThat(node("n2").safeToStop()).isTrue();
  }

  @Test
  void aDrainThatItHoldsUpMovesNothing() {
    rig.addNodes(3, 100 * MB);
    sleeper(2, 40);
    rig.create("feed", 12, 2);
    for (int each = 0; each < 5; each++) {
      rig.writePatiently("feed", MB);
    }
    rig.pass(30_000);
    List<Copy> before = rig.state("feed").placement().serving();

    for (String node : rig.nodes.keySet()) {
      rig.call(new Call.Drain(node, true));
      rig.pass(10_000);
      assertThat(rig.state("feed").placement().serving()).as(node).isEqualTo(before);
      rig.call(new Call.Drain(node, false));
    }
  }

  private static CollectionSpec onDemand(int shards, int copies) {
    return new CollectionSpec("sleeper", 0, shards, copies, List.of(), Map.of())
        .withResidency(Residency.ON_DEMAND);
  }

  private void sleeper(int copies, int megabytes) {
    rig.call(new Call.Create(onDemand(1, copies), 0));
    for (int each = 0; each < megabytes; each++) {
      rig.write("sleeper", MB);
    }
  }

  private Call.Write write(boolean findsRows) {
    return new Call.Write("write" + ++writes, writes, rig.log.token(), null, null, findsRows);
  }

  private void delete(String name, boolean revised, boolean findsRows) {
    delete(name, revised, write(findsRows));
  }

  private void delete(String name, boolean edits, Call.Write write) {
    StoredObject ids = rig.content(name, ShardSet.of(0), 10, MB / 4).rows();
    var deletes = new Content(ShardSet.of(0), 10, 10, ids, List.of(), edits ? 10 : 0);
    var seal = new Change.Seal(List.of(deletes));
    rig.call(Call.Submit.of(rig.state(name).spec(), List.of(write), seal, false));
  }

  private static void fill(Runnable write) {
    for (int each = 0; each < 400; each++) {
      try {
        write.run();
      } catch (TidemarkException _) {
        return;
      }
    }
    throw new AssertionError("no write was refused");
  }

  private boolean wakes(String name) {
    rig.offer(new Call.Wake(name, 1), _ -> {}, _ -> {});
    rig.pass(500);
    return !rig.state(name).isAsleep();
  }

  private NodeStatus node(String id) {
    return rig.call(new Call.ListNodes()).nodes().stream()
        .filter(each -> each.id().equals(id))
        .findFirst()
        .orElseThrow();
  }
}
