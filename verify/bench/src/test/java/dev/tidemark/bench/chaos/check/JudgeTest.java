package dev.tidemark.bench.chaos.check;

import static dev.tidemark.bench.chaos.check.Story.ALL;
import static dev.tidemark.bench.chaos.check.Story.SHOP;
import static dev.tidemark.bench.chaos.check.Story.answer;
import static dev.tidemark.bench.chaos.check.Story.first;
import static dev.tidemark.bench.chaos.check.Story.hit;
import static dev.tidemark.bench.chaos.check.Story.ok;
import static dev.tidemark.bench.chaos.check.Story.reading;
import static dev.tidemark.bench.chaos.check.Story.second;
import static dev.tidemark.bench.chaos.check.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Json;
import dev.tidemark.bench.chaos.history.Answer;
import dev.tidemark.bench.chaos.history.Answer.Found;
import dev.tidemark.bench.chaos.history.Ask;
import dev.tidemark.bench.chaos.history.Event;
import dev.tidemark.bench.chaos.history.Event.Caller;
import dev.tidemark.bench.chaos.history.Event.Calm;
import dev.tidemark.bench.chaos.history.Event.Exited;
import dev.tidemark.bench.chaos.history.Event.Node;
import dev.tidemark.bench.chaos.history.Event.Nodes;
import dev.tidemark.bench.chaos.history.Event.Outage;
import dev.tidemark.bench.chaos.history.Event.Repair;
import dev.tidemark.bench.chaos.history.Event.Save;
import dev.tidemark.bench.chaos.history.Event.Search;
import dev.tidemark.bench.chaos.history.Event.Status;
import dev.tidemark.bench.chaos.history.Event.Written;
import dev.tidemark.bench.chaos.history.History;
import dev.tidemark.bench.chaos.history.Recorder;
import dev.tidemark.wire.NodeEvent.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Each way of breaking a promise is caught, and is put down to the right rule alone. */
class JudgeTest {
  static DynamicTest breaks(Rule rule, String how, Consumer<Story> spoil) {
    return DynamicTest.dynamicTest(
        rule + ": " + how,
        () -> {
          var story = new Story();
          spoil.accept(story);
          assertThat(story.broken()).containsExactly(rule);
        });
  }

  private static DynamicTest wrong(String how, Found... hits) {
    return breaks(Rule.WHOLE_VERSION, how, story -> story.search(399, answer(7, 20, hits)));
  }

  static DynamicTest adding(Rule rule, String how, Event event) {
    return breaks(rule, how, story -> story.events.add(event));
  }

