package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.status.UpgradeStatus.Member;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OldTailsTest {
  private final List<Member> connected = new ArrayList<>();
  private boolean exist = true;
  private long nowMs = 1_000_000;
  private final OldTails tails =
      new OldTails(() -> exist, () -> connected, () -> List.of("c2", "n1"), () -> nowMs);

  @Test
  void afterAFullStopTheyAreTakenOnceEveryProcessIsBack() {
    connect("c2", FeatureLevels.SUPPORTED);
    assertThat(tails.mayBeTaken()).isFalse();
    connect("n1", FeatureLevels.SUPPORTED);
    assertThat(tails.mayBeTaken()).isTrue();
    assertThat(tails.conflict()).isEmpty();
  }

  @Test
  void aProcessThatIsGoneHoldsThemUpOnlyForAWhile() {
    assertThat(tails.mayBeTaken()).isFalse();
    nowMs += OldTails.ROLL_CALL_MS;
    assertThat(tails.mayBeTaken()).isTrue();
  }

  @Test
  void anyOldProcessStopsTheCoordinatorOnlyWhileThereAreSome() {
    connect("c2", FeatureLevels.SUPPORTED);
    connect("n1", FeatureLevels.SUPPORTED);
    connect("w1", new FeatureLevels(FeatureLevels.FIRST, FeatureLevels.SECOND));
    assertThat(tails.mayBeTaken()).isFalse();
    nowMs += OldTails.ROLL_CALL_MS;
    assertThat(tails.mayBeTaken()).isFalse();
    assertThat(tails.conflict().orElseThrow()).contains("w1 still runs", "tidemark upgrade flush");

    exist = false;
    assertThat(tails.conflict()).isEmpty();
  }

  private void connect(String id, FeatureLevels levels) {
    connected.add(new Member(id, "some", levels, null, "1", true));
  }
}
