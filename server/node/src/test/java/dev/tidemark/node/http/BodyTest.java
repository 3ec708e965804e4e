package dev.tidemark.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BodyTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"filter": [{"field": "a", "in": [1]}], "min_change": 7} | true
          {"min\\u005fchange": 7}                                  | true
          {"text": "min_change"}                                   | false
          {"query": {"min_change": 7}}                             | false
          {"min_change": 0}                                        | false
          {"min_change": null}                                     | false
          {"min_change": 99999999999999999999}                     | false
          {"min_change"                                            | false
          ["min_change", 7]                                        | false
          ''                                                       | false
          """)
  void onlyASearchThatAsksForAChangeFollowsAWrite(String json, boolean follows) {
    var body = new Body(ByteBudget.forRequests(1 << 20), 1 << 10, 0);
    body.append(Unpooled.copiedBuffer(json, UTF_8));

    assertThat(body.hasMinChange()).isEqualTo(follows);
  }
}
