package dev.tidemark.known;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  interface Marks {
    @KnownBug(id = "A-1", fails = "lost \\d+ rows")
    void sure();

    @KnownBug(id = "A-2", fails = "lost \\d+ rows", race = true)
    void race();

    @KnownBug(id = "A-3", fails = "lost \\d+ rows", limit = "api.md#limits")
    void limit();
  }

  private static void judge(String mark, Executable test) throws Throwable {
    ExpectedFailure.judge(Marks.class.getMethod(mark).getAnnotation(KnownBug.class), test);
  }

  @Test
  void theBugsOwnFailureIsSkipped() {
    assertThatThrownBy(() -> judge("sure", () -> fail("lost 3 rows")))
        .isInstanceOf(TestAbortedException.class);
  }

  @Test
  void anotherFailureFails() {
    assertThatThrownBy(() -> judge("race", () -> fail("no leader")))
        .isInstanceOf(AssertionError.class)
        .hasMessage("no leader");
  }

  @Test
  void aLimitThatNoLongerShowsNamesItsPage() {
    assertThatThrownBy(() -> judge("limit", () -> {})).hasMessageEndingWith("docs/api.md#limits");
  }

  @Test
  void aPassFailsUnlessTheBugIsARace() {
    assertThatThrownBy(() -> judge("sure", () -> {})).hasMessageContaining("A-1 no longer shows");
    assertThatCode(() -> judge("race", () -> {})).doesNotThrowAnyException();
  }
}
