package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.DraftLayout;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.status.CollectionStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request for a draft gets one that begins now, or 409. */
class DraftAgainTest {
  private static final String DRAFT = "shop/nightly";

  private final Rig rig = new Rig();

  @BeforeEach
  void fillShop() {
    rig.addNodes(1, 100 * MB);
    rig.create("shop", 1, 1);
    rig.write("shop", 1_000);
  }

  @ParameterizedTest
  @CsvSource({"shop, false", "shop, true", "shop/nightly, false", "shop/nightly, true"})
  void oneThatBeganBeforeAWriteIsNotPassedOffAsNew(String written, boolean copy) {
    Call<CollectionStatus> monday = request("monday", copy);
    long id = rig.call(monday).id();
    rig.write(written, 1_000);

    assertThatThrownBy(() -> rig.call(request("tuesday", copy)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
        .hasMessageContaining("discard it");
    assertThat(rig.call(monday).id()).as("a repeat").isEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatIsJustAsANewOneWouldBeIsKept(boolean copy) {
    long id = rig.call(request("first", copy)).id();
    assertThat(rig.call(request("second", copy)).id()).isEqualTo(id);
  }

  private Call<CollectionStatus> request(String key, boolean copy) {
    var create = new Call.CreateDraft("shop", DRAFT, null, copy, false);
    return new Call.Guarded<>(create, key, rig.log.token());
  }

  /** A node refuses a layout that does not suit the definition, and fences no twin. */
  @Test
  void aLayoutFromBeforeTheDefinitionChangedIsStale() {
    var create = new Call.CreateDraft("shop", DRAFT, DraftLayout.ofShards(2), false, false);
    var twin = new Call.Guarded<>(create, "refused", rig.log.token());
    var add = new Call.AddField("shop", Field.of("price", FieldType.LONG), null);
    rig.call(new Call.Guarded<>(add, "later", rig.log.token()));

    assertThatThrownBy(() -> rig.call(twin))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STALE_TOKEN);
  }
}
