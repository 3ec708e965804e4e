package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.CoordinatorConfig;
import dev.tidemark.coordinator.CoordinatorProcess;
import dev.tidemark.coordinator.backup.LiveCatalog;
import dev.tidemark.coordinator.backup.RemoteCatalog;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.catalog.Restore;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellReport;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.known.KnownBug;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A first cell that is restored elsewhere, and comes back. Each cell is one coordinator. */
class FirstCellTest {
  private static final String OPEN = "open";
  private static final String FENCED = "has not been replaced";

  @TempDir Path dir;
  private final Map<String, String> addresses = new HashMap<>();
  private final Map<String, CoordinatorProcess> running = new HashMap<>();

  @BeforeEach
  void loseTheFirstCellAndRestoreIt() throws IOException {
    start("old", Optional.empty());
    startEast("old");
    CatalogImage backup = operate("old", RemoteCatalog::image);
    Coordinators old = operate("old", RemoteCatalog::coordinators);
    stop("old");

    start("new", Optional.empty());
    operate(
        "new",
        catalog -> {
          catalog.warnOff(List.of(address("east")), List.of(old.group()));
          catalog.restore(
              backup.with(Provenance.ofRestore(new Provenance.BackupId(1, 1, 1))),
              Restore.base(System.currentTimeMillis()),
              new LiveCatalog.Source(old, false));
          return true;
        });
  }

  @AfterEach
  void stopAll() {
    running.values().forEach(CoordinatorProcess::close);
  }

  @Test
  void aCellThatTheRestoreHasWarnedGoesOnAndOpensOnlyTheSuccessor() throws Exception {
    start("old", Optional.empty());
    assertThat(fenceAfterSomeReports("old")).contains(FENCED);
    assertThat(fence("east")).isEqualTo(OPEN);

    stop("old");
    addresses.put("heir", address("old"));
    start("heir", Optional.empty());
    Eventually.holds(
        () -> assertThat(operate("heir", RemoteCatalog::image).directory()).isNotNull());
  }

  @Test
  void aCellFencesTheFirstCellThatItLeaves() throws Exception {
    stop("east");
    start("old", Optional.empty());
    startEast("old");

    stop("east");
    startEast("new");
    assertThat(fenceAfterSomeReports("old")).contains(FENCED);
    assertThat(fence("new")).isEqualTo(OPEN);
  }

  @Test
  @KnownBug(id = "CELL-17", fails = "the old first cell's fence")
  void aCellThatRestartsWithTheOldAddressesDoesNotOpenTheOldFirstCell() throws Exception {
    stop("east");
    start("old", Optional.empty());
    start("east", Optional.of("old"));
    Eventually.holds(() -> operate("east", RemoteCatalog::image));

    assertThat(fenceAfterSomeReports("old")).as("the old first cell's fence").contains(FENCED);
  }

  private String address(String name) {
    return addresses.computeIfAbsent(name, _ -> CoordinatorGroupTest.freeAddress());
  }

  private void start(String name, Optional<String> first) throws IOException {
    running.put(
        name,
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
                    .orElse(null))));
  }

  /** Returns once that first cell has recognised it. */
  private void startEast(String first) throws IOException {
    start("east", Optional.of(first));
    Eventually.holds(() -> assertThat(fence("east")).isEqualTo(OPEN));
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
    try (var wire = new Wire("caller-" + System.nanoTime(), 1, WireOptions.DEFAULT);
        var link = new CoordinatorLink(wire, List.of(address(name)), _ -> {})) {
      return link.call(new Call.Confirm(List.of()), 3_000)
          .handle((_, failure) -> failure == null ? OPEN : Failures.refusal(failure).getMessage())
          .join();
    }
  }
}
