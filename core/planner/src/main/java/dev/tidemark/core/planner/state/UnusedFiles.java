package dev.tidemark.core.planner.state;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.DroppedCollection;
import dev.tidemark.core.catalog.FileUse;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files that the catalog has stopped using, by comparing a collection with its past. An
 * adviser compares. Its answer cannot go out of date, since a file that is unused stays so.
 */
public final class UnusedFiles {
  /** A busy collection is compared this often, however many records it takes. */
  private static final long PERIOD_MS = 2_000;

  private record Since(long at, CollectionState before, List<String> saved) {}

  private final SequencedMap<ReplicaSet, Since> changed = new LinkedHashMap<>();

  private final AdviserQueue adviser;
  private List<String> found = new ArrayList<>();

  UnusedFiles(Adviser.Io io) {
    adviser = new AdviserQueue(io);
  }

  /** To be called before {@code record} is applied. */
  void note(ReplicaSet collection, CatalogRecord record, long now) {
    Since since =
        changed.computeIfAbsent(
            collection, _ -> new Since(now, collection.state(), new ArrayList<>()));
    if (record instanceof CatalogRecord.Saved saved) {
      for (StoredObject object : saved.change().objects()) {
        if (!object.inLog()) {
          since.saved().add(object.file());
        }
      }
    }
  }

  /**
   * The files that have been found since the last call. One that is missed here, as in a failover,
   * is found by a sweep.
   */
  public List<String> collect(Catalog catalog, long now) {
    while (!changed.isEmpty() && now - changed.firstEntry().getValue().at() >= PERIOD_MS) {
      Map.Entry<ReplicaSet, Since> oldest = changed.pollFirstEntry();
      Since since = oldest.getValue();
      List<CollectionState> kin = FileUse.users(catalog, oldest.getKey().name());
      find(() -> unused(since, kin));
    }
    List<String> garbage = found;
    found = new ArrayList<>();
    return garbage;
  }

  /** To be called once the catalog has given it up. It shared no file with any collection. */
  public void release(DroppedCollection dropped) {
    find(dropped.state()::files);
  }

  private void find(Supplier<Set<String>> unused) {
    adviser.ask(unused, files -> found.addAll(Objects.requireNonNullElse(files, Set.<String>of())));
  }

  private static Set<String> unused(Since since, List<CollectionState> kin) {
    Set<String> files = since.before().files();
    files.addAll(since.saved());
    kin.forEach(state -> files.removeAll(state.files()));
    return files;
  }

  /** Tells a sweep which of the store's files it may delete. */
  public void judge(Catalog catalog, List<String> files, Consumer<@Nullable Object> reply) {
    Supplier<List<String>> unused = FileUse.unused(catalog, files);
    adviser.ask(() -> new Call.FileList(unused.get()), reply::accept);
  }

  /** Tells a scrub which objects the store must have. */
  public void listUsed(Catalog catalog, List<String> names, Consumer<@Nullable Object> reply) {
    List<CollectionState> kin =
        names.stream().flatMap(name -> FileUse.kin(catalog, name).stream()).toList();
    adviser.ask(
        () -> {
          var byUser = new LinkedHashMap<String, List<StoredObject>>();
          kin.forEach(state -> byUser.put(state.spec().name(), FileUse.needed(state)));
          return new Call.ObjectLists(byUser);
        },
        reply::accept);
  }
}
