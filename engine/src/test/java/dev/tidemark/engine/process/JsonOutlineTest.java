package dev.tidemark.engine.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonOutlineTest {
  @ParameterizedTest
  @ValueSource(strings = {"{'#':1,'id':8}", "#", "'#'", "<>", "['}\\'#\\\\']", "'\\'#\\\\'"})
  void aResultOfAnyShapeLeavesLittleButItsId(String shape) throws IOException {
    String line =
        ("{'result': " + shape + ", 'id': 7}")
            .replace('\'', '"')
            .replace("#", "1".repeat(100_000))
            .replace("<>", "[".repeat(100_000) + "]".repeat(100_000));

    byte[] outline = JsonOutline.of(line.getBytes(UTF_8), InputStream.nullInputStream());

    assertThat(outline.length).isLessThan(100);
    assertThat(Json.MAPPER.readTree(outline).get("id").asInt()).isEqualTo(7);
  }

  @Test
  void theKeysOfOneReplyAreNotKeptForTheNext() {
    byte[] reply = "{\"a stack trace\": 1}".getBytes(UTF_8);

    assertThat(Json.readForeign(reply, Map.class).keySet().iterator().next())
        .isNotSameAs(Json.readForeign(reply, Map.class).keySet().iterator().next());
  }
}
