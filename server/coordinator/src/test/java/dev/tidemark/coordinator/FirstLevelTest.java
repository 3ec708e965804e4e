package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.Registration;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FirstLevelTest {
  private static final int LOWEST = FeatureLevels.SUPPORTED.lowest();
  private static final int HIGHEST = FeatureLevels.SUPPORTED.highest();

  private final CatalogReplica replica = new CatalogReplica(_ -> {});
  private OptionalInt ofStrangers = OptionalInt.empty();
  private CompletableFuture<OptionalInt> ofStore =
      CompletableFuture.completedFuture(OptionalInt.empty());
  private final CompletableFuture<Boolean> patience = new CompletableFuture<>();
  private final FirstLevel level = ofANewLeader();

  private FirstLevel ofANewLeader() {
    return new FirstLevel(
        replica,
        () -> ofStrangers,
        () -> new FirstLevel.Look(ofStore, patience),
        to -> commit(new CatalogRecord.LevelRaised(to)));
  }

  private void commit(CatalogRecord record) {
    var batch = new RecordBatch(replica.position(), List.of(record));
    assertThat(replica.apply(Format.encode(new LogEntry.Planned(batch)))).isTrue();
  }

  @Test
  void aNewClusterTakesTheHighest() {
    level.beforeOwnProcess(false);
    assertThat(replica.level()).isEqualTo(HIGHEST);
  }

  @Test
  void oneThatReplacesAnotherKeepsItsLevelThoughANodeRestarts() {
    ofStrangers = OptionalInt.of(LOWEST);
    level.heardStranger();
    level.beforeOwnProcess(false);
    assertThat(replica.level()).isEqualTo(LOWEST);

    ofStrangers = OptionalInt.of(HIGHEST);
    level.heardStranger();
    assertThat(replica.level()).isEqualTo(HIGHEST);
  }

  @Test
  void andThoughEveryProcessRestartsSinceItFirstLooksInTheStore() {
    ofStore = new CompletableFuture<>();
    assertThat(level.beforeOwnProcess(false)).isFalse();

    ofStore.complete(OptionalInt.of(LOWEST));
    assertThat(level.beforeOwnProcess(false)).isTrue();
    assertThat(replica.level()).isEqualTo(LOWEST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowStoreStillDecidesThoughNodesHaveJoinedMeanwhile(boolean hasArchive) {
    admitANodeDuringTheLook();

    commit(new CatalogRecord.StoreMarked(7));
    ofStore.complete(hasArchive ? OptionalInt.of(LOWEST) : OptionalInt.empty());
    level.beforeOwnProcess(false);
    level.beforeCreate();

    assertThat(replica.level()).isEqualTo(hasArchive ? LOWEST : HIGHEST);
    assertThat(level.isOpen()).isFalse();
  }

  @Test
  void aNewClusterWhoseStoreIsDownTakesTheHighestAtItsFirstCreate() {
    admitANodeDuringTheLook();

    level.beforeCreate();

    assertThat(replica.level()).isEqualTo(HIGHEST);
  }

  @Test
  void alsoIfItsLeaderChangesDuringTheLook() {
    admitANodeDuringTheLook();
    FirstLevel next = ofANewLeader();
    next.beforeOwnProcess(false);

    ofStore.complete(OptionalInt.empty());
    next.beforeOwnProcess(false);
    next.beforeCreate();

    assertThat(replica.level()).as("a new cluster's level").isEqualTo(HIGHEST);
  }

  private void admitANodeDuringTheLook() {
    commit(new CatalogRecord.LevelRaised(LOWEST)); // As its first planner does.
    ofStore = new CompletableFuture<>();
    assertThat(level.beforeOwnProcess(false)).isFalse();
    patience.complete(true);
    assertThat(level.beforeOwnProcess(false)).isTrue();
    var node = new NodeInfo("n1", "n1:1", "http://n1:2", "m1", "z", 1 << 30, 1);
    commit(new CatalogRecord.NodeSet(new Registration(node, false, 0)));
    assertThat(level.beforeOwnProcess(false)).isTrue();
    assertThat(replica.level()).isEqualTo(LOWEST);
  }

  @Test
  void anEmptyClusterThatHasReachedItsStoreIsLeftToTheOperator() {
    admitANodeDuringTheLook();
    commit(new CatalogRecord.StoreMarked(7));
    ofStore.complete(OptionalInt.empty());

    ofANewLeader().beforeOwnProcess(false);

    assertThat(replica.level()).isEqualTo(LOWEST);
  }

  @Test
  void aNewCellTakesTheFirstCellsLevel() {
    level.beforeOwnProcess(true);
    level.heardFirstCell(LOWEST);
    assertThat(replica.level()).isEqualTo(LOWEST);

    commit(new CatalogRecord.Created(new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of())));
    level.heardFirstCell(HIGHEST);
    assertThat(replica.level()).isEqualTo(HIGHEST);
  }

  @Test
  void oneThatIsInUseIsLeftToTheOperator() {
    commit(new CatalogRecord.LevelRaised(LOWEST));
    commit(new CatalogRecord.Created(new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of())));
    level.beforeOwnProcess(false);
    level.heardFirstCell(HIGHEST);
    assertThat(replica.level()).isEqualTo(LOWEST);
  }
}
