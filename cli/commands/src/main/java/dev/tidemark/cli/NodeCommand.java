package dev.tidemark.cli;

import dev.tidemark.node.NodeConfig;
import dev.tidemark.node.NodeProcess;
import dev.tidemark.node.http.HttpConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one query node.")
final class NodeCommand extends ServerCommand {
  @Mixin PeerOptions peer;
  @Mixin EngineOptions engines;

  @Option(
      names = "--memory",
      required = true,
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Its budget for segments and indexes.")
  long memory;

  @Option(
      names = "--pin-disk",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description =
          "Disk for pinned cursors. Default: 4 times --memory, and at most a quarter of what is free.")
  @Nullable Long pinDisk;

  @Option(names = "--port", description = "For the cluster. Default: ${DEFAULT-VALUE}.")
  int port = 7401;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      defaultValue = ConnectionOptions.DEFAULT_PORT,
      description = "For clients. Default: ${DEFAULT-VALUE}.")
  int httpPort;

  @Option(
      names = "--url",
      description = "Where clients reach it. Default: from --advertise or --host.")
  @Nullable String url;

  @Option(names = "--tokens", paramLabel = "FILE", description = "From 'tidemark token'.")
  @Nullable Path tokens;

  @Option(
      names = "--idle-timeout",
      paramLabel = "SECONDS",
      description = "Closes clients' idle connections. Default: ${DEFAULT-VALUE}.")
  int idleSeconds = HttpConfig.DEFAULT_IDLE_SECONDS;

  @Option(
      names = "--machine",
      paramLabel = "NAME",
      description = "A shard's copies go on different machines. Default: --advertise or --host.")
  @Nullable String machine;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "And in different zones, if possible.")
  String zone = "";

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "Searches at a time. Default: ${DEFAULT-VALUE}.")
  int cores = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--event-log",
      paramLabel = "FILE",
      description = "For tests: record every load and free.")
  @Nullable Path eventLog;

  @Override
  Running start() throws IOException {
    String name = Objects.requireNonNullElse(peer.advertise, host);
    String scheme = tlsDir == null ? "http://" : "https://";
    var node =
        NodeProcess.start(
            new NodeConfig(
                id,
                address(host, port),
                peer.advertised(host, port),
                new HttpConfig(host, httpPort, tokens, idleSeconds),
                url == null && peer.advertise != null ? scheme + address(name, httpPort) : url,
                peer.coordinators,
                peer.store,
                peer.storeConditions,
                dir,
                memory,
                pinDisk,
                Objects.requireNonNullElse(machine, name),
                zone,
                cores,
                wireOptions(),
                eventLog,
                engines.settings()));
    return new Running(node::stop);
  }
}
