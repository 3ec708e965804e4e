package dev.tidemark.bench.chaos.check;

import static dev.tidemark.bench.chaos.check.JudgeTest.adding;
import static dev.tidemark.bench.chaos.check.JudgeTest.breaks;
import static dev.tidemark.bench.chaos.check.Story.ALL;
import static dev.tidemark.bench.chaos.check.Story.SHOP;
import static dev.tidemark.bench.chaos.check.Story.answer;
import static dev.tidemark.bench.chaos.check.Story.hit;
import static dev.tidemark.bench.chaos.check.Story.ok;
import static dev.tidemark.bench.chaos.check.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bench.chaos.history.Command;
import dev.tidemark.bench.chaos.history.Event;
import dev.tidemark.bench.chaos.history.Event.Absent;
import dev.tidemark.bench.chaos.history.Event.Commanded;
import dev.tidemark.bench.chaos.history.Event.Defined;
import dev.tidemark.bench.chaos.history.Event.Listed;
import dev.tidemark.bench.chaos.history.Event.Neighbour;
import dev.tidemark.bench.chaos.history.Event.Returned;
import dev.tidemark.bench.chaos.history.Event.Stopped;
import dev.tidemark.bench.chaos.history.Event.Woken;
import dev.tidemark.bench.chaos.history.History;
import dev.tidemark.bench.chaos.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Late commands, bad stops, deaf processes and strangers are each caught by the right rule. */
class CommandsAndProcessesTest {
  private static final String BRIEF = "brief";

  /** It ends in its second life: id 2, version 9, the english analyzer, 3 copies and row 2. */
  private static final List<Event> TWO_LIVES =
      List.of(
          command(new Command.Create("standard", 2)),
          command(new Command.Put(1)),
          new Defined(BRIEF, 0, 1, "standard", 2),
          new Listed(BRIEF, 0, 4, List.of(1)),
          command(new Command.Drop()),
          new Absent(BRIEF, 0),
          command(new Command.Create("whitespace", 1)),
          command(new Command.SetAnalyzer("english")),
          command(new Command.SetCopies(3)),
          command(new Command.Put(2)),
          new Defined(BRIEF, 0, 2, "english", 3),
          new Listed(BRIEF, 0, 9, List.of(2)));

  private static Event command(Command command) {
    return new Commanded(BRIEF, command, 0);
  }

  private static DynamicTest then(Rule rule, String how, Event... events) {
    return breaks(
        rule,
        how,
        story -> {
          story.events.addAll(TWO_LIVES);
          story.events.addAll(List.of(events));
        });
  }

  @Test
  void whatIsAllowedPassesAndIsReadBack(@TempDir Path dir) throws IOException {
    var story = new Story();
    story.events.addAll(TWO_LIVES);
    story.events.add(new Stopped("n1", us(40), us(42)));
    story.events.add(new Neighbour(us(50), List.of("1 row"), List.of("1 row")));
    story.events.add(new Woken("a pause", us(60), us(70)));
    story.events.add(new Returned("a leader", us(60), us(70), 1));
    story.events.add(Story.nodes(61, 40));
    story.events.add(new Event.Save(SHOP, 2, false, ok(62), 20));
    assertThat(story.broken()).isEmpty();

    try (var recorder = new Recorder(dir)) {
      story.events.forEach(recorder::record);
    }
    assertThat(History.read(List.of(dir)).events()).isEqualTo(story.events);
  }

  @TestFactory
  Stream<DynamicTest> lateCommands() {
    Rule rule = Rule.LAST_COMMAND;
    Event drop = command(new Command.Drop());
    return Stream.of(
        then(rule, "a late drop", new Absent(BRIEF, 0)),
        then(rule, "a late drop, and then a late create", new Defined(BRIEF, 0, 3, "english", 3)),
        then(rule, "a late create", drop, new Defined(BRIEF, 0, 3, "whitespace", 1)),
        then(rule, "a search of a dropped collection", drop, new Listed(BRIEF, 0, 9, List.of(2))),
        then(
            rule,
            "a drop that did nothing",
            drop,
            command(new Command.Create("english", 3)),
            new Defined(BRIEF, 0, 2, "english", 3)),
        then(rule, "a late analyzer", new Defined(BRIEF, 0, 2, "whitespace", 3)),
        then(rule, "a late number of copies", new Defined(BRIEF, 0, 2, "english", 1)),
        then(rule, "a row of the earlier life", new Listed(BRIEF, 0, 10, List.of(1, 2))),
        then(rule, "a lost row", new Listed(BRIEF, 0, 10, List.of())),
        then(
            Rule.MONOTONIC,
            "versions start again after a drop",
            drop,
            command(new Command.Create("english", 3)),
            new Listed(BRIEF, 0, 1, List.of())));
  }

  @TestFactory
  Stream<DynamicTest> processes() {
    var woken = new Woken("a pause", us(60), us(70));
    return Stream.of(
        adding(Rule.EVIDENCE, "no snapshot is installed", new Returned("c1", us(40), us(45), 0)),
        adding(Rule.DEADLINE, "a member never catches up", new Returned("c1", us(40), us(165), 1)),
        adding(Rule.GRACEFUL, "a node that ignores SIGTERM", new Stopped("n1", us(40), us(50))),
        breaks(
            Rule.RETRYABLE,
            "a node that unmaps under a search as it stops",
            story -> story.refuse(40, 0, 500, false, "internal")),
        breaks(
            Rule.DEADLINE,
            "nodes stay cut off until a later fault restarts them",
            story ->
                story.events.addAll(List.of(woken, new Event.Save(SHOP, 2, false, ok(62), 20)))),
        breaks(
            Rule.DEADLINE,
            "workers stay cut off",
            story -> story.events.addAll(List.of(woken, Story.nodes(61, 40)))),
        adding(
            Rule.WHOLE_VERSION,
            "an answer with a stranger's row",
            new Event.Search(
                SHOP, Event.Caller.PLAIN, ALL, 0, 0, ok(399), answer(7, 20, hit(0, 1 << 30)))),
        adding(
            Rule.OWN_CLUSTER,
            "a write that went to the stranger",
            new Neighbour(us(50), List.of("1 row"), List.of("2 rows"))));
  }
}
