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
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellReport;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.known.KnownBug;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Method;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A first cell that is restored elsewhere, and comes back. Most cells are one coordinator. */
class FirstCellTest {
  private static final String OPEN = "open";
  private static final String FENCED = "has not been replaced";
  private static final String RETIRED = "a restore has put another cluster";

  @TempDir Path dir;
  private final Map<String, String> addresses = new HashMap<>();
  private final Map<String, CoordinatorProcess> running = new HashMap<>();

  @BeforeEach
  void startTwoCells() throws IOException {
    start("old", Optional.empty());
    join("east", "old");
  }

  private void loseTheFirstCellAndRestoreIt(String... told) throws IOException {
    CatalogImage backup = operate("old", RemoteCatalog::image);
    Coordinators old = operate("old", RemoteCatalog::coordinators);
    stop("old");

    start("new", Optional.empty());
    List<Long> replaced = List.of(old.group());
    for (String cell : told) {
      Coordinators at = operate(cell, RemoteCatalog::coordinators);
      assertThat(this.<Optional<Cells>>operate("new", catalog -> catalog.tell(at, replaced)))
          .isPresent();
    }
    restore(backup.replacing(replaced), old, List.of());
  }

  /** Takes the last step of a restore, which itself needs a store. */
  private void restore(CatalogImage backup, Coordinators old, List<Long> beside) {
    operate(
        "new",
        catalog -> {
          catalog.restore(
              backup.with(Provenance.ofRestore(new Provenance.BackupId(1, 1, 1), beside)),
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
  void aCellThatHasBeenToldGoesOnAndOpensOnlyTheSuccessor() throws Exception {
    loseTheFirstCellAndRestoreIt("east");
    start("old", Optional.empty());
    assertNeverOpensAndRetires();
    assertThat(fence("east")).isEqualTo(OPEN);

    stop("old");
    addresses.put("heir", address("old"));
    start("heir", Optional.empty());
    Eventually.holds(
        () -> assertThat(operate("heir", RemoteCatalog::image).directory()).isNotNull());
  }

  @Test
  void aFirstCellThatOneCellHasLeftForItsSuccessorIsOpenedByNoOther() throws Exception {
    join("west", "old");
    loseTheFirstCellAndRestoreIt();
    start("old", Optional.empty());
    Eventually.holds(() -> assertThat(fence("old")).isEqualTo(OPEN));

    stop("east");
    join("east", "new");
    Eventually.holds(() -> assertThat(fence("old")).contains(RETIRED));
    assertNeverOpensAndRetires();
    stop("old");
    start("old", Optional.empty());
    assertNeverOpensAndRetires();
    Eventually.holds(() -> assertThat(fence("new")).isEqualTo(OPEN));
  }

  @Test
  void aCellFencesAFirstCellThatItLeavesForAStrangerAndCanGoBack() throws Exception {
    start("new", Optional.empty());
    stop("east");
    join("east", "new");
    Eventually.holds(() -> assertThat(fence("old")).contains(FENCED));

    stop("east");
    join("east", "old");
  }

  @Test
  void aCellThatIsPointedAtATrialCopyStaysOutUntilTheLiveFirstCellHasStopped() throws Exception {
    Coordinators old = operate("old", RemoteCatalog::coordinators);
    start("new", Optional.empty());
    restore(operate("old", RemoteCatalog::image), old, List.of(old.group()));
    stop("east");
    start("east", Optional.of("new"));

    assertThat(fenceAfterSomeReports("east")).contains(FENCED);
    assertThat(fence("old")).isEqualTo(OPEN);

    stop("old");
    Eventually.holds(() -> assertThat(fence("east")).isEqualTo(OPEN));
    stop("east");
    start("old", Optional.empty());
    start("east", Optional.of("old"));
    assertNeverOpensAndRetires();
  }

  /** The restore was told to assume it stopped, which is also how a lost one is replaced. */
  @Test
  @KnownBug(id = "CELL-21", fails = "the live first cell", limit = "cells.md#backup-and-restore")
  void aWrongJoinDoesNotCloseALiveFirstCellThatATrialsRestoreCouldNotReach() throws Exception {
    Coordinators old = operate("old", RemoteCatalog::coordinators);
    start("new", Optional.empty());
    restore(operate("old", RemoteCatalog::image).replacing(List.of(old.group())), old, List.of());

    stop("east");
    join("east", "new");

    assertThat(fence("old")).as("the live first cell").doesNotContain(RETIRED);
  }

  @Test
  void aCellThatRestartsWithTheOldAddressesDoesNotOpenTheOldFirstCell() throws Exception {
    loseTheFirstCellAndRestoreIt("east");
    stop("east");
    start("old", Optional.empty());
    start("east", Optional.of("old"));

    assertNeverOpensAndRetires();
  }

  @Test
  void norDoesOneThatHasBeenWithTheSuccessor() throws Exception {
    loseTheFirstCellAndRestoreIt();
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
    loseTheFirstCellAndRestoreIt("east");
    stop("east");
    start("old", Optional.empty());
    start("west", Optional.of("old"));
    operate("west", RemoteCatalog::image);

    assertThat(fenceAfterSomeReports("old")).contains(FENCED);
  }

  @Test
  void aCopyOfTheFirstCellCannotFenceACellThatDoesNotFollowIt() throws Exception {
    loseTheFirstCellAndRestoreIt();

    var forget = new Call.ForgetCell("east", 0, false);
    Eventually.holds(
        () -> assertThat(outcome("new", forget)).matches(OPEN + "|.*not known to be stopped.*"));
    assertThat(fence("east")).isEqualTo(OPEN);
  }

  @Test
  void followersThatWereFencedAreWitnessesAgainOnceTheirCellIsRecognised() throws Exception {
    List<Member> three =
        Stream.of("g1", "g2", "g3").map(id -> new Member(id, address(id))).toList();
    for (Member member : three) {
      running.put(
          member.id(),
          CoordinatorProcess.start(
              CoordinatorConfig.of(member.id(), three, dir.resolve(member.id()))));
    }
    for (String first : List.of("g1", "old", "g1")) {
      stop("east");
      join("east", first);
    }

    enum Testimony {
      WITNESS,
      UNSURE,
      REFUSED
    }
    Method<Boolean, Testimony> testify = Method.of(13, Boolean.class, Testimony.class);
    try (var wire = new Wire("member", 1, WireOptions.DEFAULT)) {
      wire.joinCluster(operate("g1", RemoteCatalog::coordinators).group());
      Eventually.holds(
          () ->
              assertThat(three)
                  .extracting(
                      member -> Failures.await(wire.call(member.address(), testify, true, 1_000)))
                  .containsOnly(Testimony.WITNESS));
    }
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
                    .orElse(null),
                Duration.ZERO)));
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
