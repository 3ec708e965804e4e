package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class ChoresTest {
  private final List<String> done = new ArrayList<>();
  private final Chores chores = new Chores(chore("survey", 2), chore("list", 1));

  private BooleanSupplier chore(String name, int steps) {
    return () -> Collections.frequency(done, name) < steps && done.add(name);
  }

  @Test
  void aFreeThreadTakesOneStepInEachTurnUntilNoneIsLeft() {
    for (int turn = 1; turn <= 3; turn++) {
      assertThat(chores.advance(0, true)).isTrue();
      assertThat(done).hasSize(turn);
    }
    assertThat(chores.advance(0, true)).isFalse();
    assertThat(done).containsExactly("survey", "survey", "list");
  }

  @Test
  void aSealsTurnTakesNoStepHoweverLongTheThreadHasSlept() {
    assertThat(chores.advance(60_000, false)).isTrue();
    assertThat(done).isEmpty();
  }

  @Test
  void aThreadThatIsNeverFreeStarvesNoChore() {
    for (long now = 0; now <= Chores.MAX_PUT_OFF_MS + 1; now++) {
      chores.advance(now, false);
    }
    assertThat(done).containsExactly("survey", "list");
  }
}
