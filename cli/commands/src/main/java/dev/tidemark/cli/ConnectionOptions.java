package dev.tidemark.cli;

import dev.tidemark.client.Setback;
import dev.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a tool reaches a cluster. */
public final class ConnectionOptions {
  static final String DEFAULT_PORT = "7400";

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      defaultValue = "${env:TIDEMARK_URL:-http://127.0.0.1:" + DEFAULT_PORT + "}",
      description = "Any query nodes. Default: TIDEMARK_URL, else http://127.0.0.1:7400.")
  public List<String> urls = List.of();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Holds the bearer token. Default: the token in TIDEMARK_TOKEN.")
  @Nullable Path tokenFile;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      defaultValue = "${env:TIDEMARK_CA}",
      description = "The certificate authority to trust for https. Default: TIDEMARK_CA.")
  @Nullable Path authority;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to retry a call. Default: 10, and 300 for a batch of rows.")
  @Nullable Integer timeoutSeconds;

  TidemarkClient open() throws IOException {
    return open(callTimeout());
  }

  Duration callTimeout() {
    return Duration.ofSeconds(timeoutSeconds == null ? 10 : timeoutSeconds);
  }

  TidemarkClient open(Duration defaultTimeout) throws IOException {
    return open(defaultTimeout, _ -> {});
  }

  TidemarkClient open(Duration defaultTimeout, Consumer<Setback> setbacks) throws IOException {
    return WayOut.fencing(
        builder()
            .onSetback(setbacks)
            .timeout(timeoutSeconds == null ? defaultTimeout : Duration.ofSeconds(timeoutSeconds))
            .build());
  }

  public TidemarkClient.Builder builder() throws IOException {
    return builder(urls);
  }

  /** A client of other nodes than the given ones, with the same credentials. */
  public TidemarkClient.Builder builder(List<String> nodes) throws IOException {
    String token =
        tokenFile == null ? System.getenv("TIDEMARK_TOKEN") : Files.readString(tokenFile).strip();
    TidemarkClient.Builder builder = TidemarkClient.builder(nodes).token(token);
    return authority == null ? builder : builder.trust(authority);
  }
}
