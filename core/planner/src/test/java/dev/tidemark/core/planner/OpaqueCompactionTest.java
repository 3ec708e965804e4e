package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Reindex;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An own engine lets the rows of a segment with a higher change hide those of a lower one. */
class OpaqueCompactionTest {
  private static final String SHOP = "shop";
  private static final String DRAFT = "shop/copy";
  private static final int SHARDS = 2;
  private static final int IDS = 8;

  private final Rig rig = new Rig();
  private final Map<StoredObject, Map<Integer, Integer>> files = new HashMap<>();

  @BeforeEach
  void create() {
    rig.addNodes(1, 1_000 * MB);
    var spec = new CollectionSpec(SHOP, 0, SHARDS, 1, List.of(), Map.of());
    rig.call(new Call.Create(spec.withEngine("sum").withSettings(Map.of()), 0));
  }

  static IntStream seeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noCompactionThatIsSavedChangesWhichRowIsNewest(int seed) {
    var dice = new Random(seed);
    var newest = new HashMap<Integer, Integer>();
    for (int step = 0; step < 80; step++) {
      if (dice.nextInt(3) == 0) {
        var rows = new HashMap<Integer, Integer>();
        dice.ints(3, 0, IDS).forEach(id -> rows.put(id, dice.nextInt()));
        seal(SHOP, rows);
        newest.putAll(rows);
      } else {
        List<Piece> inputs = served(SHOP).stream().filter(_ -> dice.nextInt(4) == 0).toList();
        try {
          compact(SHOP, inputs, shownBy(inputs));
        } catch (TidemarkException refusal) {
          assertThat(refusal).hasMessageFindingMatch("lies between|being replaced|one input");
        }
      }
      rig.nodes.get("n1").stages = dice.nextBoolean();
      rig.nodes.get("n1").touchAll();
      rig.pass(200);
      assertThat(shownBy(served(SHOP))).isEqualTo(newest);
      assertThat(shownBy(saved(SHOP))).isEqualTo(newest);
    }
  }

  @Test
  void neighboursAreJoinedAndOthersOnlyRemoved() {
    IntStream.range(0, 4).forEach(price -> seal(SHOP, Map.of(0, price)));
    List<Piece> all = served(SHOP);

    List<Piece> apart = List.of(all.get(0), all.get(3));
    assertThatThrownBy(() -> compact(SHOP, apart, shownBy(apart)))
        .hasMessageContaining("segment 2 of shard 0 lies between");
    compact(SHOP, all.subList(1, 3), Map.of(0, 2));
    assertThat(shownBy(served(SHOP))).isEqualTo(Map.of(0, 3));
    compact(SHOP, apart, Map.of());
    assertThat(shownBy(served(SHOP))).isEqualTo(Map.of(0, 2));
  }

  @Test
  void aCopyThatFollowsKeepsItsOwnOrder() {
    seal(SHOP, Map.of(0, 10));
    makeFollowingCopy();
    seal(DRAFT, Map.of(0, 99));
    seal(SHOP, Map.of(4, 5));
    rig.pass(1_000);

    compact(SHOP, served(SHOP), Map.of(0, 10, 4, 5));
    rig.pass(1_000);

    assertThat(shownBy(served(DRAFT))).isEqualTo(Map.of(0, 99, 4, 5));
  }

  @Test
  void aWaitingSealsSegmentIsReplacedInItsPlaceAlsoInACopyThatFollows() {
    seal(SHOP, Map.of(0, 1));
    makeFollowingCopy();
    FakeNode node = stopLoading();
    seal(SHOP, Map.of(0, 2, 1, 2));
    seal(SHOP, Map.of(0, 3));
    List<Piece> bad = saved(SHOP).subList(1, 2);

    assertThatThrownBy(() -> compact(SHOP, saved(SHOP).subList(0, 2), Map.of()))
        .hasMessageContaining("not in current");
    compact(SHOP, bad, Map.of(0, 20, 4, 20));
    assertThatThrownBy(() -> compact(SHOP, bad, Map.of())).hasMessageContaining("not in current");
    finishLoading(node);

    for (String name : List.of(SHOP, DRAFT)) {
      assertThat(shownBy(served(name))).isEqualTo(Map.of(0, 3, 1, 2, 4, 20));
      assertThat(Piece.objectsOf(served(name))).doesNotContainAnyElementsOf(Piece.objectsOf(bad));
    }
  }

