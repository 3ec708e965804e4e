package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Receipts;
import dev.tidemark.core.catalog.upgrade.Upgrader;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CallToken;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds of late, repeated and fenced calls in one cell holds wherever their name goes. */
class MovedNameTest {
  private static final String SHOP = "shop";
  private static final Call.Create CREATE =
      new Call.Create(new CollectionSpec(SHOP, 0, 1, 1, List.of(), Map.of()), 0);

  /** A new leader holds some answers back until it has heard from its nodes. */
  private static final long PATIENCE_MS = 10_000;

  private enum Kind {
    WRITE,
    PLAIN_WRITE,
    DELETE_BY_FILTER,
    SET_QUOTA,
    DROP,
    CREATE
  }

  private Service service = new Service(0);
  private int numbers;

  /** How many collections have had the name, and how many of those began empty. */
  private int collections;

  private int created;

  /** A client's call, whose replies are all lost unless they bring a token. */
  private final class Errand {
    final Kind kind;
    final String cell;
    final int number = ++numbers;
    final String key = "key-" + number;
    CallToken token = new CallToken(WriteToken.NONE);
    final int begunIn = collections;
    final Call.Matched matched;
    final List<Integer> tookEffectIn = new ArrayList<>();

    final Set<String> refusals = new LinkedHashSet<>();

    /** Where a create was last told to go. */
    Call.Home home;

    Errand(Kind kind, String cell) {
      this.kind = kind;
      this.cell = cell;
      matched =
          kind == Kind.DELETE_BY_FILTER && service.has(SHOP)
              ? new Call.Matched(service.homeOf(SHOP).state(SHOP).spec().id(), Long.MAX_VALUE)
              : null;
    }

    void attempt() {
      WriteToken borne = WriteToken.parse(token.forAttempt().toString());
      try {
        if (takesEffect(borne)) {
          judgeEffect();
        }
      } catch (TidemarkException refusal) {
        refusals.add(refusal.code() + ": " + refusal.getMessage());
        if (!token.isGivenUp()) {
          var _ = catchThrowableOfType(TidemarkException.class, () -> token.renew(borne, refusal));
        }
      }
    }

    private void judgeEffect() {
      assertThat(token.isGivenUp()).as("%s took effect after its fence", kind).isFalse();
      if (kind == Kind.PLAIN_WRITE) {
        assertThat(tookEffectIn).as("where a plain write was saved").doesNotContain(created);
      } else {
        assertThat(tookEffectIn).as("where %s took effect before", kind).isEmpty();
      }
      if (matched != null) {
        assertThat(collections).as("the collection that was deleted from").isEqualTo(begunIn);
      }
      tookEffectIn.add(created);
      if (kind == Kind.CREATE) {
        collections++;
        created++;
      }
    }

    private boolean takesEffect(WriteToken borne) {
      boolean existed = service.has(SHOP);
      // Under faults, a create may have been held up since it was given its home.
      if (kind == Kind.CREATE
          && (home == null || service.faults == null || service.faults.nextBoolean())) {
        home = service.bind(SHOP, cell);
      }
      Rig rig = kind == Kind.CREATE ? service.cell(home.cell()) : service.homeOf(SHOP);
      return switch (kind) {
        case WRITE, DELETE_BY_FILTER -> existed && !write(key, borne, matched).repeated();
        case PLAIN_WRITE -> existed && !writePlainly(key).repeated();
        case SET_QUOTA -> {
          Long before = rig.call(new Call.Status(SHOP), PATIENCE_MS).quotaBytes();
          Long wanted = 100 * Rig.MB + number;
          var set = new Call.Guarded<>(new Call.SetQuota(SHOP, wanted), key, number, borne);
          yield wanted.equals(rig.call(set, PATIENCE_MS).quotaBytes()) && !wanted.equals(before);
        }
        case DROP -> {
          rig.call(new Call.Guarded<>(new Call.Drop(SHOP), key, number, borne), PATIENCE_MS);
          yield existed && !service.has(SHOP);
        }
        case CREATE -> {
          rig.call(new Call.Guarded<>(CREATE.at(home), key, number, borne), PATIENCE_MS);
          yield !existed && service.has(SHOP);
        }
      };
    }

