package dev.tidemark.cli;

import dev.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that makes calls to a running cluster. */
abstract class ClientCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin ConnectionOptions connection;

  abstract void run(TidemarkClient client) throws IOException, InterruptedException;

  TidemarkClient open() throws IOException {
    return connection.open();
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (TidemarkClient client = open()) {
      run(client);
      return 0;
    }
  }
}
