package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.CoordinatorConfig;
import dev.tidemark.coordinator.CoordinatorProcess;
import dev.tidemark.coordinator.backup.LiveCatalog;
import dev.tidemark.coordinator.backup.RemoteCatalog;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.catalog.ServiceIdentity;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellReport;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.wire.ArchiveRelay;
import dev.tidemark.wire.Closer;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Reach;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A first cell that is copied, or replaced on the operator's word and comes back. No cell has
 * marked a store.
 */
class FirstCellTest {
  private static final String OPEN = "open";
  private static final String FENCED = "has not been replaced";
  private static final String RETIRED = "a restore has put another cluster";

  @TempDir Path dir;
  private final Map<String, String> addresses = new HashMap<>();
  private final Map<String, Closer> running = new HashMap<>();

  @BeforeEach
  void startTwoCells() throws IOException {
    start("old", Optional.empty());
    join("east", "old");
  }

  private void loseTheFirstCellAndReplaceIt() throws IOException {
    restoreIntoNew(true);
    stop("old");
  }

  /** Takes the last step of a restore, which itself needs a store. */
  private void restoreIntoNew(boolean replaces) throws IOException {
    CatalogImage backup = operate("old", RemoteCatalog::image);
    Coordinators old = operate("old", RemoteCatalog::coordinators);
    start("new", Optional.empty());
    operate(
        "new",
        catalog -> {
          var id = new Provenance.BackupId(old.group(), 1, 1);
          long own = catalog.coordinators().group();
          catalog.restore(
              replaces
                  ? ServiceIdentity.replacement(
                      backup, id, catalog.image(), own, List.of(old.group()), OptionalLong.empty())
                  : ServiceIdentity.copy(backup, id, catalog.image(), own),
              Restore.base(System.currentTimeMillis()),
              new LiveCatalog.Source(old, replaces, List.of()));
          return true;
        });
  }

  @AfterEach
  void stopAll() {
    running.values().forEach(Closer::close);
  }

  @Test
  void aCellThatLeavesForAClusterThatWasStartedAfreshCanGoBack() throws Exception {
    start("new", Optional.empty());
    stop("east");
    join("east", "new");

    stop("east");
    join("east", "old");
    assertThat(fence("old")).isEqualTo(OPEN);
  }

  @Test
  void aWrongJoinBetweenAServiceAndItsCopyChangesNeither() throws Exception {
    restoreIntoNew(false);
    join("west", "new");
    stop("east");
    stop("west");
    start("east", Optional.of("new"));
    start("west", Optional.of("old"));

    assertThat(fenceAfterSomeReports("east")).contains(FENCED);
    assertThat(fence("west")).contains(FENCED);
    assertThat(List.of(fence("old"), fence("new"))).containsOnly(OPEN);

    stop("east");
    stop("west");
    join("east", "old");
    join("west", "new");
  }

  @Test
  void aCellThatHasBeenWithTheSuccessorDoesNotOpenTheOldFirstCell() throws Exception {
    loseTheFirstCellAndReplaceIt();
    stop("east");
    join("east", "new");
    stop("east");
    start("old", Optional.empty());
    start("east", Optional.of("old"));

    assertNeverOpensAndRetires();
    assertThat(fence("new")).doesNotContain(RETIRED);
  }

  @Test
  void norDoesACellThatNeverJoinedIt() throws Exception {
    loseTheFirstCellAndReplaceIt();
    stop("east");
    start("old", Optional.empty());
    start("west", Optional.of("old"));
    operate("west", RemoteCatalog::image);

    assertThat(fenceAfterSomeReports("old")).contains(FENCED);
  }

  @Test
  void aCellThatHasYetToJoinTheSuccessorIsNotForgottenThoughItIsSilentThere() throws Exception {
    loseTheFirstCellAndReplaceIt();

    var forget = new Call.ForgetCell("east", 0, false);
    Eventually.holds(() -> assertThat(outcome("new", forget)).contains("not known to be stopped"));
    assertThat(fence("east")).isEqualTo(OPEN);
  }

  /** Returns once that is in its log. */
  private void assertNeverOpensAndRetires() {
    var seen = new HashSet<String>();
    long group = operate("old", RemoteCatalog::coordinators).group();
    Eventually.holds(
        () -> {
          String fence = fence("old");
          seen.add(fence);
          if (!seen.contains(OPEN)) {
            assertThat(fence).contains(RETIRED);
            assertThat(new Catalog(operate("old", RemoteCatalog::image)).directory().cells())
                .hasValueSatisfying(cells -> assertThat(cells.hasReplaced(group)).isTrue());
          }
        });
    assertThat(seen).as("the old first cell's fence").doesNotContain(OPEN);
  }

  private String address(String name) {
    return addresses.computeIfAbsent(name, _ -> CoordinatorGroupTest.freeAddress());
  }

  private void start(String name, Optional<String> first) throws IOException {
    var parts = new Closer();
    running.put(name, parts);
    parts.own(
        CoordinatorProcess.start(
            new CoordinatorConfig(
                "c1",
                List.of(new Member("c1", address(name))),
                dir.resolve(name),
                null,
                null,
                PlannerSettings.DEFAULTS,
                CoordinatorConfig.DEFAULT_SNAPSHOT_EVERY,
                WireOptions.DEFAULT,
                first
                    .map(to -> new CoordinatorConfig.Joining(name, List.of(address(to))))
                    .orElse(null),
                Duration.ZERO)));

    // A coordinator that has restarted waits for somebody to look for its archive.
    Path folder = Files.createDirectories(dir.resolve(name + "-store"));
    ObjectStore store = parts.own(ObjectStore.open(folder.toString()));
    Wire wire = parts.own(new Wire("w1", 1, WireOptions.DEFAULT));
    var relay = ArchiveRelay.to(store.archive(() -> {})::serve);
    var link = parts.own(new CoordinatorLink(wire, List.of(address(name)), _ -> {}, relay));
    link.keepNotes(store.tenancy()::exchangeNotes);
    Reach.show(Reach.Kind.WORKER, wire, link);
  }

  /** Returns once that first cell has recognised it. */
  private void join(String cell, String first) throws IOException {
    start(cell, Optional.of(first));
    Eventually.holds(() -> assertThat(fence(cell)).isEqualTo(OPEN));
  }

  private void stop(String name) {
    Optional.ofNullable(running.remove(name)).orElseThrow().close();
  }

  private <T> T operate(String name, Function<RemoteCatalog, T> command) {
    try (var wire = new Wire("operator", 1, WireOptions.DEFAULT)) {
      return command.apply(new RemoteCatalog(wire, List.of(address(name))));
    }
  }

  private String fenceAfterSomeReports(String name) throws InterruptedException {
    Eventually.holds(() -> operate(name, RemoteCatalog::image));
    Thread.sleep(3 * CellReport.PERIOD_MS);
    return fence(name);
  }

  /** {@link #OPEN}, or why a call is refused. */
  private String fence(String name) {
    return outcome(name, new Call.Confirm(List.of()));
  }

  private String outcome(String name, Call<?> call) {
    try (var wire = new Wire("caller-" + System.nanoTime(), 1, WireOptions.DEFAULT);
        var link = new CoordinatorLink(wire, List.of(address(name)), _ -> {})) {
      return link.call(call, 3_000)
          .handle((_, failure) -> failure == null ? OPEN : Failures.refusal(failure).getMessage())
          .join();
    }
  }
}