    void giveUp() {
      token.giveUp();
      service.fence(SHOP, List.of(key));
    }

    /** No attempt is on its way, so a call that has ended in doubt may begin again. */
    private void persist() {
      for (int tries = 0; tookEffectIn.isEmpty() && tries < 20; tries++) {
        service.beat();
        token = new CallToken(WriteToken.NONE);
        attempt();
        attempt();
      }
    }

    void carryOut() {
      attempt();
      attempt();
      if (service.faults != null) {
        persist();
      }
      assertThat(tookEffectIn)
          .as("the effects of a prompt %s, after %s", kind, refusals)
          .hasSize(1);
    }
  }

  private Call.Saved write(String key, WriteToken token, Call.Matched matched) {
    Rig rig = service.homeOf(SHOP);
    WriteToken passed = token.lent() ? token : token.forRequest(++numbers);
    var write = new Call.Write(key, 7, passed, null, matched);
    var saved = new ArrayList<Call.Saved>();
    var refusals = new ArrayList<TidemarkException>();
    rig.offer(
        Call.Submit.of(rig.state(SHOP).spec(), List.of(write), rig.seal(SHOP, 1_000), false),
        saved::add,
        refusals::add);
    rig.settle();
    while (saved.isEmpty() && refusals.isEmpty()) {
      rig.pass(500); // A drop that was refused holds writes back.
    }
    if (saved.isEmpty()) {
      throw refusals.getFirst();
    }
    return saved.getFirst();
  }

  private Call.Saved writePlainly(String key) {
    return write(key, service.homeOf(SHOP).log.token().lentTo(++numbers), null);
  }

  private void recreateIn(String cell) {
    if (service.has(SHOP)) {
      new Errand(Kind.DROP, cell).carryOut();
    }
    new Errand(Kind.CREATE, cell).carryOut();
  }

  private void moveTo(String cell) {
    restore(service.homeOf(SHOP).log.image(), 0, cell);
  }

  private void restore(CatalogImage backup, int epochsSince, String cell) {
    new Errand(Kind.DROP, cell).carryOut();
    service.restore(backup, epochsSince, SHOP, cell);
    collections++;
  }

  private static ErrorCode refusalOf(Runnable call) {
    TidemarkException refusal = catchThrowableOfType(TidemarkException.class, call::run);
    return refusal == null ? null : refusal.code();
  }

  @ParameterizedTest
  @CsvSource({
    "1, false, false",
    "1, true, false",
    "3, false, false",
    "3, true, false",
    "3, false, true",
    "3, true, true"
  })
  void noCallTakesEffectTwiceOrAfterItsFence(int cells, boolean restores, boolean faults) {
    for (int seed = 0; seed < 40; seed++) {
      try {
        play(new Random(seed), cells, restores, faults);
      } catch (AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
      }
    }
  }

  private void play(Random dice, int cells, boolean restores, boolean faults) {
    service = new Service(dice.nextInt(3));
    service.faults = faults ? dice : null;
    var errands = new ArrayList<Errand>();
    for (int step = 0; step < 100; step++) {
      String cell = Service.CELLS.get(dice.nextInt(cells));
      int roll = errands.isEmpty() ? 0 : dice.nextInt(100);
      if (roll < 20) {
        errands.add(new Errand(Kind.values()[dice.nextInt(Kind.values().length)], cell));
        errands.getLast().attempt();
      } else if (roll < 78) {
        errands.get(errands.size() - 1 - dice.nextInt(Math.min(5, errands.size()))).attempt();
      } else if (roll < 85) {
        errands.getLast().giveUp();
      } else if (restores && service.has(SHOP)) {
        moveTo(cell);
      } else {
        recreateIn(cell);
      }
      if (service.has(SHOP)) {
        assertThat(service.holdersOf(SHOP))
            .as("the cells that have the collection")
            .containsExactly(service.homeOf(SHOP));
      }
    }
  }

