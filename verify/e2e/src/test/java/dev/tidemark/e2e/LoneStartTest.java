package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.CoordinatorConfig;
import dev.tidemark.coordinator.CoordinatorProcess;
import dev.tidemark.coordinator.disk.GenerationFile;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.store.Tenancy;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A lone coordinator starts on a directory that has no generation, as an earlier release's has not.
 */
class LoneStartTest {
  private static final String ANSWERED = "answered";
  private static final Call<?> READ = new Call.Confirm(List.of());

  @TempDir Path dir;

  @BeforeEach
  void leaveADirectoryWithoutAGeneration() throws IOException {
    run((_, link) -> awaitAnswer(link, READ));
    Files.deleteIfExists(dir.resolve("tally"));
  }

  @Test
  void itAnswersNothingAndSaysNothingOfItsStoreUntilThatHasBeenRead() throws IOException {
    run((_, link) -> assertHeld(link));
    run(
        (_, link) -> {
          assertHeld(link);
          link.keepNotes((_, _) -> List.of());
          awaitAnswer(link, READ);
        });
  }

  @Test
  void itStopsIfTheStoreHasAGeneration() throws IOException {
    run(
        (coordinator, link) -> {
          link.keepNotes((_, _) -> List.of(Tenancy.generationNote(8), Tenancy.MARKED));
          assertThat(coordinator.stopped())
              .failsWithin(Eventually.LIMIT)
              .withThrowableThat()
              .withMessageContaining("it is an old copy");
        });
  }

  @Test
  void norDoesOneThatKnowsOfNoStoreAnswerANodeThatHasYetToLook() throws IOException {
    new GenerationFile(dir.resolve("tally")).write(1);
    run(
        (_, link) -> {
          link.keepNotes(
              (_, _) -> {
                throw new IOException("down");
              });
          assertHeld(link);
          link.keepNotes((_, _) -> List.of());
          awaitAnswer(link, READ);
        });
  }

  private static void assertHeld(CoordinatorLink link) {
    awaitAnswer(link, new Call.Cluster());
    Eventually.holds(
        () -> {
          List<CompletableFuture<String>> outcomes =
              Stream.<Call<?>>of(READ, new Call.WhichStore(0), new Call.Restamp(0, 1))
                  .map(call -> outcome(link, call))
                  .toList();
          assertThat(outcomes)
              .map(CompletableFuture::join)
              .allSatisfy(each -> assertThat(each).contains("must first look in the store"));
        });
  }

  private static void awaitAnswer(CoordinatorLink link, Call<?> call) {
    Eventually.holds(() -> assertThat(outcome(link, call).join()).isEqualTo(ANSWERED));
  }

  /** A call that is refused is tried again until its time is up. */
  private static CompletableFuture<String> outcome(CoordinatorLink link, Call<?> call) {
    return link.call(call, 1_000)
        .handle(
            (_, failure) -> failure == null ? ANSWERED : Failures.refusal(failure).getMessage());
  }

  private void run(BiConsumer<CoordinatorProcess, CoordinatorLink> test) throws IOException {
    String address = CoordinatorGroupTest.freeAddress();
    var config = CoordinatorConfig.of("c1", List.of(new Member("c1", address)), dir);
    try (var coordinator = CoordinatorProcess.start(config);
        var wire = new Wire("w1", 1, WireOptions.DEFAULT);
        var link = new CoordinatorLink(wire, List.of(address), _ -> {})) {
      test.accept(coordinator, link);
    }
  }
}