  @Test
  void aReplacementThatWouldNeverFitIsRefused() {
    seal(SHOP, Map.of(0, 1));
    stopLoading();
    seal(SHOP, Map.of(0, 2));
    Content huge = rig.content(SHOP, ShardSet.of(0), 1, 2_000 * MB);

    assertThatThrownBy(() -> replace(SHOP, saved(SHOP).subList(1, 2), List.of(huge)))
        .isInstanceOf(TidemarkException.class);
    assertThat(shownBy(saved(SHOP))).isEqualTo(Map.of(0, 2));
  }

  @Test
  void aSealAltersServedAndWaitingSegmentsInOneVersionAlsoInACopyThatFollows() {
    seal(SHOP, Map.of(0, 1));
    makeFollowingCopy();
    FakeNode node = stopLoading();
    seal(SHOP, Map.of(1, 2));
    Index marks = index("marks", 1_000);
    submit(new Change.Seal(segments(SHOP, Map.of(4, 3)), List.of(1L), List.of(adding(2, marks))));

    assertThat(shownBy(served(SHOP))).isEqualTo(Map.of(0, 1));
    assertThat(shownBy(SavedRows.of(rig.state(SHOP)).pieces())).isEqualTo(Map.of(1, 2, 4, 3));
    assertThat(rig.state(SHOP).files()).contains(marks.object().file());
    finishLoading(node);
    for (String name : List.of(SHOP, DRAFT)) {
      assertThat(shownBy(served(name))).isEqualTo(Map.of(1, 2, 4, 3));
      assertThat(served(name).getFirst().content().indexes()).containsExactly(marks);
    }
    assertThat(rig.state(DRAFT).sinceFork().orElseThrow().missed()).isNull();
  }

  @Test
  void aDraftThatCannotTakeARemovalOverHasMissedIt() {
    seal(SHOP, Map.of(0, 1));
    makeFollowingCopy();
    compact(DRAFT, served(DRAFT), Map.of(0, 1));
    submit(removing(1));
    assertThat(rig.state(DRAFT).sinceFork().orElseThrow().missed()).contains("seal that removes");
  }

  @Test
  void noSegmentWaitsForBothASealAndAReplacement() {
    seal(SHOP, Map.of(0, 1, 1, 1, 2, 1));
    stopLoading();
    submit(removing(1));
    compact(SHOP, served(SHOP).subList(1, 2), Map.of(1, 1));
    submit(new Change.Swap(3, index("marks", 1_000)));
    seal(SHOP, Map.of(5, 1));
    List<Piece> newest = List.of(saved(SHOP).getLast());
    submit(removing(newest.getFirst().id()));

    assertThatThrownBy(() -> compact(SHOP, served(SHOP).subList(0, 1), Map.of(0, 1)))
        .hasMessageContaining("a seal that waits");
    assertThatThrownBy(() -> compact(SHOP, newest, Map.of(5, 1)))
        .hasMessageContaining("a seal that waits");
    assertThatThrownBy(() -> submit(new Change.Swap(1, index("marks", 1_000))))
        .hasMessageContaining("a seal that waits");
    assertThatThrownBy(() -> submit(removing(1))).hasMessageContaining("is gone");
    assertThatThrownBy(() -> submit(removing(2))).hasMessageContaining("compaction that waits");
    assertThatThrownBy(() -> submit(reindexing(3, index("marks", 1_000))))
        .hasMessageContaining("waits for a swap");
  }

  @Test
  void aSealsIndexesNeedRoomAndItsRemovalsNone() {
    seal(SHOP, Map.of(0, 1));
    assertThatThrownBy(() -> submit(reindexing(1, index("huge", 2_000 * MB))))
        .hasMessageContaining("lacks");
    rig.call(new Call.SetQuota(SHOP, 1L));
    submit(removing(1));
    assertThat(served(SHOP)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3})
  void aSealIsWithdrawnOnlyAfterThoseThatBuildOnIt(long reindexedOrAdded) {
    seal(SHOP, Map.of(0, 1, 1, 1));
    stopLoading();
    List<Reindex> marks = List.of(adding(2, index("marks", 1_000)));
    long first = submit(SHOP, new Change.Seal(segments(SHOP, Map.of(4, 2)), List.of(1L), marks));
    long second = submit(SHOP, replacing(SHOP, reindexedOrAdded, Map.of(5, 3)));
    seal(SHOP, Map.of(2, 4));

    assertThatThrownBy(() -> submit(new Change.Withdraw(first)))
        .hasMessageContaining("withdraw seal " + second);
    submit(new Change.Withdraw(second));
    submit(new Change.Withdraw(first));
    assertThat(shownBy(saved(SHOP))).isEqualTo(Map.of(0, 1, 1, 1, 2, 4));
  }

