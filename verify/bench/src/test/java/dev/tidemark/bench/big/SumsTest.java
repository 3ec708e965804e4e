package dev.tidemark.bench.big;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bench.big.Sums.Answer;
import java.util.List;
import org.junit.jupiter.api.Test;

class SumsTest {
  private final Sums sums = new Sums();

  private void save(long change, long amount) {
    var amounts = new long[Sums.COUNT];
    amounts[3] = amount;
    sums.saved(change, amounts);
  }

  @Test
  void anAnswerHasEveryWriteUpToItsChangeWheneverTheirWritersHeard() {
    sums.answered(new Answer(3, 7, 111));
    sums.answered(new Answer(3, 6, 1));
    sums.answered(new Answer(3, 0, 0));
    sums.answered(new Answer(4, 7, 0));
    save(7, 10);
    save(2, 1);
    save(7, 100);

    assertThat(sums.wrongAnswers()).isEmpty();
  }

  @Test
  void aWriteThatIsMissingDoubledOrEarlyMakesAnAnswerWrong() {
    save(1, 1);
    save(2, 10);
    List<Answer> wrong =
        List.of(
            new Answer(3, 2, 10),
            new Answer(3, 2, 12),
            new Answer(3, 1, 11),
            new Answer(3, 2, 11).spoiled());
    wrong.forEach(sums::answered);

    assertThat(sums.wrongAnswers()).isEqualTo(wrong);
  }
}
