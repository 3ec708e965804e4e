package dev.tidemark.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RawJsonTest {
  @Test
  void rowsOfAReplyKeepTheirBytes() {
    List<Hit> hits =
        Stream.of(
                "{}",
                "{\"a\":\"é😀}\\\"\",\"b\":[1.50,{\"c\":1E+2}]}",
                "{\"a\":\"" + "x".repeat(50_000) + "\"}",
                "{}")
            .map(row -> new Hit("😀", 1, new RawJson(row.getBytes(UTF_8))))
            .toList();
    var reply = new SearchResponse(1, 2, 3, hits, Map.of(), null, null);

    assertThat(Json.readReply(Json.write(reply), SearchResponse.class)).isEqualTo(reply);
  }

  record Whole(byte a, short b, int c, long d, BigInteger e, List<Integer> f, Optional<Long> g) {}

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c", "d", "e", "f", "g"})
  void aFractionIsRefusedWhereAWholeNumberIsWanted(String field) {
    RawJson row = raw("{\"%s\": %s}".formatted(field, field.equals("f") ? "[12.5]" : "12.5"));

    assertThatThrownBy(() -> row.as(Whole.class))
        .hasMessageContaining("12.5 does not fit")
        .hasMessageContaining("[\"" + field + "\"]");
  }

  @Test
  void aWholeNumberFitsHoweverItIsWritten() {
    String row =
        "{\"a\":1.0,\"b\":2.0,\"c\":1e3,\"d\":9007199254740993.0,\"e\":1e20,\"f\":[5.0],\"g\":6}";

    assertThat(raw(row).as(Whole.class))
        .isEqualTo(
            new Whole(
                (byte) 1,
                (short) 2,
                1000,
                9007199254740993L,
                BigInteger.TEN.pow(20),
                List.of(5),
                Optional.of(6L)));
    assertThat(raw("[1.0]").as(long[].class)).containsExactly(1);
    assertThatThrownBy(() -> raw("[1.5]").as(int[].class)).hasMessageContaining("does not fit");
  }

  @Test
  void aDecimalKeepsItsDigits() {
    record Priced(BigDecimal salePrice, BigDecimal share, Object any, @Nullable String name) {}
    String share = "0.12345678901234567890123";
    RawJson row = raw("{\"salePrice\":19.90,\"share\":" + share + ",\"any\":-0.0,\"name\":null}");

    assertThat(row.as(Priced.class))
        .isEqualTo(new Priced(new BigDecimal("19.90"), new BigDecimal(share), -0.0, null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"7", "-1.5e3", "true", "null", "\"\"", "\"é😀\\\"}\"", "[1, {}]", "{\"a\": []}"})
  void aValueOfAnyKindIsReadUnderEitherName(String value) {
    record Pair(@Nullable Object firstOne, @Nullable Object lastOne) {}
    Object expected = Json.REPLIES.readValue(value, Object.class);

    for (String space : List.of("", " \n")) {
      String row =
          "_{_\"firstOne\"_:_#_,_\"lastOne\"_:_#_}_".replace("_", space).replace("#", value);
      assertThat(raw(row).as(Pair.class)).isEqualTo(new Pair(expected, expected));
    }
  }

  private static RawJson raw(String json) {
    return new RawJson(json.getBytes(UTF_8));
  }
}
