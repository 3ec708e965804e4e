package dev.tidemark.coordinator.backup;

import dev.tidemark.model.StoredObject;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;

/** The objects of an archived state, which are still in the store where they were made. */
public record StoreSource(ObjectStore store) implements RestoreSource {
  @Override
  public boolean holds(StoredObject object) throws IOException {
    try {
      store.verify(object);
      return true;
    } catch (LostObjectException _) {
      return false;
    }
  }

  @Override
  public void download(StoredObject object, Path target) throws IOException {
    store.download(object, target, _ -> {});
  }

  @Override
  public String remedy() {
    return "Choose another time with --at, within the coordinators' --history, or use a backup";
  }

  @Override
  public String toString() {
    return "the archived state";
  }
}
