package dev.tidemark.core.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.ToPeer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutputBufferTest implements OutputBuffer.Io {
  private static final CatalogRecord RECORD = new CatalogRecord.EpochStarted();
  private static final ToPeer MESSAGE = new ToPeer.Open(new Session(1, 1), 1);

  private final List<String> seen = new ArrayList<>();
  private final List<RecordBatch> batches = new ArrayList<>();
  private final Catalog catalog = new Catalog();
  private final OutputBuffer output = new OutputBuffer(this, catalog);

  @Override
  public void append(RecordBatch batch) {
    batches.add(batch);
    seen.add("append " + batch.records().size() + " at " + batch.position());
  }

  @Override
  public void confirm() {
    seen.add("round");
  }

  @Override
  public void send(String peer, ToPeer message) {
    seen.add("send " + peer);
  }

  @BeforeEach
  void startTerm() {
    record(new CatalogRecord.TermStarted());
  }

  @Test
  void nothingFollowsTheFirstBatchUntilItIsAccepted() {
    record(RECORD);
    expect("append 1 at 0");
    commit();
    expect("append 1 at 1");
  }

  @Test
  void messagesWaitInOrderForTheRecordsBeforeThem() {
    started();
    say("at once");
    expect("send at once");
    for (int i = 1; i <= OutputBuffer.MAX_IN_FLIGHT; i++) {
      record(RECORD);
      say("n" + i);
      expect("append 1 at " + i);
    }
    record(RECORD);
    record(RECORD);
    say("last");
    expect();
    commit();
    expect("send n1", "append 2 at " + (OutputBuffer.MAX_IN_FLIGHT + 1));
    for (int i = 2; i <= OutputBuffer.MAX_IN_FLIGHT; i++) {
      commit();
      expect("send n" + i);
    }
    commit();
    expect("send last");
    assertThat(output.heldCount()).isZero();
  }

  @Test
  void aReadWaitsForARoundThatBeganAfterItAndForTheRecordsThatItSaw() {
    started();
    read("first");
    record(RECORD);
    read("second");
    expect("round", "append 1 at 1", "round");
    output.confirmed();
    expect("first");
    output.confirmed();
    expect();
    commit();
    expect("second");
  }

  @Test
  void anEndedBatchWaitsForRoomAndTakesNoLaterRecord() {
    output.record(RECORD);
    output.answer(() -> seen.add("answer"));
    output.endBatch();
    record(RECORD);
    record(RECORD);
    assertThat(output.position()).isEqualTo(3);
    expect("append 1 at 0");
    commit();
    expect("append 1 at 1", "append 2 at 2");
    commit();
    expect();
    commit();
    expect("answer");
  }

  @Test
  void anAnswerInTheSameTurnAsARecordNeedsNoRound() {
    started();
    output.answer(() -> seen.add("answer"));
    record(RECORD);
    commit();
    expect("append 1 at 1", "answer");
  }

  @Test
  void lazyRecordsHoldUpOnlyWhatDependsOnThem() {
    started();
    output.recordLazily(RECORD);
    output.afterCommit(() -> seen.add("task"));
    say("n1");
    read("read");
    output.confirmed();
    expect("send n1", "round", "read");
    output.answer(() -> seen.add("answer"));
    output.flush();
    commit();
    expect("append 1 at 1", "task", "answer");
  }

  @Test
  void aBatchBehindOneThatWasOvertakenIsRefused() {
    started();
    record(RECORD);
    record(RECORD);
    assertThat(catalog.apply(new RecordBatch(1, List.of(new CatalogRecord.TermStarted()))))
        .isTrue();
    assertThat(batches).hasSize(2).noneMatch(catalog::apply);
  }

  private void started() {
    commit();
    seen.clear();
  }

  private void record(CatalogRecord record) {
    output.record(record);
    output.flush();
  }

  private void say(String peer) {
    output.send(peer, MESSAGE);
    output.flush();
  }

  private void read(String answer) {
    output.answerRead(() -> seen.add(answer));
    output.flush();
  }

  private void commit() {
    assertThat(catalog.apply(batches.removeFirst())).isTrue();
    output.committed();
    output.flush();
  }

  private void expect(String... events) {
    assertThat(seen).containsExactly(events);
    seen.clear();
  }
}
