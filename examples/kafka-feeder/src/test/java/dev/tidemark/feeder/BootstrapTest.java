package dev.tidemark.feeder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;

class BootstrapTest {
  /** This is no valid address, so it fails to resolve without a look-up. */
  private static final String GONE = "[::1::1]:9092";

  @Test
  void aClientIsBuiltOnceItsBrokerHasANameAgain() {
    var servers = new ArrayDeque<>(List.of(GONE, "127.0.0.1:9092"));

    Bootstrap.onceResolved(() -> consumer(servers.remove())).close();
    assertThat(servers).isEmpty();
  }

  @Test
  void aBadSettingIsNotWaitedFor() {
    var servers = new ArrayDeque<>(List.of("no port"));

    assertThatThrownBy(() -> Bootstrap.onceResolved(() -> consumer(servers.remove())))
        .hasStackTraceContaining("Invalid url");
  }

  /** It connects to nothing until it is used. */
  private static KafkaConsumer<String, String> consumer(String server) {
    var text = new StringDeserializer();
    return new KafkaConsumer<>(Map.of("bootstrap.servers", server), text, text);
  }
}
