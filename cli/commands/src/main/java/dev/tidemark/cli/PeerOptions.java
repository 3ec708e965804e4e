package dev.tidemark.cli;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a query node or a worker finds the rest of its cluster, and is found. */
final class PeerOptions {
  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every coordinator.")
  List<String> coordinators = List.of();

  @Option(
      names = "--store",
      required = true,
      paramLabel = "LOCATION",
      description = "A directory or s3://bucket/prefix, the same for the whole cluster.")
  String store;

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "The name by which others reach it, if that is not --host.")
  @Nullable String advertise;

  @Option(
      names = "--store-conditions",
      paramLabel = "CONDITIONS",
      description = "For benchmarks: make the store look slow or unreliable.")
  String storeConditions = "";

  /** The address to give out, for a process that listens on {@code host} and {@code port}. */
  @Nullable String advertised(String host, int port) {
    if (advertise == null && (host.equals("0.0.0.0") || host.equals("::"))) {
      throw new IllegalArgumentException("--host " + host + " needs --advertise");
    }
    return advertise == null ? null : ServerCommand.address(advertise, port);
  }
}
