package dev.tidemark.coordinator.backup;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Periodic;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Has the cluster keep the files of some objects until it is closed, or this process dies. */
final class FileHold implements AutoCloseable {
  private static final long RENEWAL_MS = Call.HoldFiles.LEASE_MS / 6;

  private final long id = ThreadLocalRandom.current().nextLong();
  private final LiveCatalog catalog;
  private final ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor();

  /** Of too many files, the first are held. */
  FileHold(LiveCatalog catalog, List<StoredObject> objects) {
    this.catalog = catalog;
    List<String> files =
        objects.stream()
            .map(StoredObject::file)
            .distinct()
            .limit(Call.HoldFiles.MAX_FILES)
            .toList();
    ask(files);
    var _ =
        Periodic.schedule(
            renewals, () -> ask(files), RENEWAL_MS, RENEWAL_MS, TimeUnit.MILLISECONDS);
  }

  private void ask(List<String> files) {
    try {
      catalog.hold(new Call.HoldFiles(id, files));
    } catch (TidemarkException _) {
      // A file that goes meanwhile costs the backup another pass.
    }
  }

  @Override
  public void close() {
    renewals.close();
    ask(List.of());
  }
}
