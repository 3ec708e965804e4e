package dev.tidemark.tools;

import dev.tidemark.bench.s3.S3StandIn;
import dev.tidemark.wire.Addresses;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "s3-stand-in",
    hidden = true,
    description = "Stand in for S3 until standard input ends. 'up --topology' runs this.")
final class S3StandInCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true)
  Path dir;

  @Option(names = "--host")
  String host = "127.0.0.1";

  @Option(names = "--port", required = true)
  int port;

  @Option(names = "--keepers", required = true, split = ",", paramLabel = "HOST:PORT")
  List<String> keepers;

  @Option(names = "--self", required = true, paramLabel = "HOST:PORT")
  String self;

  @Option(names = "--sync", arity = "1")
  boolean sync = true;

  @Override
  public Integer call() throws IOException {
    try (var _ =
        new S3StandIn(Addresses.resolve(Addresses.format(host, port)), self, keepers, dir, sync)) {
      System.in.transferTo(OutputStream.nullOutputStream());
    }
    return 0;
  }
}
