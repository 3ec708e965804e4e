package dev.tidemark.feeder;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds Kafka's clients, whose constructors fail unless a broker's name resolves. Docker and
 * Kubernetes drop a stopped broker's name, so an outage ended the feeder ({@code BootstrapTest}).
 */
final class Bootstrap {
  private static final Logger LOG = LoggerFactory.getLogger(Bootstrap.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** Kafka has no type that tells this from a bad setting. */
  private static final String UNRESOLVED = "No resolvable bootstrap urls";

  private Bootstrap() {}

  static <T> T onceResolved(Supplier<T> client) {
    while (true) {
      try {
        return client.get();
      } catch (KafkaException e) {
        if (!(e.getCause() instanceof ConfigException cause
            && String.valueOf(cause.getMessage()).startsWith(UNRESOLVED))) {
          throw e;
        }
        LOG.warn("Will ask Kafka again: {}", cause.getMessage());
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }
}
