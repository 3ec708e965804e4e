package dev.tidemark.core.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SealerTest implements Sealer.Io<SealerTest.Batch, SealerTest.Batch>, Sealer.Clock {
  private static final BuildRules RULES =
      new BuildRules(new CollectionSpec("shop", 1, 1, 1, List.of(), Map.of()), 0, 8 << 20, 4 << 20);

  record Batch(
      Call.Write identity, int bytes, List<String> ids, boolean onlyDeletes, AtomicBoolean gone)
      implements Write, Write.Rows {
    @Override
    public String collection() {
      return "shop";
    }

    @Override
    public boolean hasEdits() {
      return identity.key().startsWith("revised");
    }

    @Override
    public boolean isAbandoned() {
      return gone.get();
    }
  }

  private record Submitted(String keys, Outcome<Call.Saved> outcome) {}

  private final Sealer<Batch, Batch> sealer = new Sealer<>(this, this);
  private final Deque<Submitted> submitted = new ArrayDeque<>();
  private final List<String> admitted = new ArrayList<>();
  private final List<Boolean> logged = new ArrayList<>();
  private final Map<String, Object> ended = new TreeMap<>();
  private final List<Runnable> timers = new ArrayList<>();
  private final List<BuildRules> built = new ArrayList<>();
  private BuildRules rules = RULES;
  private long changes;

  @Test
  void writesThatComeWhileASealIsOnItsWayShareTheNext() {
    List.of("a", "b", "c").forEach(key -> write(key, key));
    save("a");
    write("d", "d");
    save("bc");
    runTimers();
    save("d");
    assertThat(ended).isEqualTo(Map.of("a", 1L, "b", 2L, "c", 2L, "d", 3L));
    assertThat(admitted).containsExactly("a");
    assertThat(logged).containsOnly(true);
  }

  @Test
  void aSealWaitsForTheWritersThatTheLastOneAnswered() {
    List.of("a", "b", "c").forEach(key -> write(key, key));
    save("a");
    write("d", "d");
    save("bc");
    write("e", "e");
    assertThat(submitted).isEmpty();
    write("f", "f");
    write("g", "g");
    runTimers();
    assertThat(submitted).extracting(Submitted::keys).containsExactly("def");
  }

  @Test
  void aCommonIdOrKeyKeepsWritesApartAndSoDoDeletes() {
    write("a", "x");
    write("b", "x");
    write("c", "x");
    write("b", "y");
    send("e", 100, "z", true, 1);
    send("f", 100, "w", true, 1);
    save("a");
    assertThat(submitted).extracting(Submitted::keys).containsExactly("b", "cb", "ef");
  }

  @Test
  void deletesWithRevisionsShareNoSealWithOtherDeletes() {
    write("a", "x");
    send("b", 100, "y", true, 1);
    send("revised", 100, "z", true, 1);
    save("a");
    assertThat(submitted).extracting(Submitted::keys).containsExactly("b", "revised");
  }

  @Test
  void aRefusedGroupGoesOnOneByOne() {
    List.of("a", "b", "c").forEach(key -> write(key, key));
    save("a");
    refuse("bc", ErrorCode.CONFLICT);
    refuse("b", ErrorCode.TOO_LARGE);
    save("c");
    assertThat(ended).isEqualTo(Map.of("a", 1L, "b", ErrorCode.TOO_LARGE, "c", 2L));
  }

  @Test
  void aWriteIsBuiltAgainIfItsRulesChangedAndChangedBack() {
    write("a", "a");
    refuse("a", ErrorCode.CONFLICT);
    save("a");

    assertThat(ended).isEqualTo(Map.of("a", 1L));
  }

  @Test
  void aPublishCostsOneRefusalHoweverManyWritesWait() {
    List.of("a", "b", "c").forEach(key -> write(key, key));
    save("a");
    List.of("d", "e").forEach(key -> write(key, key));
    rules = new BuildRules(RULES.spec().inEdition(7, RULES.spec()), 0, 8 << 20, 4 << 20);
    refuse("bc", ErrorCode.CONFLICT);
    save("bcde");

    assertThat(admitted).containsExactly("a", "b");
    assertThat(built.subList(2, built.size())).containsOnly(rules);
  }

  @Test
  void newsOfOtherRulesSparesARefusal() {
    write("a", "a");
    save("a");
    rules = new BuildRules(RULES.spec().withCopies(3), 0, 8 << 20, 4 << 20);
    sealer.rulesAre(rules);
    write("b", "b");
    save("b");
    assertThat(built).containsExactly(RULES, rules);
    assertThat(admitted).containsExactly("a");
  }

  @Test
  void aGroupThatIsPushedBackIsNotBuiltAgain() {
    List.of("a", "b", "c").forEach(key -> write(key, key));
    save("a");
    refuse("bc", ErrorCode.BACKLOG);
    assertThat(submitted).isEmpty();
    assertThat(ended).containsEntry("b", ErrorCode.BACKLOG).containsEntry("c", ErrorCode.BACKLOG);
  }

  @Test
  void aSealThatTheLogHasNoRoomForIsUploaded() {
    write("a", "a");
    refuse("a", ErrorCode.LOG_FULL);
    save("a");
    assertThat(logged).containsExactly(true, false);
  }

  @Test
  void aLargeWriteAsksFirstAndWaitsForNoOther() {
    write("a", "a");
    send("b", Sealer.SMALL_BYTES + 1, "b", false, 1);
    assertThat(submitted).extracting(Submitted::keys).containsExactly("a", "b");
    assertThat(admitted).containsExactly("a", "b");
    assertThat(logged).containsExactly(true, false);
  }

  @Test
  void aTokenFromBeforeTheCollectionIsRefusedBeforeItCanSpoilAGroup() {
    write("a", "a");
    send("b", 100, "b", false, 0);
    assertThat(ended).isEqualTo(Map.of("b", ErrorCode.STALE_TOKEN));
  }

  @Test
  void aWriteWhoseSenderHasGoneIsLeftOut() {
    write("a", "a");
    write("b", "b").gone().set(true);
    write("c", "c");
    save("a");
    save("c");
    assertThat(ended).containsEntry("b", ErrorCode.UNAVAILABLE);
  }

  private void runTimers() {
    List<Runnable> due = List.copyOf(timers);
    timers.clear();
    due.forEach(Runnable::run);
  }

  @Override
  public long nowMicros() {
    return 0;
  }

  @Override
  public void after(long delayMicros, Runnable task) {
    timers.add(task);
  }

  private Batch write(String key, String id) {
    return send(key, 100, id, false, 1);
  }

  private Batch send(String key, int bytes, String id, boolean delete, long revision) {
    var identity = new Call.Write(key, 0, new WriteToken(0, revision));
    var batch = new Batch(identity, bytes, List.of(id), delete, new AtomicBoolean());
    sealer.seal(
        batch,
        new Outcome<>(saved -> ended.put(key, saved.change()), why -> ended.put(key, why.code())));
    return batch;
  }

  private void save(String keys) {
    next(keys).done().accept(new Call.Saved(++changes, false));
  }

  private void refuse(String keys, ErrorCode code) {
    next(keys).refused().accept(new TidemarkException(code, "no"));
  }

  private Outcome<Call.Saved> next(String keys) {
    assertThat(submitted.getFirst().keys()).isEqualTo(keys);
    return submitted.removeFirst().outcome();
  }

  @Override
  public void admit(Call.Admit call, Outcome<Call.Admitted> outcome) {
    admitted.add(call.write().key());
    if (call.write().token().revision() < 1) {
      outcome.refused().accept(new TidemarkException(ErrorCode.STALE_TOKEN, "no"));
    } else {
      outcome.done().accept(new Call.Admitted(null, rules, 1));
    }
  }

  @Override
  public void parse(BuildRules rules, Batch write, Outcome<Batch> outcome) {
    outcome.done().accept(write);
  }

  @Override
  public void build(BuildRules rules, List<Batch> rows, boolean inLog, Outcome<Change> outcome) {
    logged.add(inLog);
    built.add(rules);
    outcome.done().accept(new Change.Seal(List.of()));
  }

  @Override
  public void submit(Call.Submit call, Outcome<Call.Saved> outcome) {
    String keys = call.writes().stream().map(Call.Write::key).collect(Collectors.joining());
    submitted.add(new Submitted(keys, outcome));
  }
}
