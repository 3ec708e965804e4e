package dev.tidemark.cli;

import dev.tidemark.coordinator.backup.Evictor;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command that replaces a cluster makes sure that it acknowledges no more writes. */
final class OldCluster {
  @Option(
      names = "--old-store",
      paramLabel = "LOCATION",
      description = "The old cluster's store. It is evicted there, and its lease is waited out.")
  @Nullable String store;

  @Option(
      names = "--assume-stopped",
      description =
          "Go ahead without the old store, or without a lease in it. If the old coordinators run, writes that they acknowledge are lost.")
  boolean assumeStopped;

  Evictor evictor(Output output) {
    return new Evictor(assumeStopped, output::note);
  }

  @Nullable ObjectStore openStore() throws IOException {
    return store == null ? null : ObjectStore.openExisting(store);
  }
}