  @Test
  void aReportFromBeforeAMoveStopsNoCollection() {
    recreateIn("east");
    Runnable report = service.delayedReport("east");
    recreateIn("west");
    service.failOver("first");

    report.run();

    assertThat(service.bind(SHOP, "west").cell()).isEqualTo("west");
  }

  @Test
  void aTokenOfAnotherCellNeverBecomesGood() {
    recreateIn("east");
    WriteToken ofEast = WriteToken.parse(service.cell("east").log.token().toString());
    service = new Service(0);
    recreateIn("west");
    service.fence(SHOP, IntStream.range(0, 50).mapToObj(Integer::toString).toList());

    assertThat(refusalOf(() -> write("k", ofEast, null))).isEqualTo(ErrorCode.EXPIRED_TOKEN);
  }

  @Test
  void aDropsKeyDropsNoLaterCollectionEvenWithAFreshToken() {
    recreateIn("east");
    var drop = new Errand(Kind.DROP, "east");
    drop.carryOut();
    recreateIn("west");
    recreateIn("first");

    assertThat(refusalOf(() -> drop.takesEffect(service.cell("first").log.token())))
        .isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void aCreateThatWasRefusedForItsNameTakesNoEffectLater() {
    var create = new Errand(Kind.CREATE, "east");
    create.attempt();
    WriteToken borne = create.token.forAttempt();
    recreateIn("first");
    assertThat(refusalOf(() -> create.takesEffect(borne))).isEqualTo(ErrorCode.CONFLICT);
    new Errand(Kind.DROP, "first").carryOut();

    assertThat(refusalOf(() -> create.takesEffect(borne))).isEqualTo(ErrorCode.EXPIRED_TOKEN);
  }

  @Test
  void theOldCellSaysWhetherARequestWasSavedBeforeTheDrop() {
    recreateIn("east");
    Rig east = service.cell("east");
    write("k", east.log.token().lentTo(5), null);
    recreateIn("west");

    for (long request : new long[] {5, 6}) {
      var ask = new Call.Admit(SHOP, new Call.Write("k", 7, WriteToken.FIRST.lentTo(request)), 0);
      assertThat(refusalOf(() -> east.call(ask)))
          .isEqualTo(request == 5 ? ErrorCode.UNAVAILABLE : ErrorCode.NOT_FOUND);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"east", "west"})
  void aRestoredCollectionKnowsJustTheKeysOfTheWritesThatItHas(String cell) {
    recreateIn("east");
    long kept = writePlainly("kept").change();
    writePlainly("tidemark-seq:w:1:1:a");
    writePlainly("tidemark-seq:w:2:2:b");
    service.passEpochs(1);
    writePlainly("tidemark-seq:v:1:1:a");
    writePlainly("tidemark-seq:v:2:2:b");
    CatalogImage backup = service.cell("east").log.image();
    writePlainly("lost");
    restore(backup, 0, cell);

    assertThat(writePlainly("kept")).isEqualTo(new Call.Saved(kept, true));
    assertThat(writePlainly("lost").repeated()).isFalse();
    assertThat(writePlainly("tidemark-seq:v:2:2:b").repeated()).isTrue();
    for (String over : List.of("tidemark-seq:w:1:1:a", "tidemark-seq:v:1:1:a")) {
      assertThat(refusalOf(() -> writePlainly(over))).isEqualTo(ErrorCode.FORGOTTEN);
    }
  }

  @Test
  void keysAndFencesLastAsLongAsIfTheyHadStayed() {
    recreateIn("east");
    writePlainly("saved");
    service.fence(SHOP, List.of("fenced"));
    CatalogImage backup = service.cell("east").log.image();
    service.passEpochs(Catalog.OPEN_EPOCHS);
    restore(backup, Catalog.OPEN_EPOCHS, "west");

    assertThat(writePlainly("saved").repeated()).isTrue();
    assertThat(refusalOf(() -> writePlainly("fenced"))).isEqualTo(ErrorCode.CONFLICT);

    service.passEpochs(Receipts.KEPT_EPOCHS + 1 - Catalog.OPEN_EPOCHS);
    assertThat(writePlainly("saved").repeated()).isFalse();
    assertThat(writePlainly("fenced").repeated()).isFalse();
  }

  /** A write's key goes with its backup, and another call's by way of the first cell. */
  @ParameterizedTest
  @CsvSource({"0, 0", "6, 0", "9, 9", "23, 0", "0, 23"})
  void outagesOnTheWayDoNotMakeAKeyLastLonger(int inEast, int inWest) {
    recreateIn("east");
    service.passMinutes(0);
    writePlainly("nightly");
    assertThat(createsAgain()).isTrue();
    service.passMinutes(inEast, "east");
    moveTo("west");
    service.passMinutes(inWest, "west");
    moveTo("first");
    service.passMinutes(Math.max(0, 21 - inEast - inWest));
    service.failOver("first");
    service.passMinutes(0);

    assertNewOrForgotten(() -> createsAgain());
    assertNewOrForgotten(() -> !writePlainly("nightly").repeated());
  }

  @Test
  void aTokenOfItsNewCellDoesNotShowThatACallIsARepeat() {
    recreateIn("east");
    service.passMinutes(0);
    writePlainly("nightly");
    service.passMinutes(8, "east");
    moveTo("west");
    WriteToken token = service.cell("west").log.token();
    service.passMinutes(13, "west");

    assertNewOrForgotten(() -> !write("nightly", token, null).repeated());
  }

  @Test
  void anOutageOfItsNewCellDoesNotMakeAKeyOld() {
    recreateIn("west");
    recreateIn("east");
    service.passMinutes(18, "west");
    writePlainly("recent");
    createsAgain();
    service.passMinutes(5, "west");
    moveTo("west");

    assertThat(writePlainly("recent").repeated()).isTrue();
    assertThat(createsAgain()).isFalse();
  }

  private static void assertNewOrForgotten(BooleanSupplier takesEffect) {
    assertThat(refusalOf(() -> assertThat(takesEffect.getAsBoolean()).as("took effect").isTrue()))
        .isIn(null, ErrorCode.FORGOTTEN);
  }

  /** Whether a call that always has the same key and body is taken for a new one. */
  private boolean createsAgain() {
    Rig rig = service.homeOf(SHOP);
    Call.Create create = CREATE.at(service.bind(SHOP, null));
    WriteToken before = rig.log.token();
    rig.call(new Call.Guarded<>(create, "ensure", 1, before), PATIENCE_MS);
    return rig.log.token().revision() > before.revision();
  }

  @ParameterizedTest
  @ValueSource(strings = {"east", "first east west"})
  void aNameStaysUntilItsGuardsFromBeforeTheUpgradeHaveExpired(String upgraded) {

    recreateIn("east");
    service.fence(SHOP, List.of("fenced"));
    Service.CELLS.stream().filter(upgraded::contains).forEach(this::upgradeFromLevel1);
    service.passEpochs(Catalog.OPEN_EPOCHS - 1);
    new Errand(Kind.DROP, "east").carryOut();

    assertThatThrownBy(() -> service.bind(SHOP, "west")).hasMessageContaining("after the upgrade");
    service.passEpochs(2);
    recreateIn("west");
  }

  @Test
  void aTrialRestoreJustAfterSuchAnUpgradeWarnsAgainstTheDrop() {
    recreateIn("east");
    Service.CELLS.forEach(this::upgradeFromLevel1);

    assertThatThrownBy(() -> service.bind(SHOP, "west"))
        .hasMessageContainingAll("is in use in cell east", "do not drop it yet");
  }

  private void upgradeFromLevel1(String cell) {
    Catalog log = service.cell(cell).log;
    log.replay(new CatalogRecord.LevelRaised(FeatureLevels.FIRST));
    Upgrader.conversion(log).ifPresent(log::apply);
    service.failOver(cell);
  }

  @Test
  void aNameWithTooManyFencesStaysInItsCell() {
    recreateIn("east");
    service.fence(SHOP, IntStream.range(0, 50_001).mapToObj(Integer::toString).toList());
    new Errand(Kind.DROP, "east").carryOut();

    assertThat(refusalOf(() -> service.bind(SHOP, "west"))).isEqualTo(ErrorCode.BACKLOG);
    recreateIn("east");
  }
}
