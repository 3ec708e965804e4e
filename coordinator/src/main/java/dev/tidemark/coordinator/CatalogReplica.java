package dev.tidemark.coordinator;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.log.Replica;
import dev.tidemark.core.catalog.Batch;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.Restore;
import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.io.InputStream;

/** This member's copy of the committed catalog. */
final class CatalogReplica implements Replica {
  private Catalog catalog = new Catalog();

  @Override
  public synchronized boolean apply(byte[] entry) {
    return switch (Format.decode(entry, LogEntry.class)) {
      case LogEntry.Planned(Batch batch) -> catalog.apply(batch);
      case LogEntry.Restored(CatalogImage backup, long base) -> {
        CatalogImage live = catalog.image();
        boolean possible = Restore.obstacle(live, backup, base).isEmpty();
        if (possible) {
          catalog = new Catalog(Restore.into(live, backup, base));
        }
        yield possible;
      }
    };
  }

  synchronized CatalogImage image() {
    return catalog.image();
  }

  @Override
  public DurableFiles.Writer capture() {
    CatalogImage image = image();
    return out -> Format.pack(image, out);
  }

  @Override
  public void restore(InputStream snapshot) throws IOException {
    var restored = new Catalog(Format.unpack(snapshot, CatalogImage.class));
    synchronized (this) {
      catalog = restored;
    }
  }
}
