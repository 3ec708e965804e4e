package dev.tidemark.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class LineIdsTest {
  /** Reads an export that is keyed by id, of 12 MB. */
  static final class MillionKeys {
    private MillionKeys() {}

    static void main() {
      var body = new ByteArrayOutputStream(12 << 20);
      body.write('{');
      for (int key = 0; key < 1_000_000; key++) {
        body.writeBytes(("\"k" + key + "\":1,").getBytes(UTF_8));
      }
      body.writeBytes("\"id\":\"last\"}".getBytes(UTF_8));
      System.out.println(LineIds.read(body.toByteArray(), System.out::println));
    }
  }

  @Test
  void aLineOfVeryManyKeysTakesLittleBesideItsBytes() throws Exception {
    Process reader =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                MillionKeys.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(reader.getInputStream().readAllBytes(), UTF_8).lines())
        .endsWith("last", "true");
  }

  @Test
  void noStringIsMadeOfAnIdFarPastTheLimit() {
    String body = "{\"id\":\"a\"}\n{\"id\":\"" + "x".repeat(1 << 20) + "€\"}";
    var lengths = new ArrayList<Integer>();

    assertThat(LineIds.read(body.getBytes(UTF_8), id -> lengths.add(id.length()))).isFalse();
    assertThat(lengths).containsExactly(1);
  }

  @Test
  void theLongestIdIsFoundAmongLongValues() {
    String text = "\"" + "x€\\n".repeat(100_000) + "\"";
    String body =
        "{\"a\":%1$s,\"b\":[%1$s,{\"id\":%1$s}],\"id\":\"%2$s\",\"c\":%1$s}"
            .formatted(text, "\\u0069".repeat(Limits.MAX_ID_BYTES));
    var ids = new ArrayList<String>();

    assertThat(LineIds.read(body.getBytes(UTF_8), ids::add)).isTrue();
    assertThat(ids).containsExactly("i".repeat(Limits.MAX_ID_BYTES));
  }
}
