package dev.tidemark.sim;

import dev.tidemark.model.Change;
import dev.tidemark.model.StoredObject;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The model store: which files exist, which objects it has lost, and how slow it is. */
final class SimStore {
  private final Simulation sim;
  private final Set<String> files = new LinkedHashSet<>();
  private final Set<StoredObject> lost = new LinkedHashSet<>();
  private final Set<StoredObject> readBack = new HashSet<>();

  /** The files of a state that the archive keeps, which no job is told to delete. */
  final Set<String> kept = new HashSet<>();

  /** What workers can still build from once it has been lost. */
  final Set<StoredObject> cachedByWorkers = new HashSet<>();

  /** The changes whose uploads it acknowledges and does not keep. */
  Predicate<Change> swallows = _ -> false;

  /** A first byte takes 20 ms at the median and 120 ms at p99 when set, and otherwise 1 ms. */
  boolean slow;

  /** The shares of loads that fail, and that hang until they are cancelled. */
  double errors;

  double hangs;

  SimStore(Simulation sim) {
    this.sim = sim;
  }

  long firstByteMs() {
    return slow ? sim.dice.logNormal(20, 120) : 1;
  }

  void upload(Change change) {
    if (swallows.test(change)) {
      change.objects().forEach(this::lose);
    }
    change.objects().stream()
        .filter(object -> !object.inLog())
        .forEach(object -> files.add(object.file()));
  }

  boolean hasFile(String file) {
    return files.contains(file);
  }

  boolean has(StoredObject object) {
    return object.inLog() || (hasFile(object.file()) && !lost.contains(object));
  }

  /** As {@link #has}, and remembers that the object was there. */
  boolean readBack(StoredObject object) {
    if (has(object)) {
      readBack.add(object);
    }
    return has(object);
  }

  boolean wasReadBack(StoredObject object) {
    return object.inLog() || readBack.contains(object);
  }

  List<String> files() {
    return List.copyOf(files);
  }

  void delete(List<String> doomed) {
    if (!sim.restored) {
      sim.history.deleting(doomed);
    }
    doomed.stream().filter(file -> !kept.contains(file)).forEach(files::remove);
  }

  void restoreFile(String file) {
    files.add(file);
  }

  void lose(StoredObject object) {
    sim.trace("store", () -> "loses " + object.id());
    lost.add(object);
  }

  void restore(StoredObject object) {
    sim.trace("store", () -> "has " + object.id() + " again");
    lost.remove(object);
    files.add(object.file());
  }
}
