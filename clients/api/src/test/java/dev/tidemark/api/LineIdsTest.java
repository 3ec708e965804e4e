package dev.tidemark.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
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
}
