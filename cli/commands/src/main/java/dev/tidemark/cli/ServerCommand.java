package dev.tidemark.cli;

import dev.tidemark.wire.NameCache;
import dev.tidemark.wire.WireOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** What the three kinds of server have in common. Each runs until it is signalled or fails. */
abstract class ServerCommand implements Callable<Integer> {
  private static final Pattern ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");

  @Spec CommandSpec spec;

  @Option(names = "--id", required = true, description = "Its name, unique in the cluster.")
  String id;

  @Option(names = "--dir", required = true, description = "A directory of its own.")
  Path dir;

  @Option(names = "--host", description = "The address to listen on. Default: 127.0.0.1.")
  String host = "127.0.0.1";

  @Option(
      names = "--tls-dir",
      paramLabel = "DIR",
      description = "Its certificate, from 'tidemark certs'. Turns TLS on.")
  @Nullable Path tlsDir;

  @Option(names = "--insecure", description = "Listen beyond loopback without TLS or tokens.")
  boolean insecure;

  @Option(names = "--log-format", paramLabel = "text|json", description = "Default: text.")
  Logging.Format logFormat = Logging.Format.TEXT;

  @Option(names = "--log-level", paramLabel = "LEVEL", description = "Default: info.")
  Level logLevel = Level.INFO;

  @Option(
      names = "--faults-file",
      paramLabel = "FILE",
      description = "For tests: suffer the faults that this file names.")
  @Nullable Path faultsFile;

  /**
   * A server that has started.
   *
   * @param stopped completes if it ends by itself
   */
  record Running(Runnable stop, CompletableFuture<Void> stopped) {
    Running(Runnable stop) {
      this(stop, new CompletableFuture<>());
    }
  }

  abstract Running start() throws IOException;

  @Override
  public final Integer call() throws IOException {
    if (!ID.matcher(id).matches()) {
      throw new ParameterException(
          spec.commandLine(), "--id takes up to 64 letters, digits, '_', '-' or '.'");
    }
    NameCache.shorten();
    Logging.forServer(logFormat, logLevel);
    Running server = start();
    Runtime.getRuntime().addShutdownHook(new Thread(server.stop(), "stop"));
    server.stopped().join();
    return 0;
  }

  final WireOptions wireOptions() {
    return new WireOptions(tlsDir, insecure, faultsFile);
  }

  static String address(String host, int port) {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
