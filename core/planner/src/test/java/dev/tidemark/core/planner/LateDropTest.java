package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A drop that was held up must not delete what was acknowledged meanwhile. */
class LateDropTest {
  private static final String SHOP = "shop";
  private static final String DRAFT = "shop/nightly";

  private final Rig rig = new Rig();
  private int calls;

  @BeforeEach
  void createShopAndDraft() {
    rig.addNodes(1, 100 * MB);
    rig.create(SHOP, 1, 1);
    rig.call(guarded(new Call.CreateDraft(SHOP, DRAFT, null, false, false)));
  }

  static List<Call<?>> laterCalls() {
    return List.of(
        new Call.SetQuota(SHOP, MB),
        new Call.CompactAll(SHOP),
        new Call.SetCheckpoint(SHOP, "good", true),
        new Call.CreateDraft(SHOP, "shop/other", null, false, false),
        new Call.CreateDraft(SHOP, DRAFT, null, false, false),
        new Call.Publish(SHOP, DRAFT, null, 0.0, false, true));
  }

  @ParameterizedTest
  @MethodSource("laterCalls")
  void anyLaterCallOutranksIt(Call<?> later) {
    Call<?> late = guarded(new Call.Drop(SHOP));
    rig.call(guarded(later));
    assertStale(late);
  }

  @Test
  void askingForADraftAgainOutranksItsDiscard() {
    Call<?> late = guarded(new Call.Drop(DRAFT));
    rig.call(guarded(new Call.CreateDraft(SHOP, DRAFT, null, false, false)));
    assertStale(late);
  }

  @ParameterizedTest
  @CsvSource({"shop, shop", "shop, shop/nightly", "shop/nightly, shop/nightly"})
  void aLaterWriteOutranksItAndWaitsOnlyBriefly(String dropped, String written) {
    Call<?> late = guarded(new Call.Drop(dropped));
    rig.call(write(written));
    assertStale(late);

    var saved = new ArrayList<Call.Saved>();
    rig.offer(write(written), saved::add, _ -> {});
    rig.pass(2_500);
    assertThat(saved).hasSize(1);
    assertStale(late);
  }

  @Test
  void aDropThatIsStillWantedGetsPastAStreamOfWrites() {
    rig.call(write(SHOP));
    WriteToken fresh = assertStale(guarded(new Call.Drop(SHOP)));
    var refusals = new ArrayList<ErrorCode>();
    rig.offer(write(SHOP), _ -> {}, why -> refusals.add(why.code()));
    rig.pass(500);

    rig.call(new Call.Guarded<>(new Call.Drop(SHOP), "again", fresh));

    assertThat(rig.log.collection(SHOP)).isEmpty();
    assertThat(refusals).containsExactly(ErrorCode.NOT_FOUND);
  }

  @Test
  void theCollectionsWritesDoNotOutrankADraftsDiscard() {
    Call<?> discard = guarded(new Call.Drop(DRAFT));
    rig.call(write(SHOP));
    rig.call(discard);
    assertThat(rig.log.collection(DRAFT)).isEmpty();
  }

  private Call.Submit write(String name) {
    var identity = new Call.Write("write-" + ++calls, 0, rig.log.token());
    return Call.Submit.of(rig.state(name).spec(), List.of(identity), rig.seal(name, 1_000), false);
  }

  private <R> Call<R> guarded(Call<R> call) {
    return new Call.Guarded<>(call, "call-" + ++calls, rig.log.token());
  }

  private WriteToken assertStale(Call<?> call) {
    TidemarkException refusal = catchThrowableOfType(TidemarkException.class, () -> rig.call(call));
    assertThat(refusal).as("the drop's refusal").isNotNull();
    assertThat(refusal.code()).isEqualTo(ErrorCode.STALE_TOKEN);
    return refusal.freshToken();
  }

  @Test
  void theFirstTokenThatADropIsGivenIsGoodForIt() {
    rig.call(write(SHOP));
    var drop = new Call.Drop(SHOP);

    rig.call(
        new Call.Guarded<>(drop, "k", assertStale(new Call.Guarded<>(drop, "k", WriteToken.NONE))));

    assertThat(rig.log.collection(SHOP)).isEmpty();
  }
}
