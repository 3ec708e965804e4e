package dev.tidemark.node.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Json;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.wire.Cbor;
import dev.tidemark.wire.Codec;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Settings go from a request, through the wire and the log, to the JSON that an engine is sent. */
class OpaqueSettingsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1E+400",
        "{\"a\":[1E-400,0.12345678901234567890123,null],\"b\":{\"c\":-0.0}}",
        "[123456789012345678901234567890,0.5,7,true,\"1e400\",{},[]]"
      })
  void noNumberChanges(String settings) {
    assertThat(text(carried(spec(settings), CollectionSpec.class).settings())).isEqualTo(settings);

    String index = "{\"opaque\":" + settings + "}";
    IndexSettings read = Json.read(index.getBytes(UTF_8), IndexSettings.class);
    assertThat(text(carried(read, IndexSettings.class))).isEqualTo(index);
  }

  @Test
  void aCreateThatIsRepeatedAfterAnUpgradeHasTheSameSettings() {
    assertThat(spec("{\"share\":0.10}").settings()).isEqualTo(Map.of("share", 0.1));
  }

  @Test
  void anExponentThatNothingHoldsIsRefused() {
    assertThatThrownBy(() -> spec("1e99999999999"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST);
  }

  private static CollectionSpec spec(String settings) {
    String body = "{\"engine\":\"sum\",\"settings\":" + settings + "}";
    return Json.read(body.getBytes(UTF_8), CreateRequest.class).toSpec("shop");
  }

  private static <T> T carried(T value, Class<T> type) {
    Codec<T> wire = Codec.of(type);
    return Cbor.read(Cbor.write(wire.fromBytes(wire.toBytes(value))), type);
  }

  private static String text(Object value) {
    return new String(Json.write(value), UTF_8);
  }
}