  @Test
  void whatIsAllowedPasses() {
    var story = new Story();
    story.search(20, first()); // At the same time as the first answer at 6.
    story.events.add(
        new Search(SHOP, Caller.PLAIN, ALL, 5, 0, ok(25), reading(first(), "a", "standard", 0)));
    story.events.add(new Save(SHOP, 1, false, ok(50), 10));
    story.events.add(new Outage(us(60), us(70)));
    story.refuse(61, 6, 503, true, "behind");
    story.refuse(62, 0, 503, true, "timeout");
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void sharedChangesAreCounted() {
    var story = new Story();
    assertThat(story.verdict().checked()).containsEntry("shared changes", 0L);
    story.race(0, 30, 1, 30);
    story.events.add(new Save(SHOP, 4, false, ok(505), 30));
    story.search(510, answer(7, 30, hit(0, 3), hit(1, 4)));
    assertThat(story.broken()).isEmpty();
    assertThat(story.verdict().checked())
        .containsEntry("shared changes", 1L)
        .containsEntry("shared changes' batches", 2L)
        .containsEntry("shared changes' batches that were sent more than once", 1L);
  }

  @TestFactory
  Stream<DynamicTest> wrongRaces() {
    return Stream.of(
        breaks(Rule.WHOLE_VERSION, "a row twice in a change", story -> story.race(0, 30, 0, 30)),
        breaks(
            Rule.WHOLE_VERSION,
            "half a shared change",
            story -> {
              story.race(0, 30, 1, 30);
              story.search(510, answer(7, 30, hit(0, 3), hit(1, 2)));
            }),
        breaks(
            Rule.WHOLE_VERSION,
            "the earlier change wins",
            story -> {
              story.race(0, 31, 0, 30);
              story.search(510, answer(7, 31, hit(0, 4), hit(1, 2)));
            }),
        breaks(
            Rule.EXACTLY_ONCE,
            "saved in a shared change and alone",
            story -> {
              story.race(0, 30, 1, 30);
              story.events.add(new Save(SHOP, 4, false, ok(505), 31));
            }));
  }

  @TestFactory
  Stream<DynamicTest> wrongAnswers() {
    return Stream.of(
        wrong("a missing row", hit(1, 2)),
        wrong("a doubled row", hit(0, 1), hit(1, 2), hit(1, 2)),
        wrong("a resurrected delete, or half a batch", hit(0, 1), hit(1, 2), hit(2, 1)),
        wrong("a stale row", hit(0, 1), hit(1, 1)),
        wrong("a damaged row", hit(0, 1), new Found(1, 2, 0, 7)),
        wrong("the wrong order", hit(1, 2), hit(0, 1)),
        breaks(
            Rule.WHOLE_VERSION,
            "a change that no batch was",
            story -> story.search(399, answer(7, 21, hit(0, 1), hit(1, 2)))),
        breaks(
            Rule.WHOLE_VERSION,
            "a shard read twice",
            story -> story.search(40, reading(second(), "b", "standard", 0, 0))),
        breaks(
            Rule.SAME_ANSWER,
            "other scores",
            story ->
                story.search(
                    40, answer(6, 20, hit(0, 1), new Found(1, 2, 9, hit(1, 2).checksum())))));
  }

  @TestFactory
  Stream<DynamicTest> wrongVersions() {
    return Stream.of(
        breaks(Rule.MONOTONIC, "older than another client's", story -> story.search(25, first())),
        adding(
            Rule.MONOTONIC,
            "older than asked for",
            new Search(SHOP, Caller.PLAIN, ALL, 6, 0, ok(25), first())),
        adding(
            Rule.READ_YOUR_WRITE,
            "without the change",
            new Search(SHOP, Caller.PLAIN, ALL, 5, 20, ok(25), first())),
        adding(
            Rule.PINNED,
            "a page at another version",
            new Search(
                SHOP,
                Caller.PLAIN,
                Ask.lookUp(List.of(0, 1)).nextPage(hit(0, 1), 5),
                0,
                0,
                ok(25),
                new Answer(6, 20, 2, List.of(hit(1, 2)), false, Map.of(), null))),
        adding(
            Rule.ONE_MEANING,
            "a saved change that is lost again",
            new Search(
                SHOP,
                Caller.PLAIN,
                ALL,
                5,
                0,
                ok(399),
                answer(7, 10, hit(0, 1), hit(1, 1), hit(2, 1)))),
        breaks(
            Rule.ONE_MEANING,
            "one version from two sets of objects",
            story -> {
              story.search(22, reading(second(), "a", "standard", 0));
              story.search(22, reading(second(), "b", "standard", 0));
            }));
  }

  @TestFactory
  Stream<DynamicTest> wrongSavesAndRefusals() {
    return Stream.of(
        adding(Rule.EXACTLY_ONCE, "saved twice", new Save(SHOP, 2, false, ok(50), 30)),
        adding(
            Rule.EXACTLY_ONCE, "another body under the key", new Save(SHOP, 2, true, ok(50), 20)),
        breaks(
            Rule.EXACTLY_ONCE,
            "a number given again",
            story -> {
              story.events.add(new Written(SHOP, 3, us(399), List.of(), List.of()));
              story.events.add(new Save(SHOP, 3, false, ok(399), 15));
            }),
        breaks(
            Rule.RETRYABLE,
            "an internal error",
            story -> story.refuse(40, 0, 500, false, "internal")),
        breaks(
            Rule.RETRYABLE, "no Retry-After", story -> story.refuse(40, 0, 503, false, "timeout")),
        breaks(
            Rule.OUTAGE,
            "a search with a version needs a coordinator",
            story -> {
              story.events.add(new Outage(us(60), us(70)));
              story.refuse(61, 6, 503, true, "unavailable");
            }),
        adding(Rule.NO_CRASH, "a process exits", new Exited(us(50), "n1")));
  }

  @TestFactory
  Stream<DynamicTest> wrongMemory() {
    return Stream.of(
        breaks(Rule.FREED_IN_USE, "under an open slice", story -> story.log(25, Kind.FREE, "a")),
        breaks(
            Rule.FREED_IN_USE,
            "a slice without its object",
            story -> story.log(40, Kind.OPEN, "a")),
        adding(
            Rule.FREED_IN_USE,
            "an answer from what was freed",
            new Search(
                SHOP, Caller.PLAIN, ALL, 5, 0, ok(40), reading(first(), "a", "standard", 0))),
        breaks(
            Rule.BUDGET,
            "by the node's log",
            story -> {
              story.log(15, Kind.LOAD, "c");
              story.log(16, Kind.LOAD_FAILED, "c");
            }),
        adding(Rule.BUDGET, "by its status", Story.nodes(50, 101)),
        breaks(
            Rule.HONEST_STATUS,
            "settled despite a failed free",
            story -> {
              story.log.removeIf(event -> event.kind() == Kind.FREED);
              story.log(30, Kind.FREE_FAILED, "a");
              story.log(50, Kind.FREED, "a");
              story.events.add(Story.status(40, 6, 20, Set.of("b")));
            }),
        breaks(Rule.HONEST_STATUS, "a leak", story -> story.log(50, Kind.LOAD, "c")),
        adding(
            Rule.HONEST_STATUS,
            "a rebuild that is not over",
            new Search(
                SHOP, Caller.AUDIT, ALL, 0, 0, ok(120), reading(second(), "b", "english", 0))));
  }

  @TestFactory
  Stream<DynamicTest> missedDeadlines() {
    return Stream.of(
        breaks(Rule.DEADLINE, "the newest version after 121 s", story -> story.settleAt(220)),
        breaks(
            Rule.DEADLINE,
            "freed 61 s after that",
            story -> {
              story.settleAt(171);
              story.events.addFirst(
                  new Status(
                      SHOP,
                      ok(110),
                      6,
                      20,
                      20,
                      false,
                      List.of("pin"),
                      Set.of(),
                      true,
                      "standard",
                      null));
            }),
        adding(
            Rule.DEADLINE,
            "a batch is never saved",
            new Written(SHOP, 3, us(90), List.of(0), List.of())),
        adding(Rule.DEADLINE, "a lost object stays lost", new Repair("a", us(40), us(50), false)),
        breaks(
            Rule.EVIDENCE,
            "a run that was cut short",
            story -> story.events.removeIf(Calm.class::isInstance)));
  }

  @Test
  void onlyAPinnedPageMayBorrowOldDataWhileSettled() {
    var story = new Story();
    story.log(40, Kind.LOAD, "a");
    story.log(44, Kind.FREED, "a");
    story.events.add(Story.status(42, 6, 20, Set.of("b")));
    assertThat(story.broken()).containsExactly(Rule.HONEST_STATUS);

    var pinned = new Ask(null, 0, ALL.maxPrice(), List.of(), false, true, 10, null, 5);
    story.events.add(new Search(SHOP, Caller.PLAIN, pinned, 0, 0, ok(40), first()));
    assertThat(story.broken()).isEmpty();

    story.log.removeLast();
    assertThat(story.broken()).containsExactly(Rule.HONEST_STATUS);

    story.log(110, Kind.FREED, "a");
    assertThat(story.broken()).doesNotContain(Rule.HONEST_STATUS);
    story.events.add(Story.status(105, 6, 20, Set.of("b")));
    assertThat(story.broken()).as("a minute after the page").contains(Rule.HONEST_STATUS);
  }

  @Test
  void aSliceThatIsKeptForAPinMustGoWithinAMinuteOfItsLastPage() {
    var story = new Story();
    story.log.removeIf(event -> event.timeMs() == 30_000);
    story.log(100, Kind.FREED, "a");
    story.events.add(Story.status(42, 6, 20, Set.of("b")));
    assertThat(story.broken()).containsExactly(Rule.HONEST_STATUS);

    story.log(30, Kind.KEEP, "a");
    assertThat(story.broken()).isEmpty();

    story.events.add(Story.status(95, 6, 20, Set.of("b")));
    assertThat(story.broken()).contains(Rule.HONEST_STATUS);
  }

  @Test
  void keepingASliceLateDoesNotRestartTheMinute() {
    var story = new Story();
    story.log.removeIf(event -> event.timeMs() == 30_000);
    story.log(150, Kind.KEEP, "a");
    story.log(200, Kind.FREED, "a");
    story.settleAt(201);
    story.events.addFirst(
        new Status(
            SHOP, ok(110), 6, 20, 20, false, List.of("pin"), Set.of(), true, "standard", null));
    story.events.add(1, Story.status(151, 6, 20, Set.of("b")));
    story.events.addFirst(new Nodes(ok(199), List.of(new Node("n1", true, 100, 80, 40))));
    assertThat(story.broken()).containsExactly(Rule.DEADLINE);

    var pinned = new Ask(null, 0, ALL.maxPrice(), List.of(), false, true, 10, null, 5);
    story.events.add(new Search(SHOP, Caller.PLAIN, pinned, 0, 0, ok(160), first()));
    assertThat(story.broken()).as("while it was being read").isEmpty();
  }

  @Test
  void aHistoryIsReadBackFromSeveralMachines(@TempDir Path dir) throws IOException {
    var story = new Story();
    try (var recorder = new Recorder(Files.createDirectory(dir.resolve("driver")))) {
      story.events.forEach(recorder::record);
    }
    Files.write(
        Files.createDirectory(dir.resolve("server")).resolve("n1.events"),
        story.log.stream().map(Json.REPLIES::writeValueAsString).toList());

    assertThat(History.read(List.of(dir.resolve("driver"), dir.resolve("server"))))
        .isEqualTo(new History(story.events, Map.of("n1", story.log)));
  }
}