  @Test
  void aCopyThatHasBuiltOnASealMissesItsWithdrawal() {
    seal(SHOP, Map.of(0, 1));
    makeFollowingCopy();
    stopLoading();
    long first = submit(SHOP, replacing(SHOP, 1, Map.of(1, 2)));
    submit(DRAFT, replacing(DRAFT, saved(DRAFT).getLast().id(), Map.of(2, 3)));
    submit(new Change.Withdraw(first));
    assertThat(rig.state(DRAFT).sinceFork().orElseThrow().missed()).contains("withdrawal");
  }

  @Test
  void aCopyThatNeverHadWhatASealRemovesCannotWithdrawIt() {
    seal(SHOP, Map.of(0, 1));
    stopLoading();
    long bad = submit(SHOP, replacing(SHOP, 1, Map.of(0, 2)));
    makeFollowingCopy();
    assertThatThrownBy(() -> submit(DRAFT, new Change.Withdraw(bad)))
        .hasMessageContaining("make the draft again");
  }

  @Test
  void norCanItOnceTheCollectionHasWithdrawnIt() {
    seal(SHOP, Map.of(0, 1));
    stopLoading();
    long bad = submit(SHOP, replacing(SHOP, 1, Map.of(0, 2)));
    makeFollowingCopy();
    submit(new Change.Withdraw(bad));
    assertThatThrownBy(() -> submit(DRAFT, new Change.Withdraw(bad)))
        .hasMessageContaining("make the draft again");
  }

  @Test
  void norOneThatWasServedBeforeTheCopyWasMade() {
    seal(SHOP, Map.of(0, 1));
    long served = submit(SHOP, replacing(SHOP, 1, Map.of(0, 2)));
    stopLoading();
    long plain = submit(SHOP, new Change.Seal(segments(SHOP, Map.of(1, 1))));
    makeFollowingCopy();
    assertThatThrownBy(() -> submit(DRAFT, new Change.Withdraw(served)))
        .hasMessageContaining("make the draft again");
    submit(DRAFT, new Change.Withdraw(plain));
    assertThat(shownBy(saved(DRAFT))).isEqualTo(Map.of(0, 2));
  }

  @Test
  void norOneThatALaterSealHadBuiltOnByThen() {
    stopLoading();
    long first = submit(SHOP, new Change.Seal(segments(SHOP, Map.of(0, 1, 1, 1))));
    submit(SHOP, replacing(SHOP, 1, Map.of(0, 2)));
    makeFollowingCopy();
    assertThatThrownBy(() -> submit(DRAFT, new Change.Withdraw(first)))
        .hasMessageContaining("make the draft again");
  }

  @Test
  void aDraftThatReplacesItsOwnSegmentKeepsTheCollectionsLaterWritesOnTop() {
    makeFollowingDraft(false);
    seal(DRAFT, Map.of(0, 1, 4, 1));
    seal(SHOP, Map.of(0, 99));
    rig.pass(3_000);
    assertThat(shownBy(served(DRAFT))).isEqualTo(Map.of(0, 99, 4, 1));

    submit(DRAFT, replacing(DRAFT, served(DRAFT).getFirst().id(), Map.of(0, 2, 1, 2)));
    rig.pass(3_000);
    assertThat(shownBy(served(DRAFT))).isEqualTo(Map.of(0, 99, 1, 2));
  }

  @Test
  void soDoesOneThatWithdrawsItsOwnSealAndSendsAnother() {
    makeFollowingDraft(false);
    FakeNode node = stopLoading();
    long bad = submit(DRAFT, new Change.Seal(segments(DRAFT, Map.of(0, 1, 4, 1))));
    seal(SHOP, Map.of(0, 99));
    rig.pass(3_000);

    submit(DRAFT, new Change.Withdraw(bad));
    submit(DRAFT, new Change.Seal(segments(DRAFT, Map.of(0, 2, 1, 2))));
    finishLoading(node);
    assertThat(shownBy(served(DRAFT))).isEqualTo(Map.of(0, 99, 1, 2));
  }

