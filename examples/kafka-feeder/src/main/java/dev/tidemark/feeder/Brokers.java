package dev.tidemark.feeder;

import java.io.IOException;
import java.util.Properties;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.LogContext;
import org.apache.kafka.common.utils.Time;

/**
 * Sends a request to the very broker that its caller names. Only the layer below Kafka's clients
 * can, and that is no public API, so its use is kept to {@link Leaders} and {@link BatchHeaders}.
 */
final class Brokers {
  private static final String NAME = "feeder-checks";
  private static final int TIMEOUT_MS = Math.toIntExact(Cursor.PATIENCE.toMillis());

  private final NetworkClient network;

  Brokers(Properties kafka) {
    network =
        ClientUtils.createNetworkClient(
            new AdminClientConfig(kafka),
            kafka.getProperty(AdminClientConfig.CLIENT_ID_CONFIG, NAME),
            new Metrics(),
            NAME,
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            1,
            TIMEOUT_MS,
            new ManualMetadataUpdater(),
            new DefaultHostResolver());
  }

  AbstractResponse ask(Node broker, AbstractRequest.Builder<?> question) {
    try {
      if (!NetworkClientUtils.awaitReady(network, broker, Time.SYSTEM, TIMEOUT_MS)) {
        throw new TimeoutException("cannot connect to " + broker);
      }
      var request =
          network.newClientRequest(broker.idString(), question, Time.SYSTEM.milliseconds(), true);
      return NetworkClientUtils.sendAndReceive(network, request, Time.SYSTEM).responseBody();
    } catch (IOException e) {
      throw new NetworkException(e);
    }
  }
}
