package dev.tidemark.sim.reference;

import static dev.tidemark.sim.reference.Request.LIVE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.sim.reference.Reply.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checker passes what the docs allow, and blames the right call for what they do not. */
class CheckerTest {
  private static final Action EMPTY = new Action.CreateDraft(false, false, null, null, null);
  private static final Action PUBLISH = new Action.Publish(false, false, true, null, 0);
  private static final Reply DONE = Reply.done(0);
  private static final Reply CONFLICT = Reply.of(Code.CONFLICT, "");

  private final List<Event> history = new ArrayList<>();
  private int time;

  @BeforeEach
  void create() {
    call(LIVE, new Action.Create(1, false), DONE);
  }

  @Test
  void aPublishCarriesOverTheWritesSinceItsDraftBegan() {
    call(LIVE, put("old", "1"), Reply.done(1));
    call("x", EMPTY, DONE);
    call(LIVE, put("a", "2"), Reply.done(2));
    call("x", put("a", "3"), Reply.done(1));
    call("x", put("b", "3"), Reply.done(2));
    call("x", PUBLISH, Reply.done(3));

    assertThat(afterReading(3, "a", "2", "b", "3")).isEmpty();
    assertThat(afterReading(3, "a", "3", "b", "3"))
        .contains("row a is {stock=3}, not {stock=2} from [0]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletedRowsRevisionMustOutliveAPublish(boolean deletedBeforeTheDraft) {
    call(LIVE, line(Line.Kind.PUT, 9), Reply.done(1));
    if (!deletedBeforeTheDraft) {
      call("x", EMPTY, DONE);
    }
    call(LIVE, line(Line.Kind.DELETE, 0), Reply.done(2));
    if (deletedBeforeTheDraft) {
      call("x", EMPTY, DONE);
    }
    call("x", PUBLISH, Reply.done(3));
    call(LIVE, line(Line.Kind.PUT, 5), Reply.done(4));

    assertThat(afterReading(4)).isEmpty();
    assertThat(afterReading(4, "a", "1")).contains("row a is {stock=1}, not null");
  }

  @Test
  void aRebuildBesidePlainWritesMayNotBeRefused() {
    call("x", EMPTY, DONE);
    call(LIVE, put("a", "1"), Reply.done(1));
    call("x", PUBLISH, CONFLICT);

    assertThat(failure()).contains("the model allows [DONE]");
  }

  @Test
  void aDraftMayNotBePublishedOverARollback() {
    call(LIVE, new Action.Checkpoint("p"), DONE);
    call("x", EMPTY, DONE);
    call(LIVE, new Action.Rollback("p"), Reply.done(1));
    call("x", PUBLISH, CONFLICT);
    assertThat(failure()).isEmpty();

    call("x", PUBLISH, Reply.done(2));
    assertThat(failure()).contains("the model allows [CONFLICT]");
  }

  @Test
  void writesThatOverlapTakeEffectInTheOrderOfTheirNumbers() {
    history.add(
        new Event(new Request(8, LIVE, put("a", "1"), 8, false), 10, 13, Reply.done(2), false));
    history.add(
        new Event(new Request(9, LIVE, put("a", "2"), 9, false), 11, 14, Reply.done(1), false));
    time = 20;

    assertThat(afterReading(2, "a", "1")).isEmpty();
    assertThat(afterReading(2, "a", "2")).isPresent();
  }

  /**
   * The checkpoint is tried first, which proves wrong only after 2^30 orders of the draft's rows.
   */
  @Test
  void aDraftsOrdersAreNotTriedBehindAWrongChoiceInItsCollection() {
    call("x", new Action.CreateDraft(true, true, null, null, null), DONE);
    together(LIVE, new Action.Checkpoint("p"), put("a", "1"), 1);
    for (int change = 2; change < 32; change++) {
      together("x", put("b", "1"), put("c", "1"), change);
    }
    call(LIVE, new Action.Rollback("p"), Reply.done(32));

    assertThat(afterReading(32, "a", "1")).isEmpty();
    assertThat(afterReading(32, "a", "2").orElseThrow()).doesNotContain("undecided");
  }

  /** A call that overlaps a write to the collection, and ends first. */
  private void together(String draft, Action action, Action write, long change) {
    int at = time;
    history.add(
        new Event(new Request(at + 1, draft, action, at + 1, false), at + 1, at + 3, DONE, false));
    history.add(
        new Event(
            new Request(at + 2, LIVE, write, at + 2, false),
            at + 2,
            at + 4,
            Reply.done(change),
            false));
    time += 4;
  }

  @Test
  void aBackupHasAllThatWasAcknowledgedBeforeItAndNothingAfter() {
    call(LIVE, put("a", "1"), Reply.done(1));
    call(LIVE, new Action.Backup(), DONE);
    call(LIVE, put("b", "1"), Reply.done(2));
    call(LIVE, new Action.Restore(), DONE);

    assertThat(afterReading(1, "a", "1")).isEmpty();
    assertThat(afterReading(1)).isPresent();
    assertThat(afterReading(2, "a", "1", "b", "1")).isPresent();
  }

  @Test
  void aWriteThatWasRefusedMayNotBeSeen() {
    var behind = new Action.Position("s", 5, 4L);
    call(LIVE, new Action.Write(put("a", "1").lines(), Action.Path.LOG, behind), CONFLICT);

    assertThat(afterReading(0)).isEmpty();
    assertThat(afterReading(1, "a", "1")).contains("row a is {stock=1}, not null");
  }

  @Test
  void aFencedWriteHasTakenEffectOrNeverWill() {
    call(LIVE, put("a", "1"), Reply.of(Code.FENCED, ""));
    assertThat(afterReading(0)).isEmpty();
    assertThat(afterReading(1, "a", "1")).isEmpty();

    call(LIVE, put("a", "2"), Reply.done(1));
    assertThat(afterReading(2, "a", "1")).isPresent();
  }

  @Test
  void oneVersionHasOneAnswer() {
    for (double score : List.of(1.0, 2.0)) {
      var matches = new Reply.Matches(Map.of("a", score), Map.of());
      call(LIVE, Action.Read.READ_SERVED, new Reply.Answer(1, 0, Map.of(), matches, null));
    }

    assertThat(failure().orElseThrow()).contains("from the same version");
  }

  private static Action.Write put(String id, String stock) {
    var line = new Line(0, Line.Kind.PUT, id, Map.of(Schema.STOCK, stock), 0, null);
    return new Action.Write(List.of(line), Action.Path.LOG, null);
  }

  private static Action.Write line(Line.Kind kind, long revision) {
    var line = new Line(0, kind, "a", Map.of(Schema.STOCK, "1"), revision, null);
    return new Action.Write(List.of(line), Action.Path.LOG, null);
  }

  private void call(String draft, Action action, Reply reply) {
    int sent = ++time;
    history.add(
        new Event(new Request(sent, draft, action, sent, false), sent, ++time, reply, false));
  }

  /** What is wrong if the history ends with a read of these ids, each followed by its stock. */
  private Optional<String> afterReading(long through, String... idsAndStocks) {
    var rows = new TreeMap<String, Map<String, String>>();
    for (int at = 0; at < idsAndStocks.length; at += 2) {
      rows.put(idsAndStocks[at], Map.of(Schema.STOCK, idsAndStocks[at + 1]));
    }
    call(LIVE, Action.Read.READ_SAVED, new Reply.Answer(1, through, rows, null, null));
    Optional<String> failure = failure();
    history.removeLast();
    return failure;
  }

  private Optional<String> failure() {
    Optional<Failure> failure = Checker.check(history, (_, row) -> row.values());
    failure.ifPresent(found -> assertThat(found.event()).isEqualTo(history.getLast()));
    return failure.map(Failure::why);
  }
}
