package dev.tidemark.wire;

import static dev.tidemark.wire.Processes.ANY_PORT;
import static dev.tidemark.wire.Processes.PATIENCE_MS;
import static dev.tidemark.wire.Processes.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(60)
class FeatureLevelsTest {
  private static final Method<Boolean, Integer> LEVEL = Method.of(70, Boolean.class, Integer.class);

  @RegisterExtension final Processes processes = new Processes();
  private final Wire first = processes.start("first", new FeatureLevels(11, 11));
  private final Wire second = processes.start("second", new FeatureLevels(11, 12));
  private final Wire third = processes.start("third", new FeatureLevels(12, 13));

  @Test
  void aReleaseRunsBesideTheOneBeforeUntilTheLevelIsRaised() {
    String old = listen(first, 1);
    String next = listen(second, 1);
    second.learnLevel(11);
    assertThat(ask(second, old).join()).isEqualTo(11);

    second.learnLevel(12);

    assertRefused(ask(second, old), ErrorCode.UNAVAILABLE, "cannot reach");
    assertRefused(
        ask(first, next),
        ErrorCode.UNAVAILABLE,
        "feature level 11, and the cluster is at level 12");
  }

  @Test
  void noReleaseIsSkippedAndNoneFollowsAnUpgradeThatWasNotFinalized() {
    second.learnLevel(11);
    assertRefused(
        ask(third, listen(first, 1)), ErrorCode.UNAVAILABLE, "levels 12 to 13, and first runs");
    assertRefused(
        ask(third, listen(second, 1)), ErrorCode.UNAVAILABLE, "the cluster is at level 11");
  }

  @Test
  void aLevelArrivesBeforeWhatIsSentUnderItButNotInAnotherCluster() {
    second.joinCluster(1);
    String own = listen(processes.start("own", new FeatureLevels(11, 12)), 1);
    Wire otherCell = processes.start("other", new FeatureLevels(11, 12));
    String other = listen(otherCell, 2);
    List.of(second, otherCell).forEach(wire -> wire.learnLevel(11));
    assertThat(ask(second, own).join()).isEqualTo(11);

    second.learnLevel(12);

    assertThat(ask(second, own).join()).isEqualTo(12);
    assertThat(ask(second, other).join()).isEqualTo(11);
  }

  @Test
  void aProcessThatCannotJoinSaysSoFirstAndOnlyWhileThatIsSo() {
    first.health().require(() -> Optional.of("no store"));
    try (var _ = new CoordinatorLink(first, List.of(listen(third, 1)), _ -> {})) {
      awaitReason("this release cannot join the cluster: first runs");
      third.close();
      awaitReason("no store");
    }
  }

  private void awaitReason(String start) {
    await()
        .atMost(Duration.ofMillis(PATIENCE_MS))
        .untilAsserted(
            () -> assertThat(first.health().whyNotReady().orElseThrow()).startsWith(start));
  }

  private static String listen(Wire wire, long cluster) {
    wire.joinCluster(cluster);
    return wire.listen(
        ANY_PORT,
        new Handlers()
            .serveAnyCluster(LEVEL, (_, _) -> CompletableFuture.completedFuture(wire.level())));
  }

  private static CompletableFuture<Integer> ask(Wire from, String address) {
    return from.call(address, LEVEL, true, PATIENCE_MS);
  }
}
