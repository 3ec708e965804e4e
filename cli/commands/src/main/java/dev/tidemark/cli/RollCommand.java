package dev.tidemark.cli;

import dev.tidemark.client.Admin;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.State;
import java.time.Duration;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that starts work which then rolls through a collection. */
abstract class RollCommand extends ClientCommand {
  private static final Duration POLL = Duration.ofMillis(200);

  @Parameters(index = "0", paramLabel = "COLLECTION")
  String collection;

  @Option(names = "--wait", description = "Return once it is in service and the old data is freed.")
  boolean wait;

  abstract CollectionStatus start(Admin admin);

  @Override
  final void run(TidemarkClient client) throws InterruptedException {
    CollectionStatus status = start(client.admin());
    CollectionStatus last = wait ? awaitSettled(client.admin()) : status;
    output.result(last, () -> StatusText.headline(last));
  }

  private CollectionStatus awaitSettled(Admin admin) throws InterruptedException {
    try (var _ = new BlockageWatch(admin, collection, output::note)) {
      CollectionStatus status = admin.status(collection);
      while (status.state() != State.SETTLED
          && !(status.state() == State.ASLEEP && status.waits().isEmpty())) {
        Thread.sleep(POLL);
        status = admin.status(collection);
      }
      return status;
    }
  }
}
