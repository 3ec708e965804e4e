package dev.tidemark.bench.chaos.check;

import static dev.tidemark.bench.chaos.check.Story.SHOP;
import static dev.tidemark.bench.chaos.check.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bench.chaos.history.Answer;
import dev.tidemark.bench.chaos.history.Event;
import dev.tidemark.bench.chaos.history.Exchange;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SleepersAndRestoresTest {
  @Test
  void aRunInWhichNothingFellAsleepProvesNothing() {
    var story = new Story();
    story.events.add(new Event.OnDemand(SHOP));
    story.events.add(new Event.Asleep(SHOP, us(2)));
    assertThat(story.broken()).containsExactly(Rule.EVIDENCE);

    story.events.add(new Event.Asleep(SHOP, us(8)));
    assertThat(story.broken()).isEmpty();
    assertThat(story.verdict().checked()).containsEntry("wakes", 2L);
  }

  @Test
  void aRestoreMustSucceed() {
    var story = new Story();
    story.events.add(new Event.Restored(us(450), "the archive is damaged"));

    assertThat(story.broken()).containsExactly(Rule.RESTORABLE);
  }

  @Test
  void aRestoreMustBringBackEveryAcknowledgedBatch() {
    Answer.Found[] early = Story.first().hits().toArray(Answer.Found[]::new);

    assertThat(afterRestore(Story.answer(99, 20, Story.hit(0, 1), Story.hit(1, 2)))).isEmpty();
    assertThat(afterRestore(Story.answer(99, 10, early))).contains(Rule.DEADLINE);
    assertThat(afterRestore(Story.answer(99, 20, early))).containsExactly(Rule.WHOLE_VERSION);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 40, false", "true, 55, true", "true, 70, false",
    "false, 40, false", "false, 55, true", "false, 70, false"
  })
  void aBreakExcusesOnlyTheDraftThatWasOpen(boolean forced, long second, boolean excused) {
    var story = new Story();
    String draft = "/v1/collections/shop/drafts/d";
    String why = "conflict: it began before a restore or a restart";
    story.events.add(new Event.Operation("PUT " + draft, Story.ok(50)));
    story.events.add(
        new Event.Operation(
            "POST " + draft + "/publish", new Exchange("n1", us(60), us(61), 409, false, why)));
    story.events.add(
        forced
            ? new Event.Forced("c1", us(second), us(second + 1))
            : new Event.MajorityRestarted("c1", us(second), us(second)));

    assertThat(story.broken().isEmpty()).isEqualTo(excused);
  }

  private static Set<Rule> afterRestore(Answer answer) {
    var story = new Story();
    story.events.add(new Event.Restored(us(450), null));
    story.events.add(new Event.Calm(Set.of(SHOP), us(450), us(500)));
    story.events.add(Story.status(460, answer.version(), answer.through(), Set.of("b")));
    story.events.add(Story.nodes(460, 40));
    story.events.add(
        new Event.Search(SHOP, Event.Caller.AUDIT, Story.ALL, 0, 0, Story.ok(461), answer));
    return story.broken();
  }
}
