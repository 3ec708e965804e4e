package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.catalog.calls.Fences;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CallToken;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CallRulesTest {
  private static final CollectionSpec SHOP =
      new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of());
  private static final Call.Create CREATE = new Call.Create(SHOP, 0);
  private static final Call.Drop DROP = new Call.Drop("shop");
  private static final Change SEAL =
      new Change.Seal(
          List.of(
              new Content(ShardSet.of(0), 1, 0, new StoredObject("1/0-a", 0, 100, 0), List.of())));

  private Catalog catalog = new Catalog();
  private int calls;

  @Test
  void aDropFromBeforeTheCollectionWasCreatedIsStale() {
    carryOut(guard(CREATE));
    Call.Guarded<?> late = guard(DROP);
    carryOut(guard(DROP));
    carryOut(guard(CREATE));
    assertRefused(() -> carryOut(late), ErrorCode.STALE_TOKEN);
  }

  @Test
  void aDropsKeyIsARepeatUnlessItMayMeanTheNextCollectionOfTheName() {
    carryOut(guard(CREATE));
    Call.Guarded<?> drop = guard(DROP);
    carryOut(drop);
    assertThat(CallRules.isRepeat(catalog, new Call.Guarded<>(DROP, drop.key(), catalog.token())))
        .isTrue();
    carryOut(guard(CREATE));
    assertThat(CallRules.isRepeat(catalog, drop)).isTrue();
    assertRefused(
        () -> carryOut(new Call.Guarded<>(DROP, drop.key(), catalog.token())), ErrorCode.CONFLICT);
  }

  @Test
  void aLateCreateDoesNotReviveADroppedName() {
    Call.Guarded<?> late = guard(CREATE);
    carryOut(guard(CREATE));
    carryOut(guard(DROP));
    assertRefused(() -> carryOut(late), ErrorCode.STALE_TOKEN);
  }

  @Test
  void settingsMakeOlderSettingsAndDropsStaleButNotWrites() {
    carryOut(guard(CREATE));
    WriteToken before = catalog.token();
    Call.Guarded<?> late = guard(new Call.SetCopies("shop", 3));
    Call.Guarded<?> drop = guard(DROP);
    carryOut(guard(new Call.SetCopies("shop", 2)));
    assertRefused(() -> carryOut(late), ErrorCode.STALE_TOKEN);
    assertThat(write(before)).isEmpty();
    assertRefused(() -> carryOut(drop), ErrorCode.STALE_TOKEN);
  }

  @Test
  void creatingACollectionThatExistsMakesAnEarlierDropStale() {
    carryOut(guard(CREATE));
    Call.Guarded<?> late = guard(DROP);
    catalog.replay(CallRules.receipt(catalog, guard(CREATE)));

    assertRefused(() -> carryOut(late), ErrorCode.STALE_TOKEN);
  }

  @Test
  void aKeyIsOfOneBodyAndOneCollection() {
    carryOut(guard(CREATE));
    var copies = new Call.SetCopies("shop", 2);
    var first = new Call.Guarded<>(copies, "k", 7, catalog.token());
    carryOut(first);

    assertThat(CallRules.isRepeat(catalog, first)).isTrue();
    assertRefused(
        () -> carryOut(new Call.Guarded<>(copies, "k", 8, catalog.token())), ErrorCode.CONFLICT);
    carryOut(guard(DROP));
    carryOut(guard(CREATE));
    assertRefused(() -> carryOut(first), ErrorCode.CONFLICT);
  }

  @Test
  void theKeyOfASwitchIsNewAgainInANewCollection() {
    var back = new Call.Rollback("shop", "monday");
    carryOut(guard(CREATE));
    carryOut(new Call.Guarded<>(back, "k", catalog.token()));
    assertThat(CallRules.isRepeat(catalog, new Call.Guarded<>(back, "k", catalog.token())))
        .isTrue();

    carryOut(guard(DROP));
    carryOut(guard(CREATE));

    assertThat(CallRules.isRepeat(catalog, new Call.Guarded<>(back, "k", catalog.token())))
        .isFalse();
  }

  @Test
  void aWriteThatAPredecessorSavedIsRenewedOnlyByWhoeverKnowsThatItIsNoRepeat() {
    carryOut(guard(CREATE));
    WriteToken before = catalog.token();
    save(before.forRequest(1));
    for (int again = 0; again < 3; again++) {
      carryOut(guard(DROP));
      carryOut(guard(CREATE));
      if (again == 2) {
        catalog = Breaks.forced(catalog.image(), Restore.base(1_800_000_000_000L));
      }

      assertRefused(() -> write(before.forRequest(1)), ErrorCode.UNAVAILABLE);
      assertRefused(() -> write(before.lentTo(1)), ErrorCode.UNAVAILABLE);
      assertThat(write(assertRefused(() -> write(before.forRequest(2)), ErrorCode.EXPIRED_TOKEN)))
          .isEmpty();
      ErrorCode renewable = again == 2 ? ErrorCode.FENCED : ErrorCode.STALE_TOKEN;
      assertRefused(() -> write(before.lentTo(2)), renewable);
      var anotherBody = new Call.Write("k", 8, before.forRequest(2));
      assertRefused(() -> CallRules.earlier(catalog, shop(), anotherBody), renewable);
    }
    for (int epoch = 0; epoch <= Catalog.OPEN_EPOCHS; epoch++) {
      catalog.replay(new CatalogRecord.EpochStarted());
    }
    assertThat(catalog.image().revisions().dropped()).isEmpty();
  }

  @Test
  void soIsASwitch() {
    carryOut(guard(CREATE));
    Call.Guarded<?> back = guard(new Call.Rollback("shop", "monday"));
    carryOut(back);
    carryOut(guard(DROP));
    carryOut(guard(CREATE));

    assertRefused(() -> carryOut(back), ErrorCode.EXPIRED_TOKEN);
  }

  @Test
  void aRepeatThroughAnotherNodeIsTheSameWrite() {
    carryOut(guard(CREATE));
    save(catalog.token().forRequest(-1));

    assertThat(write(catalog.token().forRequest(2))).contains(new Call.Saved(1, true));
  }

  @Test
  void aKeyThatItsCallerHasFencedNeedsAToken() {
    carryOut(guard(CREATE));
    Fences.records(catalog, new Call.Fence("shop", List.of("k"))).forEach(catalog::replay);
    assertThat(write(catalog.token().lentTo(1))).as("after a node's fence").isEmpty();

    Fences.records(catalog, new Call.Fence("shop", Fences.ofCaller("k").toList()))
        .forEach(catalog::replay);

    assertRefused(() -> write(catalog.token().lentTo(1)), ErrorCode.CONFLICT);
    assertThat(write(catalog.token().forRequest(1))).isEmpty();
  }

  @Test
  void aFenceStopsTheAttemptsSoFarOfItsOwnKeys() {
    carryOut(guard(CREATE));
    WriteToken before = catalog.token();
    Call.Guarded<?> drop = guard(DROP);
    Call.Guarded<?> other = guard(DROP);

    Fences.records(catalog, new Call.Fence("shop", List.of("k", drop.key())))
        .forEach(catalog::replay);
    catalog = new Catalog(catalog.image());

    assertRefused(() -> carryOut(drop), ErrorCode.FENCED);
    assertThat(CallRules.isRepeat(catalog, other)).isFalse();
    assertThat(write(assertRefused(() -> write(before), ErrorCode.FENCED))).isEmpty();
  }

  @Test
  void theFenceOfOneRequestLeavesTheCallsOthers() {
    carryOut(guard(CREATE));
    WriteToken before = catalog.token();

    Fences.records(catalog, new Call.Fence("shop", List.of(Fences.ofRequest("k", 1))))
        .forEach(catalog::replay);

    assertRefused(() -> write(before.forRequest(1)), ErrorCode.FENCED);
    assertThat(write(before.forRequest(2))).isEmpty();
  }

  @Test
  void aFenceIsNamedBeforeAnyOtherCause() {
    WriteToken before = catalog.token();
    carryOut(guard(CREATE));
    Fences.records(catalog, new Call.Fence("shop", List.of("k"))).forEach(catalog::replay);

    assertRefused(() -> write(before), ErrorCode.FENCED);
  }

  @Test
  void aTokenStaysStaleUntilItExpiresAndItsSubjectIsForgotten() {
    WriteToken before = catalog.token();
    carryOut(guard(CREATE));
    for (int epoch = 0; epoch <= Catalog.OPEN_EPOCHS; epoch++) {
      assertThat(assertRefused(() -> write(before), ErrorCode.STALE_TOKEN))
          .isEqualTo(new WriteToken(0, 1));
      catalog.replay(new CatalogRecord.EpochStarted());
    }
    assertThat(assertRefused(() -> write(before), ErrorCode.EXPIRED_TOKEN))
        .isEqualTo(catalog.token());
    assertThat(catalog.image().revisions().marks()).isEmpty();
  }

  @Test
  void aTokenOfAnotherCellIsNoGood() {
    catalog.replay(new CatalogRecord.FloorRaised(1_000));
    carryOut(guard(CREATE));
    assertRefused(() -> write(new WriteToken(0, 999)), ErrorCode.STALE_TOKEN);
    assertRefused(() -> write(new WriteToken(0, 5_000)), ErrorCode.EXPIRED_TOKEN);
    assertRefused(() -> write(new WriteToken(1, 1_001)), ErrorCode.EXPIRED_TOKEN);
  }

  @Test
  void aClientRenewsAnExpiredTokenOnlyIfNoOtherAttemptBoreIt() {
    carryOut(guard(CREATE));
    var expired = TidemarkException.withToken(ErrorCode.EXPIRED_TOKEN, "old", catalog.token());
    var once = new CallToken(WriteToken.FIRST);
    assertThat(once.renew(once.forAttempt(), expired)).isTrue();
    assertThat(once.forAttempt()).isEqualTo(catalog.token());
    var twice = new CallToken(WriteToken.FIRST);
    twice.forAttempt();
    assertRefused(() -> twice.renew(twice.forAttempt(), expired), ErrorCode.UNAVAILABLE);
  }

  private Optional<Call.Saved> write(WriteToken token) {
    return CallRules.earlier(catalog, shop(), new Call.Write("k", 7, token));
  }

  private void save(WriteToken token) {
    List<Call.Write> writes = List.of(new Call.Write("k", 7, token));
    catalog.replay(CallRules.saved(shop(), Call.Submit.of(shop(), writes, SEAL, false)));
  }

  private CollectionSpec shop() {
    return catalog.collection("shop").orElseThrow().spec();
  }

  private Call.Guarded<?> guard(Call<?> call) {
    return new Call.Guarded<>(call, "call-" + ++calls, catalog.token());
  }

  /** Every call is followed by a failover, through a snapshot. */
  private void carryOut(Call.Guarded<?> call) {
    assertThat(CallRules.isRepeat(catalog, call)).isFalse();
    CatalogRecord receipt = CallRules.receipt(catalog, call);
    if (call.call() instanceof Call.Create) {
      catalog.replay(new CatalogRecord.Created(SHOP));
    } else if (call.call() instanceof Call.Drop) {
      catalog.replay(new CatalogRecord.Dropped("shop"));
    } else if (call.call() instanceof Call.Switch) {
      catalog.replay(CallRules.body(catalog, call));
    }
    catalog.replay(receipt);
    catalog = new Catalog(catalog.image());
  }

  private static WriteToken assertRefused(Runnable call, ErrorCode code) {
    TidemarkException refusal = catchThrowableOfType(TidemarkException.class, call::run);
    assertThat(refusal).isNotNull();
    assertThat(refusal.code()).isEqualTo(code);
    return refusal.freshToken();
  }
}
