package dev.tidemark.core.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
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
import org.junit.jupiter.api.Test;

class SealerTest implements Sealer.Io<SealerTest.Batch, SealerTest.Batch> {
  private static final BuildRules RULES =
      new BuildRules(new CollectionSpec("shop", 1, 1, 1, List.of(), Map.of()), 0, 8 << 20, 4 << 20);

  record Batch(String collection, Call.Write identity, int bytes, boolean isAbandoned)
      implements Write, Write.Rows {}

  private record Submitted(String key, Outcome<Call.Saved> outcome) {}

  private final Sealer<Batch, Batch> sealer = new Sealer<>(this);
  private final Deque<Submitted> submitted = new ArrayDeque<>();
  private final Map<String, Object> ended = new TreeMap<>();
  private final List<BuildRules> built = new ArrayList<>();
  private BuildRules rules = RULES;
  private long changes;

  @Test
  void aWriteWaitsForNoOther() {
    write("a", 1, false);
    write("b", 1, false);
    assertThat(submitted).extracting(Submitted::key).containsExactly("a", "b");
  }

  @Test
  void aWriteIsBuiltAgainIfItsRulesChangedAndChangedBack() {
    write("a", 1, false);
    refuse(ErrorCode.CONFLICT);
    save();
    assertThat(ended).isEqualTo(Map.of("a", 1L));
  }

  @Test
  void aWriteThatAPublishOvertookIsBuiltForTheNewEdition() {
    write("a", 1, false);
    rules = RULES.withSpec(RULES.spec().inEdition(7, RULES.spec()));
    refuse(ErrorCode.CONFLICT);
    save();
    assertThat(built).containsExactly(RULES, rules);
  }

  @Test
  void aWriteThatIsPushedBackIsNotBuiltAgain() {
    write("a", 1, false);
    refuse(ErrorCode.BACKLOG);
    assertThat(submitted).isEmpty();
    assertThat(ended).containsEntry("a", ErrorCode.BACKLOG);
  }

  @Test
  void aTokenFromBeforeTheCollectionIsRefusedBeforeAnythingIsBuilt() {
    write("a", 0, false);
    assertThat(ended).isEqualTo(Map.of("a", ErrorCode.STALE_TOKEN));
    assertThat(built).isEmpty();
  }

  @Test
  void aWriteWhoseSenderHasGoneIsNotBuilt() {
    write("a", 1, true);
    assertThat(ended).containsEntry("a", ErrorCode.UNAVAILABLE);
    assertThat(built).isEmpty();
  }

  private void write(String key, long revision, boolean abandoned) {
    var identity = new Call.Write(key, 0, new WriteToken(0, revision));
    sealer.seal(
        new Batch("shop", identity, Call.Append.MAX_BYTES + 1, abandoned),
        new Outcome<>(saved -> ended.put(key, saved.change()), why -> ended.put(key, why.code())));
  }

  private void save() {
    submitted.removeFirst().outcome().done().accept(new Call.Saved(++changes, false));
  }

  private void refuse(ErrorCode code) {
    submitted.removeFirst().outcome().refused().accept(new TidemarkException(code, "no"));
  }

  @Override
  public void admit(Call.Admit call, Outcome<Call.Admitted> outcome) {
    if (call.write().token().revision() < 1) {
      outcome.refused().accept(new TidemarkException(ErrorCode.STALE_TOKEN, "no"));
    } else {
      outcome.done().accept(new Call.Admitted(null, rules));
    }
  }

  @Override
  public void parse(BuildRules rules, Batch write, Outcome<Batch> outcome) {
    outcome.done().accept(write);
  }

  @Override
  public void build(BuildRules rules, Batch rows, Outcome<Change> outcome) {
    built.add(rules);
    outcome.done().accept(new Change.Seal(List.of()));
  }

  @Override
  public void submit(Call.Submit call, Outcome<Call.Saved> outcome) {
    submitted.add(new Submitted(call.writes().getFirst().key(), outcome));
  }
}