  @Test
  void aDraftsSealIsWithdrawnWholeWhateverIsWrittenMeanwhile() {
    makeFollowingDraft(false);
    seal(DRAFT, Map.of(0, 1));
    FakeNode node = stopLoading();
    long bad = submit(DRAFT, replacing(DRAFT, served(DRAFT).getFirst().id(), Map.of(0, 2)));
    seal(SHOP, Map.of(1, 3));
    rig.pass(3_000);
    seal(DRAFT, Map.of(2, 4));

    submit(DRAFT, new Change.Withdraw(bad));
    finishLoading(node);
    assertThat(shownBy(served(DRAFT))).isEqualTo(Map.of(0, 1, 1, 3, 2, 4));
  }

  private Change replacing(String name, long segment, Map<Integer, Integer> rows) {
    return new Change.Seal(segments(name, rows), List.of(segment), List.of());
  }

  private Index index(String name, long bytes) {
    StoredObject object = rig.content(SHOP, ShardSet.of(0), 1, bytes).rows();
    return new Index(name, new IndexSettings.Opaque(Map.of()), object);
  }

  private static Reindex adding(long segment, Index index) {
    return new Reindex(segment, List.of(index), List.of());
  }

  private static Change reindexing(long segment, Index index) {
    return new Change.Seal(List.of(), List.of(), List.of(adding(segment, index)));
  }

  private static Change removing(long segment) {
    return new Change.Seal(List.of(), List.of(segment), List.of());
  }

  private void submit(Change change) {
    submit(SHOP, change);
  }

  private long submit(String name, Change change) {
    Call.Saved saved =
        rig.call(Call.Submit.of(rig.state(name).newestSpec(), List.of(), change, true));
    rig.pass(200);
    return saved.change();
  }

  private void finishLoading(FakeNode node) {
    node.loadsBefore = Long.MAX_VALUE;
    node.touchAll();
    rig.pass(2_000);
  }

  private void makeFollowingCopy() {
    makeFollowingDraft(true);
  }

  private void makeFollowingDraft(boolean fromCurrent) {
    var create = new Call.CreateDraft(SHOP, DRAFT, null, fromCurrent, true);
    rig.offer(new Call.Guarded<>(create, "key", rig.log.token()), _ -> {}, _ -> {});
    rig.pass(1_000);
  }

  private FakeNode stopLoading() {
    FakeNode node = rig.nodes.get("n1");
    node.loadsBefore = 0;
    return node;
  }

  private List<Piece> served(String name) {
    return rig.state(name).current().pieces();
  }

  private List<Piece> saved(String name) {
    return SavedRows.asVersion(rig.state(name)).pieces();
  }

  /** Segments of one number have no order, so no two of them may have the same id. */
  private Map<Integer, Integer> shownBy(List<Piece> pieces) {
    var rows = new HashMap<Integer, Integer>();
    var changes = new HashMap<Integer, Long>();
    for (Piece piece :
        pieces.stream().sorted(Comparator.comparingLong(it -> it.segment().change())).toList()) {
      Map<Integer, Integer> its = files.get(piece.content().rows());
      long change = piece.segment().change();
      its.keySet().forEach(id -> assertThat(changes.put(id, change)).isNotEqualTo((Long) change));
      rows.putAll(its);
    }
    return rows;
  }

  private void seal(String name, Map<Integer, Integer> rows) {
    rig.call(rig.submit(name, new Change.Seal(segments(name, rows))));
    rig.pass(200);
  }

  private void compact(String name, List<Piece> inputs, Map<Integer, Integer> rows) {
    replace(name, inputs, segments(name, rows));
  }

  private void replace(String name, List<Piece> inputs, List<Content> outputs) {
    var named = inputs.stream().map(it -> new Change.Input(it.id(), it.shards())).toList();
    var change = new Change.Compact(named, outputs, false);
    rig.call(Call.Submit.of(rig.state(name).spec(), List.of(), change, true));
    rig.pass(200);
  }

  /** Up to two for each shard. */
  private List<Content> segments(String name, Map<Integer, Integer> rows) {
    var segments = new ArrayList<Content>();
    for (int part : IntStream.range(0, 2 * SHARDS).toArray()) {
      var its = new HashMap<>(rows);
      its.keySet().removeIf(id -> id % (2 * SHARDS) != part);
      if (!its.isEmpty()) {
        segments.add(rig.content(name, ShardSet.of(part % SHARDS), its.size(), 1_000));
        files.put(segments.getLast().rows(), its);
      }
    }
    return segments;
  }
}
