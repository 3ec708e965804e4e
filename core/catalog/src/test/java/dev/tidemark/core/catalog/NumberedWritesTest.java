package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.KeySequence;
import dev.tidemark.model.KeySequence.Ticket;
import dev.tidemark.model.NumberedKey;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NumberedWritesTest {
  /** A call, all of whose attempts are alike. */
  private record Sent(KeySequence writer, Ticket ticket, String collection, Call.Write write) {
    void end() {
      writer.end(ticket, true);
    }
  }

  private final Random random = new Random(1);
  private final KeySequence writer = new KeySequence(random::nextLong);
  private Catalog catalog = new Catalog();

  @BeforeEach
  void createCollections() {
    List.of("a", "b").forEach(this::create);
  }

  @Test
  void aWriterLeavesTwoReceiptsAnEpochHoweverMuchItWrites() {
    for (int i = 0; i < 100; i++) {
      write(writer);
    }
    catalog.replay(new CatalogRecord.EpochStarted());
    assertThat(catalog.receipts().size()).isEqualTo(2);
  }

  @Test
  void aWriteThatIsOvertakenIsSavedAndAnsweredOnlyFromItsOwnReceipt() {
    write(writer);
    Sent slow = begin(writer, "a");
    write(writer);
    write(writer);
    assertThat(attempt(slow)).isEqualTo(new Call.Saved(4, false));
    write(writer);
    assertThat(attempt(slow)).isEqualTo(new Call.Saved(4, true));
  }

  @Test
  void aLateTwinIsRefusedByTheFloorAndThenByItsToken() {
    Sent twin = write(writer);
    write(writer);
    for (int epoch = 0; epoch <= Receipts.KEPT_EPOCHS; epoch++) {
      assertRefused(twin, ErrorCode.FORGOTTEN);
      catalog.replay(new CatalogRecord.EpochStarted());
    }
    assertThat(catalog.receipts().size()).isZero();
    assertRefused(twin, ErrorCode.EXPIRED_TOKEN);
    write(writer);
  }

  @Test
  void aCloneOfAWriterIsNeverAnsweredWithTheOthersReceiptAndIsRefusedOnce() {
    var drawn = new AtomicLong();
    var original = new KeySequence(drawn::incrementAndGet);
    drawn.set(0);
    var clone = new KeySequence(drawn::incrementAndGet);
    write(original);
    write(clone);
    write(original);
    write(original);

    Sent behind = begin(clone, "a");
    assertRefused(behind, ErrorCode.FORGOTTEN);
    clone.end(behind.ticket(), false);
    write(clone);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTenantWhoKnowsAWritersNameReachesOnlyItsOwnCollection(boolean ownerIsScoped) {

    Sent first = numbered("a", 0, ownerIsScoped);
    attempt(first);

    LongStream.of(1, 2, 1L << 60, 1L << 61).forEach(at -> attempt(numbered("b", at, true)));

    assertThat(attempt(first)).isEqualTo(new Call.Saved(1, true));
    assertThat(attempt(numbered("a", 1, ownerIsScoped))).isEqualTo(new Call.Saved(2, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateTwinIsRefusedWhicheverAccessTokenItCameWith(boolean scoped) {

    attempt(numbered("a", 0, scoped));
    attempt(numbered("a", 1, scoped));
    catalog.replay(new CatalogRecord.EpochStarted());
    catalog = new Catalog(catalog.image());

    assertRefused(numbered("a", 0, scoped), ErrorCode.FORGOTTEN);
    assertRefused(numbered("a", 0, !scoped), ErrorCode.FORGOTTEN);
  }

  private Sent numbered(String collection, long number, boolean scoped) {
    WriteToken token = scoped ? catalog.token().asScoped() : catalog.token();
    var write = new Call.Write(new NumberedKey("w", number, number).text("x"), 7, token);
    return new Sent(writer, writer.begin(), collection, write);
  }

  @Test
  void aWriteThatARestoreLostIsSavedOnceMore() {
    CatalogImage before = catalog.image();
    Sent lost = begin(writer, "a");
    attempt(lost);
    CatalogImage backup = before.cut(before.collections(), catalog.image().receipts());
    catalog = new Catalog(Restore.into(CatalogImage.EMPTY, backup, 1_000));

    var renewed = new Call.Write(lost.ticket().key(), 7, catalog.token());
    var again = new Sent(writer, lost.ticket(), "a", renewed);
    assertThat(attempt(again)).isEqualTo(new Call.Saved(1_001, false));
    assertThat(attempt(again)).isEqualTo(new Call.Saved(1_001, true));
  }

  @Test
  void aLateTwinDoesNotReachTheNextCollectionOfItsName() {
    Sent twin = write(writer);
    write(writer);
    catalog.replay(new CatalogRecord.Dropped("a"));
    create("a");
    assertRefused(twin, ErrorCode.FORGOTTEN);
    write(writer);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, Integer.MAX_VALUE})
  void briefWritersAndAStuckOneOverflowIntoTheTableAndCostNoMoreThanPlainKeys(int writesEach) {
    Receipts receipts = catalog.receipts();
    var all = new HashMap<Long, NumberedKey>();
    for (int i = 0; i < 3 * WriterWindows.MAX_RECEIPTS; i++) {
      int number = i % writesEach;
      var numbered = new NumberedKey("w" + i / writesEach, number, Math.min(number, 1));
      long key = random.nextLong();
      receipts.put("a", new CatalogRecord.Write(key, 0, numbered), i);
      all.put(key, numbered);
    }

    assertThat(receipts.size()).isLessThanOrEqualTo(all.size());
    assertThat(receipts.image().windows().stream().mapToInt(it -> it.receipts().size()).sum())
        .isEqualTo(WriterWindows.MAX_RECEIPTS);
    all.forEach(
        (key, numbered) ->
            assertThat(receipts.find(key).isEmpty())
                .isEqualTo(receipts.mayHaveDropped(1, numbered)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"w:1:2:x", "w:1:-1:x", "w:1:1", "w:one:0:x", "w:1:1:x:y", ""})
  void aKeyOfAnotherFormIsAPlainOne(String rest) {
    assertThat(NumberedKey.parse("tidemark-seq:" + rest)).isNull();
  }

  @Test
  void inAnyOrderOfAttemptsNoWriteIsSavedTwiceAndEachThatIsAwaitedIsAnswered() {
    List<KeySequence> writers = List.of(writer, new KeySequence(random::nextLong));
    var all = new ArrayList<Sent>();
    var open = new ArrayList<Sent>();
    var saved = new HashMap<Sent, Long>();
    int refused = 0;
    for (int step = 0; step < 10_000; step++) {
      int dice = random.nextInt(100);
      if (open.isEmpty() || dice < 15) {
        all.add(begin(writers.get(random.nextInt(2)), random.nextBoolean() ? "a" : "b"));
        open.add(all.getLast());
      } else if (dice < 35) {
        open.remove(random.nextInt(open.size())).end();
      } else if (dice < 37) {
        catalog.replay(new CatalogRecord.EpochStarted());
      } else if (dice < 40) {
        catalog = new Catalog(catalog.image());
      } else {
        int back = random.nextInt(Math.min(all.size(), 1 << random.nextInt(10)));
        Sent call = all.get(all.size() - 1 - back);
        try {
          Call.Saved answer = attempt(call);
          assertThat(answer)
              .isEqualTo(
                  new Call.Saved(
                      saved.getOrDefault(call, answer.change()), saved.containsKey(call)));
          saved.put(call, answer.change());
        } catch (TidemarkException why) {
          refused++;
          assertThat(why.code() == ErrorCode.EXPIRED_TOKEN || !open.contains(call)).isTrue();
        }
      }
    }
    assertThat(List.of(saved.size(), refused)).allMatch(count -> count > 500);
  }

  private void create(String name) {
    catalog.replay(
        new CatalogRecord.Created(new CollectionSpec(name, 0, 1, 1, List.of(), Map.of())));
  }

  private Sent begin(KeySequence by, String collection) {
    Ticket ticket = by.begin();
    return new Sent(by, ticket, collection, new Call.Write(ticket.key(), 7, catalog.token()));
  }

  /** A whole call, which must be saved as a new change. */
  private Sent write(KeySequence by) {
    Sent call = begin(by, "a");
    long next = lastChange("a") + 1;
    assertThat(attempt(call)).isEqualTo(new Call.Saved(next, false));
    call.end();
    return call;
  }

  private Call.Saved attempt(Sent call) {
    CollectionSpec spec = catalog.collection(call.collection()).orElseThrow().spec();
    var submit = Call.Submit.of(spec, List.of(call.write()), new Change.Seal(List.of()), false);
    return CallRules.earlier(catalog, spec, submit)
        .orElseGet(
            () -> {
              catalog.replay(CallRules.saved(spec, submit));
              return new Call.Saved(lastChange(call.collection()), false);
            });
  }

  private long lastChange(String collection) {
    return catalog.collection(collection).orElseThrow().counters().change();
  }

  private void assertRefused(Sent call, ErrorCode code) {
    assertThatThrownBy(() -> attempt(call)).hasFieldOrPropertyWithValue("code", code);
  }
}
